#include "formats/pgen/hard_calls.h"

#include <algorithm>
#include <array>

#include "matrix/genotype_code.h"

namespace fidelis::pgen {
namespace {

using CodeVector = int8_t __attribute__((ext_vector_type(16)));
using Comparison = decltype(CodeVector{} != 0);
using LaneFlags = bool __attribute__((ext_vector_type(16)));
/// The diploid int8 cells of one word.
using WordCodes = std::array<CodeVector, 4>;

uint64_t pack_lane_flags(Comparison comparison) {
  return std::bit_cast<uint16_t>(__builtin_convertvector(comparison, LaneFlags));
}

/// Returns, for each code, whether it has `bit`.
uint64_t extract_bit_plane(const WordCodes& codes, int8_t bit) {
  uint64_t plane = 0;
  for (size_t index = 0; index < codes.size(); ++index)
    plane |= pack_lane_flags((codes[index] & bit) != 0) << (sizeof(CodeVector) * index);
  return plane;
}

/// Returns false, and changes nothing, if a code exceeds `max_code`, which is at most that of
/// ALT 1.
bool load_biallelic_word(const uint8_t* cells, int8_t max_code, size_t word_index,
                         HardCalls& calls) {
  const auto codes = load_unaligned<WordCodes>(cells + (word_index * sizeof(WordCodes)));
  constexpr int8_t kReferenceCode = encode_allele(0);
  CodeVector differences = 0;
  for (const CodeVector vector : codes) differences |= vector ^ kReferenceCode;
  if (pack_lane_flags((differences & int8_t{~1}) != 0) == 0) return true;
  Comparison is_too_high = 0;
  for (const CodeVector vector : codes) is_too_high |= vector > max_code;
  if (pack_lane_flags(is_too_high) != 0) return false;

  const uint64_t phased = extract_bit_plane(codes, 1) >> 1;
  const uint64_t alternates = extract_bit_plane(codes, encode_allele(1));
  const uint64_t alleles = alternates | extract_bit_plane(codes, kReferenceCode);
  // Only the end of a vector has both the sign bit and the phase bit.
  const uint64_t haploid = phased & (extract_bit_plane(codes, INT8_MIN) >> 1);
  const uint64_t called = alleles & ((alleles >> 1) | haploid) & kAllSamplesMask;
  const uint64_t first = alternates & called;
  const uint64_t second = ((alternates >> 1) & called) | (first & haploid);
  const uint64_t heterozygous = first ^ second;
  calls.words[word_index] = heterozygous | ((first & second) * kTwoAlternates) |
                            ((called ^ kAllSamplesMask) * kMissingCall);
  if (heterozygous != 0) {
    calls.heterozygotes.push_back(
        {word_index, heterozygous, heterozygous & phased, heterozygous & phased & first});
  }
  return true;
}

void load_general_word(const TypedValue& cells, uint32_t allele_count, size_t word_index,
                       HardCalls& calls) {
  Heterozygotes& heterozygotes = calls.heterozygotes.emplace_back(Heterozygotes{word_index});
  const size_t end = std::min(calls.sample_count, (word_index + 1) * kSamplesPerWord);
  for (size_t sample_index = word_index * kSamplesPerWord; sample_index < end; ++sample_index) {
    const uint64_t bit = get_sample_bit(sample_index);
    const uint32_t ploidy = count_call_alleles(cells, sample_index);
    const size_t value_index = sample_index * cells.shape.value_count;
    const bool is_supported = ploidy == 1 || ploidy == 2;
    const int32_t last_code = is_supported ? cells.get_integer(value_index + ploidy - 1) : 0;
    const uint32_t first = decode_allele(is_supported ? cells.get_integer(value_index) : 0);
    const uint32_t second = decode_allele(last_code);
    const auto [lower, higher] = std::minmax(first, second);
    if (higher >= allele_count) {
      calls.words[word_index] |= bit * kMissingCall;
      continue;
    }
    calls.words[word_index] |= bit * (std::min(first, 1U) + std::min(second, 1U));
    if (higher > 1)
      calls.rare_calls.push_back({static_cast<uint32_t>(sample_index), lower, higher});
    if (first == second) continue;
    heterozygotes.all |= bit;
    if ((last_code & 1) == 0) continue;
    heterozygotes.phased |= bit;
    if (first > second) heterozygotes.swapped |= bit;
  }
}

}  // namespace

void HardCalls::load_genotypes(const TypedValue& cells, uint32_t allele_count) {
  words.assign((sample_count + kSamplesPerWord - 1) / kSamplesPerWord, 0);
  heterozygotes.clear();
  rare_calls.clear();
  const size_t vector_word_count =
      cells.shape == FieldShape{ValueType::kInt8, 2} ? sample_count / kSamplesPerWord : 0;
  const auto max_code = static_cast<int8_t>(encode_allele(allele_count > 1 ? 1 : 0, true));
  for (size_t index = 0, word_count = words.size(); index < word_count; ++index) {
    if (index >= vector_word_count ||
        !load_biallelic_word(cells.data.data(), max_code, index, *this))
      load_general_word(cells, allele_count, index, *this);
  }
}

uint32_t count_call_alleles(const TypedValue& cells, size_t sample_index) {
  const uint32_t max_ploidy = cells.is_integer() ? cells.shape.value_count : 0;
  uint32_t ploidy = 0;
  while (ploidy < max_ploidy &&
         cells.get_integer((sample_index * max_ploidy) + ploidy) != kEndOfVectorInt32) {
    ++ploidy;
  }
  return ploidy;
}

}  // namespace fidelis::pgen
