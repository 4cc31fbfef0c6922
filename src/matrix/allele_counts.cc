#include "matrix/allele_counts.h"

#include <algorithm>

#include "codec/simd/dispatch.h"

namespace fidelis {
namespace {

/// One vector pass per two alleles is faster than a histogram while the alleles are few.
constexpr size_t kMaxVectorAlleleCount = 16;
constexpr size_t kVectorBytes = 64;

/// Returns the calls of alleles `allele_index` and `allele_index + 1` in whole vectors of codes.
std::array<uint32_t, 2> count_allele_pair(ByteSpan codes, size_t allele_index) {
  return codec::run_vectorized([=] {
    using Vector = uint8_t __attribute__((vector_size(kVectorBytes)));
    using WideVector = uint16_t __attribute__((vector_size(2 * kVectorBytes)));
    // The byte counters are summed before they can overflow.
    constexpr size_t kStepBytes = 255 * kVectorBytes;
    const auto code = static_cast<uint8_t>(2 * (allele_index + 1));
    std::array<uint32_t, 2> totals{};
    for (size_t first = 0; first < codes.size(); first += kStepBytes) {
      Vector first_counts = {};
      Vector second_counts = {};
      for (size_t offset = first; offset < std::min(first + kStepBytes, codes.size());
           offset += kVectorBytes) {
        Vector alleles;
        std::memcpy(&alleles, &codes[offset], kVectorBytes);
        alleles &= 0xfe;
        first_counts -= alleles == code;
        second_counts -= alleles == static_cast<uint8_t>(code + 2);
      }
      totals[0] += __builtin_reduce_add(__builtin_convertvector(first_counts, WideVector));
      totals[1] += __builtin_reduce_add(__builtin_convertvector(second_counts, WideVector));
    }
    return totals;
  });
}

bool is_complete_call(std::span<const ListedCode> cell, uint32_t allele_count) {
  cell = trim_listed_cell(cell);
  return !cell.empty() && std::ranges::all_of(cell, [&](const ListedCode& value) {
    return static_cast<uint32_t>(decode_allele(value.code)) < allele_count;
  });
}

}  // namespace

void internal::add_many_calls(const TypedValue& codes, std::span<uint32_t> counts) {
  const size_t code_count = codes.data.size() >> std::countr_zero(get_value_size(codes.shape.type));
  size_t index = 0;
  if (codes.shape.type == ValueType::kInt8 && counts.size() <= kMaxVectorAlleleCount) {
    index = code_count - (code_count % kVectorBytes);
    for (size_t allele_index = 0; index > 0 && allele_index < counts.size(); allele_index += 2) {
      const auto [first_count, second_count] =
          count_allele_pair(codes.data.first(index), allele_index);
      counts[allele_index] += first_count;
      if (allele_index + 1 < counts.size()) counts[allele_index + 1] += second_count;
    }
  }
  for (; index < code_count; ++index) {
    const auto allele_index = static_cast<uint32_t>(decode_allele(codes.get_integer(index)));
    if (allele_index < counts.size()) ++counts[allele_index];
  }
}

void add_calls(const PackedRow& row, std::span<uint32_t> counts) {
  const WordTally tally = tally_words(row.words);
  counts[0] += tally.count_alleles() - tally.count_alternates();
  if (counts.size() > 1) counts[1] += tally.count_alternates();
  for (const ListedCode& value : row.listed_codes) {
    const auto allele_index = static_cast<uint32_t>(decode_allele(value.code));
    if (allele_index < counts.size()) ++counts[allele_index];
  }
}

uint32_t count_complete_calls(const TypedValue& codes, uint32_t allele_count) {
  const size_t code_count = codes.data.size() / get_value_size(codes.shape.type);
  const size_t ploidy = codes.shape.value_count;
  uint32_t sample_count = 0;
  for (size_t first = 0; first < code_count; first += ploidy) {
    bool is_complete = false;
    for (size_t index = first; index < first + ploidy; ++index) {
      const int32_t code = codes.get_integer(index);
      if (code == kEndOfVectorInt32) break;
      is_complete = static_cast<uint32_t>(decode_allele(code)) < allele_count;
      if (!is_complete) break;
    }
    sample_count += is_complete ? 1 : 0;
  }
  return sample_count;
}

uint32_t count_complete_calls(const PackedRow& row, uint32_t allele_count) {
  const WordTally tally = tally_words(row.words);
  uint32_t sample_count = tally.diploid_count + tally.haploid_count;
  for (std::span<const ListedCode> codes = row.listed_codes; !codes.empty();)
    sample_count += is_complete_call(take_listed_cell(codes), allele_count) ? 1 : 0;
  return sample_count;
}

uint32_t count_complete_calls(const TypedValue& codes, uint32_t allele_count,
                              std::span<const uint32_t> sample_indexes) {
  const size_t cell_size = codes.shape.get_cell_size();
  uint32_t sample_count = 0;
  for (const uint32_t index : sample_indexes) {
    sample_count += count_complete_calls(
        TypedValue{codes.shape, codes.data.subspan(index * cell_size, cell_size)}, allele_count);
  }
  return sample_count;
}

uint32_t count_complete_calls(const PackedRow& row, uint32_t allele_count,
                              std::span<const uint32_t> sample_indexes) {
  if (row.words.empty()) return 0;
  uint32_t sample_count = 0;
  size_t word_index = 0;
  uint32_t first_sample_index = 0;
  for (const uint32_t index : sample_indexes) {
    while (index >= first_sample_index + row.word_sample_counts[word_index])
      first_sample_index += row.word_sample_counts[word_index++];
    sample_count += (row.words[word_index].get_called() >> (index - first_sample_index)) & 1;
  }
  for (std::span<const ListedCode> codes = row.listed_codes; !codes.empty();) {
    const std::span<const ListedCode> cell = take_listed_cell(codes);
    if (is_complete_call(cell, allele_count) &&
        std::ranges::binary_search(sample_indexes, cell[0].sample_index))
      ++sample_count;
  }
  return sample_count;
}

}  // namespace fidelis
