#include "codec/packed_genotypes.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "codec/field/genotype_bits.h"
#include "codec/simd/dispatch.h"

namespace fidelis {
namespace {

constexpr uint32_t kWordSampleCount = GenotypeWord::kSampleCount;
constexpr int32_t kReferenceCode = codec::get_allele_code(0);
constexpr int32_t kAlternateCode = codec::get_allele_code(1);

/// The bits of a word, and the cells that they cannot hold.
struct PackedCells {
  GenotypeWord word;
  uint64_t listed = 0;
};

/// Packs 64 cells of two bytes, and drops the first `skipped_count`.
[[gnu::always_inline]] inline PackedCells pack_byte_pairs(const uint8_t* cells, uint8_t max_code,
                                                          uint32_t skipped_count) {
  using Pairs = uint16_t __attribute__((ext_vector_type(kWordSampleCount)));
  using Codes = uint8_t __attribute__((ext_vector_type(kWordSampleCount)));
  using SignedCodes = int8_t __attribute__((ext_vector_type(kWordSampleCount)));
  using Flags = bool __attribute__((ext_vector_type(kWordSampleCount)));
  Pairs pairs;
  std::memcpy(&pairs, cells, sizeof(pairs));
  const auto first = __builtin_convertvector(pairs, Codes);
  const auto second = __builtin_convertvector(pairs >> 8, Codes);
  const auto highest = __builtin_elementwise_max(__builtin_convertvector(first, SignedCodes),
                                                 __builtin_convertvector(second, SignedCodes));
  const auto get_bits = [=](const auto& comparison) __attribute__((always_inline)) {
    return __builtin_bit_cast(uint64_t, __builtin_convertvector(comparison, Flags)) >>
           skipped_count;
  };
  constexpr uint8_t kMinCode = kReferenceCode;
  constexpr uint8_t kAlternateBit = kAlternateCode;
  const uint8_t code_range = max_code - kMinCode;
  const uint64_t has_first = get_bits(first - kMinCode <= code_range);
  const uint64_t diploid = has_first & get_bits(second - kMinCode <= code_range);
  const uint64_t haploid = has_first & get_bits(second == codec::kEndOfVectorByte);
  const uint64_t first_alternates = get_bits((first & kAlternateBit) != 0) & (diploid | haploid);
  return {{first_alternates,
           (get_bits((second & kAlternateBit) != 0) & diploid) | (first_alternates & haploid),
           diploid, (get_bits((second & uint8_t{1}) != 0) & diploid) | haploid},
          get_bits(highest >= int8_t{kReferenceCode}) & ~(diploid | haploid)};
}

/// Packs `sample_count` cells of any integer shape, from `first_sample` on.
PackedCells pack_any_cells(const TypedValue& cells, size_t first_sample, uint32_t sample_count,
                           int32_t max_code) {
  PackedCells packed;
  const size_t value_count = cells.shape.value_count;
  for (uint32_t sample = 0; sample < sample_count; ++sample) {
    const size_t first_index = (first_sample + sample) * value_count;
    size_t ploidy = 0;
    bool has_allele = false;
    for (size_t index = 0; index < value_count; ++index) {
      const int32_t code = cells.get_integer(first_index + index);
      if (code != kEndOfVectorInt32) ploidy = index + 1;
      has_allele |= code >= kReferenceCode;
    }
    if (!has_allele) continue;
    const int32_t first = cells.get_integer(first_index);
    const int32_t last = cells.get_integer(first_index + ploidy - 1);
    const uint64_t bit = uint64_t{1} << sample;
    if (ploidy > 2 || std::min(first, last) < kReferenceCode || std::max(first, last) > max_code) {
      packed.listed |= bit;
      continue;
    }
    if (first >= kAlternateCode) packed.word.first_alternates |= bit;
    if (last >= kAlternateCode) packed.word.last_alternates |= bit;
    if (ploidy == 2) packed.word.diploid |= bit;
    if (ploidy == 1 || (last & 1) != 0) packed.word.flags |= bit;
  }
  return packed;
}

void list_cells(const TypedValue& cells, uint32_t first_sample, uint64_t listed,
                uint32_t site_index, const PackedDestination& destination) {
  const size_t value_count = cells.shape.value_count;
  for (; listed != 0; listed &= listed - 1) {
    const uint32_t sample = first_sample + std::countr_zero(listed);
    for (size_t index = 0; index < value_count; ++index) {
      destination.listed_codes->push_back({site_index, destination.first_sample_index + sample,
                                           cells.get_integer((sample * value_count) + index)});
    }
  }
}

}  // namespace

void append_word_sample_counts(size_t sample_count, std::vector<uint8_t>& counts) {
  counts.insert(counts.end(), sample_count / kWordSampleCount, kWordSampleCount);
  if (sample_count % kWordSampleCount != 0) counts.push_back(sample_count % kWordSampleCount);
}

void pack_genotypes(const TypedValue& cells, uint32_t sample_count, uint32_t allele_count,
                    uint32_t site_index, const PackedDestination& destination) {
  GenotypeWord* const words = destination.words + (site_index * destination.row_stride);
  if (!cells.is_integer()) {
    std::fill_n(words, count_genotype_words(sample_count), GenotypeWord());
    return;
  }
  const uint8_t max_code = (allele_count > 1 ? kAlternateCode : kReferenceCode) + 1;
  const auto store_word = [&](uint32_t first_sample, const PackedCells& packed) {
    words[first_sample / kWordSampleCount] = packed.word;
    if (packed.listed != 0) list_cells(cells, first_sample, packed.listed, site_index, destination);
  };
  if (cells.shape != FieldShape{ValueType::kInt8, 2} || sample_count < kWordSampleCount) {
    for (uint32_t first = 0; first < sample_count; first += kWordSampleCount) {
      store_word(first, pack_any_cells(cells, first,
                                       std::min(kWordSampleCount, sample_count - first), max_code));
    }
    return;
  }
  codec::run_vectorized([=, bytes = cells.data.data()] {
    for (uint32_t first = 0; first < sample_count; first += kWordSampleCount) {
      // The last load overlaps the one before it.
      const uint32_t start = std::min(first, sample_count - kWordSampleCount);
      [[clang::always_inline]] store_word(
          first, pack_byte_pairs(bytes + (size_t{start} * 2), max_code, first - start));
    }
  });
}

void pack_genotypes(const CellBlock& cells, uint32_t first_site_index, uint32_t site_count,
                    const PackedDestination& destination) {
  const FieldColumn& column = cells.columns[0];
  if (destination.allele_counts != nullptr)
    std::copy_n(cells.allele_counts.begin() + first_site_index, site_count,
                destination.allele_counts);
  for (uint32_t index = 0; index < site_count; ++index) {
    const size_t site = first_site_index + index;
    const FieldShape shape = column.shapes[site];
    pack_genotypes({shape, {column.rows[site], shape.get_cell_size() * cells.sample_count}},
                   cells.sample_count, cells.allele_counts[site], index, destination);
  }
}

PackedRow GenotypePacker::pack_row(const TypedValue& cells, uint32_t sample_count,
                                   uint32_t allele_count) {
  if (!cells.is_integer() || cells.shape.value_count == 0) return {};
  if (sample_count != sample_count_) {
    sample_count_ = sample_count;
    words_.resize(count_genotype_words(sample_count));
    word_sample_counts_.clear();
    append_word_sample_counts(sample_count, word_sample_counts_);
  }
  listed_codes_.clear();
  pack_genotypes(cells, sample_count, allele_count, 0, {words_.data(), 0, &listed_codes_});
  return {words_, word_sample_counts_, listed_codes_};
}

WordTally tally_words(std::span<const GenotypeWord> words) {
  return codec::run_vectorized([=] {
    std::array<uint64_t, 5> sums{};
#pragma clang loop interleave(disable)
    for (const GenotypeWord& word : words) {
      const uint64_t both = word.first_alternates & word.last_alternates;
      sums[0] += std::popcount(word.diploid);
      sums[1] += std::popcount(word.get_haploid());
      sums[2] += std::popcount(word.first_alternates ^ word.last_alternates);
      sums[3] += std::popcount(both & word.diploid);
      sums[4] += std::popcount(both & ~word.diploid);
    }
    const auto get_sum = [&](size_t index) { return static_cast<uint32_t>(sums[index]); };
    return WordTally{get_sum(0), get_sum(1), get_sum(2), get_sum(3), get_sum(4)};
  });
}

}  // namespace fidelis
