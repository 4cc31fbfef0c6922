#include "codec/entropy/rice_code.h"

#include "codec/simd/dispatch.h"

namespace fidelis::codec {
namespace {

/// The bits that one unaligned 8-byte load is certain to provide.
constexpr unsigned kWindowBitCount = 56;

[[gnu::always_inline]] inline uint64_t load_window(const uint8_t* bytes, size_t position) {
  return load_unaligned<uint64_t>(bytes + position / 8) >> position % 8;
}

/// Returns the position after the last code, which is past `end` if the codes are incomplete.
[[gnu::always_inline]] inline size_t read_quotients(const uint8_t* bytes, size_t position,
                                                    size_t end, std::span<uint32_t> quotients) {
  size_t code_start = position;
  for (size_t index = 0; position <= end; position += kWindowBitCount) {
    uint64_t window = load_window(bytes, position) & get_low_mask(kWindowBitCount);
    for (; window != 0; window &= window - 1) {
      const size_t terminator = position + std::countr_zero(window);
      quotients[index] = terminator - code_start;
      code_start = terminator + 1;
      if (++index == quotients.size()) return code_start;
    }
  }
  return position;
}

}  // namespace

void write_rice_array(std::span<const uint32_t> values, unsigned low_bit_count, BitWriter& writer) {
  run_vectorized([=, &writer] {
    size_t bit_count = values.size() * (low_bit_count + 1);
    for (const uint32_t value : values) bit_count += value >> low_bit_count;
    BitCursor cursor = writer.open_cursor(bit_count);
    for (const uint32_t value : values) {
      uint32_t quotient = value >> low_bit_count;
      for (; quotient >= 64; quotient -= 64) cursor.write_bits(0, 64);
      cursor.write_bits(uint64_t{1} << quotient, quotient + 1);
    }
    for (const uint32_t value : values) {
      cursor.write_bits(value & get_low_mask(low_bit_count), low_bit_count);
    }
    writer.close_cursor(cursor);
  });
}

void read_rice_array(BitReader& reader, unsigned low_bit_count, std::span<uint32_t> values) {
  if (values.empty()) return;
  run_vectorized([=, &reader] {
    const uint8_t* bytes = reader.get_bytes();
    size_t position =
        read_quotients(bytes, reader.get_position(), reader.get_end_position(), values);
    reader.set_position(position + values.size() * low_bit_count);
    if (reader.has_failed()) return std::fill(values.begin(), values.end(), 0);
    if (low_bit_count == 0) return;
    for (uint32_t& value : values) {
      value = value << low_bit_count | (load_window(bytes, position) & get_low_mask(low_bit_count));
      position += low_bit_count;
    }
  });
}

}  // namespace fidelis::codec
