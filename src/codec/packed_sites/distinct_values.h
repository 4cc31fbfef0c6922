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
    const Value value{bytes, tag, load_short_word(bytes)};
    // Consecutive values are often equal.
    if (values_.empty() || !values_[last_number_].is_equal(value))
      last_number_ = find_number(value);
    return repeat_value();
  }
  /// As add_value() with the previous value.
  uint32_t repeat_value() {
    ++occurrence_counts_[last_number_];
    return last_number_;
  }

  size_t get_count() const { return values_.size(); }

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
  struct Value {
    ByteSpan bytes;
    uint64_t tag;
    /// With the size, it identifies up to 8 bytes, which most values have.
    uint64_t word;

    bool is_short() const { return bytes.size() <= sizeof(word); }
    bool is_equal(const Value& other) const {
      return word == other.word && tag == other.tag && bytes.size() == other.bytes.size() &&
             (is_short() || view_as_text(bytes) == view_as_text(other.bytes));
    }
  };

  static uint64_t load_short_word(ByteSpan bytes) {
    const size_t size = bytes.size();
    if (size >= sizeof(uint32_t)) {
      return load_unaligned<uint32_t>(bytes.data()) |
             (uint64_t{load_unaligned<uint32_t>(&bytes[size - sizeof(uint32_t)])} << 32);
    }
    return size == 0 ? 0 : bytes[0] | (bytes[size / 2] << 8) | (bytes[size - 1] << 16);
  }

  uint32_t find_number(const Value& value) {
    const uint64_t word =
        value.is_short() ? value.word : std::hash<std::string_view>()(view_as_text(value.bytes));
    for (size_t hash = mix_bits(word + (value.tag << 24));; ++hash) {
      uint32_t& slot = slots_[hash & (slots_.size() - 1)];
      if (slot == 0) {
        values_.push_back(value);
        occurrence_counts_.push_back(0);
        slot = values_.size();
      }
      if (values_[slot - 1].is_equal(value)) return slot - 1;
    }
  }

  /// A value's number plus 1, or 0.
  Integers slots_;
  std::vector<Value> values_;
  std::vector<uint32_t> occurrence_counts_;
  uint32_t last_number_ = 0;
};

}  // namespace fidelis::packed_sites
