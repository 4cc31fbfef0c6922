#include "vcf/input/huffman_code.h"

namespace fidelis {

bool HuffmanCode::assign_bit_counts(std::span<const uint8_t> bit_counts) {
  std::array<uint16_t, kMaxBitCount + 1> counts{};
  for (const uint8_t bit_count : bit_counts) ++counts[bit_count];
  uint32_t prefix_end = 0;
  first_indexes_[1] = counts[0];
  for (unsigned bit_count = 1; bit_count <= kMaxBitCount; ++bit_count) {
    prefix_end += uint32_t{counts[bit_count]} << (kMaxBitCount - bit_count);
    prefix_ends_[bit_count] = static_cast<uint16_t>(prefix_end);
    first_indexes_[bit_count + 1] = first_indexes_[bit_count] + counts[bit_count];
  }
  std::array next_indexes = first_indexes_;
  for (size_t symbol = 0; symbol < bit_counts.size(); ++symbol)
    symbols_[next_indexes[bit_counts[symbol]]++] = static_cast<uint16_t>(symbol);
  return prefix_end == 1U << kMaxBitCount;
}

}  // namespace fidelis
