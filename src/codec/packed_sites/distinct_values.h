#pragma once

#include <algorithm>
#include <bit>
#include <numeric>
#include <string_view>
#include <vector>

#include "base/random.h"
#include "codec/packed_sites/packed_integers.h"

namespace fidelis::packed_sites {

/// Numbers distinct pairs of a byte string and a tag in the order of their first occurrence.
class DistinctValues {
 public:
  explicit DistinctValues(size_t max_count) : slots_(std::bit_ceil(2 * max_count)) {
    std::ranges::fill(slots_, 0);
  }

  /// Counts an occurrence and returns the value's number. `bytes` must outlive this object.
  uint32_t add_value(ByteSpan bytes, uint64_t tag = 0) {
    const std::string_view text = view_as_text(bytes);
    // Consecutive values are often equal.
    if (values_.empty() || values_[last_number_] != Value(text, tag)) {
      last_number_ = find_number({text, tag});
    }
    ++occurrence_counts_[last_number_];
    return last_number_;
  }

  size_t get_count() const { return values_.size(); }
  uint32_t get_occurrence_count(uint32_t number) const { return occurrence_counts_[number]; }

  /// Returns the numbers of the values that occur at least `min_count` times, most frequent first.
  std::vector<uint32_t> rank_values(uint32_t min_count) const {
    std::vector<uint32_t> numbers;
    for (uint32_t number = 0; number < get_count(); ++number) {
      if (occurrence_counts_[number] >= min_count) numbers.push_back(number);
    }
    std::ranges::sort(numbers, {}, [&](uint32_t number) {
      return (uint64_t{~occurrence_counts_[number]} << 32) | number;
    });
    return numbers;
  }

 private:
  using Value = std::pair<std::string_view, uint64_t>;

  uint32_t find_number(const Value& value) {
    for (size_t hash = std::hash<std::string_view>()(value.first) + mix_bits(value.second);;
         ++hash) {
      uint32_t& slot = slots_[hash & (slots_.size() - 1)];
      if (slot == 0) {
        values_.push_back(value);
        occurrence_counts_.push_back(0);
        slot = values_.size();
      }
      if (values_[slot - 1] == value) return slot - 1;
    }
  }

  /// A value's number plus 1, or 0.
  Integers slots_;
  std::vector<Value> values_;
  std::vector<uint32_t> occurrence_counts_;
  uint32_t last_number_ = 0;
};

}  // namespace fidelis::packed_sites
