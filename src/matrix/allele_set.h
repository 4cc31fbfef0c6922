#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace fidelis {

/// A set of the allele indexes of one record.
struct AlleleSet {
  static constexpr uint32_t kFirstHighIndex = 63;

  static AlleleSet make_all_alternates() { return {~uint64_t{1}}; }

  bool is_empty() const { return bits == 0; }
  bool has_allele(uint32_t index) const {
    return (bits >> std::min(index, kFirstHighIndex) & 1) != 0 &&
           (index < kFirstHighIndex || high_indexes.empty() ||
            std::ranges::binary_search(high_indexes, index));
  }
  void add_allele(uint32_t index) {
    if (has_allele(index)) return;
    bits |= uint64_t{1} << std::min(index, kFirstHighIndex);
    if (index >= kFirstHighIndex)
      high_indexes.insert(std::ranges::lower_bound(high_indexes, index), index);
  }

  auto operator<=>(const AlleleSet&) const = default;

  /// One bit per index below kFirstHighIndex. The last bit stands for `high_indexes`, or for all
  /// higher indexes if that is empty.
  uint64_t bits = 0;
  /// Ascending.
  std::vector<uint32_t> high_indexes;
};

}  // namespace fidelis
