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
  /// No record has the key, so `data` or `strings` holds one missing element that stands for all.
  bool is_constant = false;
  Buffer data;
  /// For kString: the elements are the concatenation of these parts.
  std::vector<ByteColumn> strings;
};

using ArraySet = std::vector<Array>;

}  // namespace fidelis
