#pragma once

#include <string>
#include <vector>

#include "codec/site_block.h"

namespace fidelis {

enum class ElementType : uint8_t { kBool, kInt8, kInt16, kInt32, kInt64, kFloat, kString };

/// A C-ordered array with VCF Zarr's name and conventions: -1 is a missing integer and -2 pads a
/// shorter vector; floats have BCF's two NaN patterns for these, and strings have "." and "".
struct Array {
  std::string name;
  ElementType type = ElementType::kInt8;
  std::vector<std::string> dimensions;
  std::vector<size_t> shape;
  /// No record has the key, so `data` holds one missing element that stands for all.
  bool is_constant = false;
  /// An element of kString is one byte: 0 for "", an ASCII character, or kListedString.
  Buffer data;
  /// The concatenation of these parts has the text of each kListedString, in order.
  std::vector<ByteColumn> strings;
};

using ArraySet = std::vector<Array>;

inline constexpr uint8_t kListedString = 0x80;

/// Returns the element that stands for `text`, which is appended to `strings` if necessary.
inline uint8_t encode_string_element(ByteSpan text, ByteColumn& strings) {
  if (text.empty()) return 0;
  if (text.size() == 1 && text[0] != 0 && text[0] < kListedString) return text[0];
  strings.append_value(text);
  return kListedString;
}

/// Returns a one-dimensional array of `values`.
Array make_string_array(std::string name, std::string dimension, ByteColumn values);

}  // namespace fidelis
