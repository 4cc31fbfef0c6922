#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "codec/typed_value.h"

/// The typed values of codec/typed_value.h for loops that run per output row: no call and no
/// capacity check per byte. Each write_ function returns the end of its bytes, and may overwrite
/// three more.
namespace fidelis {

/// A typed key and a type descriptor with a typed length, and those three bytes.
inline constexpr size_t kMaxKeyPrefixBytes = 14;

/// Returns the narrowest type that holds the values from 0 to `max_value`.
constexpr ValueType choose_integer_type(uint32_t max_value) {
  if (max_value <= 127) return ValueType::kInt8;
  return max_value <= 32767 ? ValueType::kInt16 : ValueType::kInt32;
}

inline size_t get_typed_index_size(uint32_t value) {
  if (value <= 127) [[likely]]
    return 2;
  return 1 + get_value_size(choose_integer_type(value));
}

inline uint8_t* write_typed_index(uint8_t* output, uint32_t value) {
  if (value <= 127) [[likely]] {
    store_unaligned(output, static_cast<uint16_t>(0x11 | (value << 8)));
    return output + 2;
  }
  output[0] = 0x10 | static_cast<uint8_t>(choose_integer_type(value));
  store_unaligned(output + 1, value);
  return output + get_typed_index_size(value);
}

inline size_t get_type_descriptor_size(FieldShape shape) {
  return shape.value_count < 15 ? 1 : 1 + get_typed_index_size(shape.value_count);
}

inline uint8_t* write_type_descriptor(uint8_t* output, FieldShape shape) {
  *output++ = (std::min<uint32_t>(shape.value_count, 15) << 4) | static_cast<uint8_t>(shape.type);
  return shape.value_count < 15 ? output : write_typed_index(output, shape.value_count);
}

/// Writes a typed vector of the narrowest type that holds `values`.
inline uint8_t* write_typed_indexes(uint8_t* output, std::span<const uint32_t> values) {
  if (values.size() == 1) [[likely]]
    return write_typed_index(output, values[0]);
  uint32_t all_bits = 0;
#pragma clang loop vectorize(disable) unroll(disable)
  for (const uint32_t value : values) all_bits |= value;
  const ValueType type = values.empty() ? ValueType::kAbsent : choose_integer_type(all_bits);
  output = write_type_descriptor(output, {type, static_cast<uint32_t>(values.size())});
#pragma clang loop vectorize(disable) unroll(disable)
  for (const uint32_t value : values) {
    store_unaligned(output, value);
    output += get_value_size(type);
  }
  return output;
}

/// By one-byte type descriptor, the size of the value's elements.
inline constexpr auto kShortValueSizes = [] {
  std::array<uint8_t, 0xf0> sizes{};
  for (size_t descriptor = 0; descriptor < sizes.size(); ++descriptor) {
    sizes[descriptor] = get_value_size(static_cast<ValueType>(descriptor & 7)) * (descriptor >> 4);
  }
  return sizes;
}();

/// Calls `visit_pair` with each InfoPair of `info`, and returns false when the bytes are invalid.
/// A visitor that returns false skips the remaining pairs.
template <typename Visitor>
bool visit_info_pairs(ByteSpan info, const Visitor& visit_pair) {
  while (!info.empty()) {
    InfoPair pair;
    // Nearly every pair has a one-byte key and a one-byte descriptor.
    if (info.size() >= 3 && info[0] == 0x11 && info[2] < 0xf0) [[likely]] {
      const FieldShape shape{static_cast<ValueType>(info[2] & 7),
                             static_cast<uint32_t>(info[2] >> 4)};
      const size_t size_bytes = kShortValueSizes[info[2]];
      if (size_bytes > info.size() - 3) return false;
      pair = {info[1], {shape, info.subspan(3, size_bytes)}, info.first(3 + size_bytes)};
    } else {
      ByteReader reader(info);
      const std::optional<InfoPair> long_pair = read_info_pair(reader);
      if (!long_pair) return false;
      pair = *long_pair;
    }
    if constexpr (std::is_void_v<decltype(visit_pair(pair))>) {
      visit_pair(pair);
    } else if (!visit_pair(pair)) {
      break;
    }
    info = info.subspan(pair.bytes.size());
  }
  return true;
}

/// Removes the first typed value of `bytes` and returns it; one of kAbsent at the end.
[[gnu::always_inline]] inline TypedValue take_typed_value(ByteSpan& bytes) {
  if (!bytes.empty() && bytes[0] < 0xf0) [[likely]] {
    const FieldShape shape{static_cast<ValueType>(bytes[0] & 7),
                           static_cast<uint32_t>(bytes[0] >> 4)};
    if (const size_t size_bytes = kShortValueSizes[bytes[0]]; size_bytes < bytes.size()) {
      return {shape, std::exchange(bytes, bytes.subspan(1 + size_bytes)).subspan(1, size_bytes)};
    }
  }
  ByteReader reader(bytes);
  const TypedValue value = read_typed_value(reader).value_or(TypedValue{});
  bytes = reader.get_remaining();
  return value;
}

[[gnu::always_inline]] inline TypedValue parse_typed_value(ByteSpan bytes) {
  return take_typed_value(bytes);
}

}  // namespace fidelis
