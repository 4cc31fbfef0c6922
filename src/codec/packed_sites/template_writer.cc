// Joins templates and elements into byte strings.

#include <algorithm>
#include <utility>

#include "codec/byte_column.h"
#include "codec/packed_sites/bit_packing.h"
#include "codec/packed_sites/templated_values.h"

namespace fidelis::packed_sites {
namespace {

/// Returns the 8 decimal digits of `number`, the first in the lowest byte.
uint64_t format_digits(uint32_t number) {
  const uint64_t quads = (number / 10000) | (uint64_t{number % 10000} << 32);
  const uint64_t high_pairs = ((quads * 10486) >> 20) & 0x7f0000007f;
  const uint64_t pairs = high_pairs | ((quads - (100 * high_pairs)) << 16);
  const uint64_t tens = ((pairs * 103) >> 10) & 0x000f000f000f000f;
  return (tens | ((pairs - (10 * tens)) << 8)) + 0x3030303030303030;
}

/// A template, prepared for writing values.
struct ValueWriter {
  /// Up to its first 8 bytes.
  uint64_t prefix_word = 0;
  const uint8_t* prefix = nullptr;
  ValueTemplate value_template;
  uint32_t size_bytes = 0;
  uint32_t number_count = 0;
  /// Whether a value is `prefix_word` and at most one number, and fits a word.
  bool is_short = false;

  uint64_t make_word(uint32_t number) const {
    return prefix_word | (uint64_t{number} << (8 * value_template.prefix_size_bytes));
  }

  /// Advances `text` past the value's characters.
  [[gnu::always_inline]] void write_long_value(const uint32_t* numbers, const uint8_t*& text,
                                               uint8_t* output) const {
    const auto [prefix_offset, prefix_size_bytes, type, element_count] = value_template;
    store_unaligned(output, prefix_word);
    if (prefix_size_bytes > sizeof(prefix_word)) std::memcpy(output, prefix, prefix_size_bytes);
    output += prefix_size_bytes;
    if (type == ElementType::kText) {
      copy_padded(text, element_count, output);
      text += element_count;
    } else if (type == ElementType::kDigits) {
      store_unaligned(output, format_digits(*numbers) >> (8 * (kMaxDigitCount - element_count)));
    } else {
#pragma clang loop vectorize(disable) unroll(disable)
      for (uint32_t index = 0; index < element_count; ++index)
        store_unaligned(output + (size_t{index} * static_cast<uint32_t>(type)), numbers[index]);
    }
  }
};

ValueWriter make_value_writer(const ValueTemplate& value_template, ByteSpan prefix) {
  ValueWriter writer{.prefix = prefix.data(),
                     .value_template = value_template,
                     .size_bytes = static_cast<uint32_t>(value_template.get_value_size()),
                     .number_count = value_template.get_number_count()};
  for (size_t index = 0; index < std::min(prefix.size(), sizeof(uint64_t)); ++index)
    writer.prefix_word |= uint64_t{prefix[index]} << (8 * index);
  writer.is_short = prefix.size() < sizeof(uint64_t) && writer.size_bytes <= sizeof(uint64_t) &&
                    value_template.type != ElementType::kDigits && writer.number_count <= 1 &&
                    value_template.get_text_size() == 0;
  return writer;
}

void write_short_values(const ValueWriter& writer, uint32_t count, const Integers& numbers,
                        uint8_t* bytes, uint32_t* offsets) {
  codec::run_vectorized([count, offsets, size_bytes = writer.size_bytes] {
    uint32_t offset = 0;
    for (uint32_t& element : std::span(offsets, size_t{count} + 1))
      element = std::exchange(offset, offset + size_bytes);
  });
  if (writer.number_count == 0) {
    return repeat_bytes({writer.prefix, writer.size_bytes}, {bytes, offsets[count]});
  }
  write_prefixed_numbers(numbers, writer.prefix_word, 8 * writer.value_template.prefix_size_bytes,
                         writer.size_bytes, bytes);
}

}  // namespace

void TemplatedValues::unpack_values(uint8_t* bytes, uint32_t* offsets) && {
  std::vector<ValueWriter> writers;
  writers.reserve(templates_.size());
  for (const ValueTemplate& value_template : templates_)
    writers.push_back(make_value_writer(value_template, get_prefix(value_template)));
  // A value without elements still loads a number or 16 characters.
  Integers numbers = std::move(numbers_).unpack_bits();
  if (numbers.size() == 0) numbers = Integers(0);
  *numbers.end() = 0;
  if (!has_text()) text_ = ScratchArray<uint8_t>(0);
  if (writers.size() == 1 && writers[0].is_short) {
    return write_short_values(writers[0], count_, numbers, bytes, offsets);
  }
  if (writers.size() == 1) {
    template_indexes_ = Integers(count_);
    std::ranges::fill(template_indexes_, 0);
  }
  codec::run_vectorized([bytes, offsets, writers = writers.data(), number = numbers.data(),
                         indexes = template_indexes_.get_span(), text = text_.data()] {
    const uint32_t* next_number = number;
    const uint8_t* next_character = text;
    uint32_t* next_offset = offsets;
    size_t offset = *next_offset++ = 0;
    for (const uint32_t index : indexes) {
      const ValueWriter& writer = writers[index];
      if (writer.is_short) {
        store_unaligned(bytes + offset, writer.make_word(*next_number));
      } else {
        writer.write_long_value(next_number, next_character, bytes + offset);
      }
      next_number += writer.number_count;
      *next_offset++ = offset += writer.size_bytes;
    }
  });
}

}  // namespace fidelis::packed_sites
