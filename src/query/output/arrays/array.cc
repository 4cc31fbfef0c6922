#include "query/output/arrays/array.h"

#include <algorithm>

namespace fidelis {

Array make_string_array(std::string name, std::string dimension, ByteColumn values) {
  const size_t element_count = values.offsets.size() - 1;
  Array array{std::move(name), ElementType::kString, {std::move(dimension)}, {element_count}};
  array.data = Buffer::allocate(element_count);
  std::ranges::fill(array.data, kListedString);
  array.strings.push_back(std::move(values));
  return array;
}

}  // namespace fidelis
