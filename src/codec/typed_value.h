#pragma once

#include <cstdint>
#include <limits>
#include <optional>

#include "base/byte_io.h"
#include "codec/cell_block.h"

/// BCF's typed values: a descriptor with the type and the vector length, then the elements.
namespace fidelis {

constexpr int32_t kMissingInt32 = std::numeric_limits<int32_t>::min();
constexpr int32_t kEndOfVectorInt32 = kMissingInt32 + 1;

struct TypedValue {
  FieldShape shape;
  /// The elements, without the descriptor.
  ByteSpan data;

  bool is_integer() const {
    return shape.type >= ValueType::kInt8 && shape.type <= ValueType::kInt32;
  }

  /// Requires is_integer(). The sentinels of the narrow types become those of int32.
  int32_t get_integer(size_t index) const {
    if (shape.type == ValueType::kInt8) return widen_integer<int8_t>(index);
    if (shape.type == ValueType::kInt16) return widen_integer<int16_t>(index);
    return load_unaligned<int32_t>(data.data() + (index * sizeof(int32_t)));
  }

 private:
  template <typename T>
  int32_t widen_integer(size_t index) const {
    const int32_t value = +load_unaligned<T>(data.data() + (index * sizeof(T)));
    const int32_t offset = value - std::numeric_limits<T>::min();
    return offset < 2 ? kMissingInt32 + offset : value;
  }
};

/// Each read_ function returns nothing when the bytes are invalid or end early.

/// Reads a typed integer scalar, such as a dictionary index.
inline std::optional<int32_t> read_typed_integer(ByteReader& reader) {
  int32_t value = 0;
  switch (reader.read_fixed<uint8_t>()) {
    case 0x11:
      value = +reader.read_fixed<int8_t>();
      break;
    case 0x12:
      value = reader.read_fixed<int16_t>();
      break;
    case 0x13:
      value = reader.read_fixed<int32_t>();
      break;
    default:
      return std::nullopt;
  }
  return reader.has_failed() ? std::nullopt : std::optional(value);
}

inline std::optional<FieldShape> read_type_descriptor(ByteReader& reader) {
  const auto descriptor = reader.read_fixed<uint8_t>();
  FieldShape shape{static_cast<ValueType>(descriptor & 7), static_cast<uint32_t>(descriptor >> 4)};
  const bool is_known_type = shape.type == ValueType::kAbsent || get_value_size(shape.type) != 0;
  if (reader.has_failed() || (descriptor & 8) != 0 || !is_known_type) return std::nullopt;
  if (shape.value_count == 15) {
    const std::optional<int32_t> value_count = read_typed_integer(reader);
    if (!value_count || *value_count < 0) return std::nullopt;
    shape.value_count = static_cast<uint32_t>(*value_count);
  }
  return shape;
}

inline std::optional<TypedValue> read_typed_value(ByteReader& reader) {
  const std::optional<FieldShape> shape = read_type_descriptor(reader);
  if (!shape) return std::nullopt;
  const ByteSpan data = reader.read_bytes(shape->get_cell_size());
  if (reader.has_failed()) return std::nullopt;
  return TypedValue{*shape, data};
}

struct InfoPair {
  int32_t key_index = 0;
  TypedValue value;
  /// The whole pair.
  ByteSpan bytes;
};

inline std::optional<InfoPair> read_info_pair(ByteReader& reader) {
  const ByteSpan start = reader.get_remaining();
  const std::optional<int32_t> key_index = read_typed_integer(reader);
  const std::optional<TypedValue> value = read_typed_value(reader);
  if (!key_index || !value) return std::nullopt;
  return InfoPair{*key_index, *value, start.first(start.size() - reader.get_remaining().size())};
}

/// The append_ functions write the shortest encoding, as htslib does.

inline void append_typed_integer(Bytes& output, int32_t value) {
  // The 8 lowest values of each type are reserved.
  if (value >= -120 && value <= 127) {
    output.push_back(0x11);
    append_fixed(output, static_cast<int8_t>(value));
  } else if (value >= -32760 && value <= 32767) {
    output.push_back(0x12);
    append_fixed(output, static_cast<int16_t>(value));
  } else {
    output.push_back(0x13);
    append_fixed(output, value);
  }
}

inline void append_type_descriptor(Bytes& output, FieldShape shape) {
  const uint32_t inline_count = shape.value_count < 15 ? shape.value_count : 15;
  output.push_back(static_cast<uint8_t>((inline_count << 4) | static_cast<uint8_t>(shape.type)));
  if (inline_count == 15) append_typed_integer(output, static_cast<int32_t>(shape.value_count));
}

inline void append_typed_string(Bytes& output, ByteSpan text) {
  append_type_descriptor(output, {ValueType::kChar, static_cast<uint32_t>(text.size())});
  append_bytes(output, text);
}

}  // namespace fidelis
