#include "query/output/arrays/ragged_array.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace fidelis {
namespace {

constexpr int8_t kMissing = -128;
constexpr int8_t kEndOfVector = -127;

/// Converts one row of int8 vectors.
std::vector<int8_t> convert_row(const std::vector<int8_t>& values, uint32_t vector_length) {
  const Buffer storage = Buffer::allocate(values.size());
  std::ranges::copy(values, storage.data());
  const uint8_t* const row = storage.data();
  const uint32_t format_index = 0;
  const FormatColumn column{{{{ValueType::kInt8, vector_length}}}, {&format_index, 1}, &row};
  std::vector<RaggedArray> arrays;
  append_ragged_arrays({"PL", true, "G", "Integer", "call_PL"},
                       {column, values.size() / vector_length, {&storage, 1}}, arrays);
  const uint8_t* const converted = arrays[0].buffers[0].data();
  return {converted, converted + values.size()};
}

TEST(RaggedArray, AValueAfterTheEndOfAnyVectorIsCleared) {
  constexpr size_t kSampleCount = 1500;
  for (const uint32_t length : {3, 6}) {
    for (size_t sample_index = 0; sample_index < kSampleCount; ++sample_index) {
      std::vector<int8_t> values(kSampleCount * length, 7);
      std::vector<int8_t> expected = values;
      const size_t first = sample_index * length;
      values[first] = kMissing;
      values[first + 1] = kEndOfVector;
      expected[first] = -1;
      std::fill_n(&expected[first + 1], length - 1, -2);
      ASSERT_EQ(convert_row(values, length), expected) << "sample_index=" << sample_index;
    }
  }
}

}  // namespace
}  // namespace fidelis
