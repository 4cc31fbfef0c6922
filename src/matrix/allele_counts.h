#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <span>

#include "codec/packed_genotypes.h"
#include "matrix/genotype_code.h"

/// The definition of AC, AN and AF.
namespace fidelis {

struct SiteTally {
  /// Samples with at least one called allele.
  uint32_t called_sample_count = 0;
  /// AN.
  uint32_t called_allele_count = 0;
  /// The called samples with a missing allele.
  uint32_t partial_call_count = 0;

  void add_tally(const SiteTally& other) {
    called_sample_count += other.called_sample_count;
    called_allele_count += other.called_allele_count;
    partial_call_count += other.partial_call_count;
  }
  uint32_t count_complete_calls() const { return called_sample_count - partial_call_count; }
  bool operator==(const SiteTally&) const = default;
};

namespace internal {
void add_many_calls(const TypedValue& codes, std::span<uint32_t> counts);
}

/// Adds the calls of each allele in the integer GT `codes` to `counts`, which has an element per
/// allele of their record. AN is their sum, so a call of an allele that the record lacks is
/// missing.
inline void add_calls(const TypedValue& codes, std::span<uint32_t> counts) {
  if (codes.shape.type != ValueType::kInt8 || codes.data.size() > 16) {
    return internal::add_many_calls(codes, counts);
  }
#pragma clang loop unroll(disable)
  for (const uint8_t code : codes.data) {
    const auto allele_index = static_cast<uint32_t>(decode_allele(static_cast<int8_t>(code)));
    if (allele_index < counts.size()) ++counts[allele_index];
  }
}

/// The same for packed calls.
void add_calls(const PackedRow& row, std::span<uint32_t> counts);

/// Removes the end-of-vector codes from a result of take_listed_cell().
inline std::span<const ListedCode> trim_listed_cell(std::span<const ListedCode> cell) {
  return {cell.begin(), std::ranges::find(cell, kEndOfVectorInt32, &ListedCode::code)};
}

/// Return the number of calls without a missing allele, in a record of `allele_count` alleles.
uint32_t count_complete_calls(const TypedValue& codes, uint32_t allele_count);
uint32_t count_complete_calls(const PackedRow& row, uint32_t allele_count);
/// The same for the ascending `sample_indexes`.
uint32_t count_complete_calls(const TypedValue& codes, uint32_t allele_count,
                              std::span<const uint32_t> sample_indexes);
uint32_t count_complete_calls(const PackedRow& row, uint32_t allele_count,
                              std::span<const uint32_t> sample_indexes);

/// Returns AF, or nothing when AN is 0.
inline std::optional<double> compute_allele_frequency(uint32_t copy_count,
                                                      uint32_t called_allele_count) {
  if (called_allele_count == 0) return std::nullopt;
  return static_cast<double>(copy_count) / called_allele_count;
}

/// Whether a sample may carry an ALT allele of a row, whose genotypes give `counts`. A record
/// without genotypes, such as one with only dosages, rules out no carrier.
inline bool may_have_carrier(uint32_t allele_count, std::span<const uint32_t> counts,
                             bool has_all_genotypes) {
  return allele_count > 1 &&
         (!has_all_genotypes || std::ranges::any_of(counts.subspan(1), std::identity()));
}

}  // namespace fidelis
