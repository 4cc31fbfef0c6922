#include "formats/vcf/info_text.h"

#include <array>

#include "codec/short_copy.h"
#include "formats/vcf/output_record.h"
#include "formats/vcf/typed_output.h"

namespace fidelis {
namespace {

/// The text that one copy of constant size takes.
constexpr size_t kShortTextBytes = 32;
constexpr uint8_t kFloatDescriptor = 0x10 | static_cast<uint8_t>(ValueType::kFloat);

ByteSpan get_row(const PaddedColumn& column, size_t row) {
  return {column.bytes + column.offsets[row], column.bytes + column.offsets[row + 1]};
}

}  // namespace

InfoTextWriter::InfoTextWriter(const OutputHeader& header) : header_(header) {
  for (const std::string& name : header.key_names)
    max_key_size_ = std::max(max_key_size_, name.size());
}

uint8_t* InfoTextWriter::write_key(uint8_t* text, char separator, int32_t key_index) const {
  if (static_cast<size_t>(key_index) >= header_.key_names.size()) return nullptr;
  *text = separator;
  return copy_bytes(view_as_bytes(header_.key_names[key_index]), text + 1);
}

uint8_t* InfoTextWriter::write_pairs(uint8_t* text, ByteSpan pairs) const {
  const bool is_valid = visit_info_pairs(pairs, [&](const InfoPair& pair) {
    if (text != nullptr) text = write_key(text, ';', pair.key_index);
    const FieldShape shape = pair.value.shape;
    if (text == nullptr || shape.value_count == 0) return;
    text = pair.key_index == header_.rounded_info_key_index && shape.type == ValueType::kFloat
               ? write_rounded_vector(text, '=', shape, pair.value.data.data())
               : value_writer_.write_vector(text, '=', shape, pair.value.data.data());
  });
  return is_valid ? text : nullptr;
}

uint8_t* InfoTextWriter::write_float_rows(const PaddedColumn& pairs, int32_t key_index,
                                          std::span<uint32_t> offsets, uint8_t* const start) const {
  std::array<uint8_t, kShortTextBytes> prefix{};
  uint8_t* const key_end = write_key(prefix.data(), ';', key_index);
  std::ranges::copy(std::string_view("=-"), key_end);
  const size_t prefix_size = key_end + 1 - prefix.data();
  const size_t key_size = get_typed_index_size(key_index);
  uint8_t* text = start;
  std::array<uint32_t, FloatTexts::kCount> bits{};
  FloatTexts texts;
  for (size_t first = 0; first < offsets.size(); first += bits.size()) {
    const size_t count = std::min(bits.size(), offsets.size() - first);
    for (size_t index = 0; index < count; ++index) {
      const ByteSpan pair = get_row(pairs, first + index);
      const bool is_float =
          pair.size() == key_size + 1 + sizeof(float) && pair[key_size] == kFloatDescriptor;
      bits[index] = is_float ? load_unaligned<uint32_t>(&pair[key_size + 1]) : kMissingFloatBits;
    }
    texts.format_magnitudes(bits);
    for (size_t index = 0; index < count; ++index) {
      if (texts.sizes[index] > 0) [[likely]] {
        std::memcpy(text, prefix.data(), prefix.size());
        text = texts.write_text(index, text + prefix_size + (bits[index] >> 31));
      } else if (text = write_pairs(text, get_row(pairs, first + index)); text == nullptr) {
        return nullptr;
      }
      offsets[first + index] = text - start;
    }
  }
  return text;
}

std::optional<ByteColumn> InfoTextWriter::format_column(const ByteColumn& pairs,
                                                        int32_t key_index) const {
  ByteColumn column{std::vector<uint32_t>(pairs.offsets.size())};
  if (pairs.bytes.empty()) return column;
  const PaddedColumn padded(pairs);
  const std::span offsets = std::span(column.offsets).subspan(1);
  // Most of it stays untouched.
  const Buffer scratch =
      Buffer::allocate_recycled(get_max_info_size(pairs.bytes.size()) + (2 * kShortTextBytes));
  const bool starts_with_float = static_cast<size_t>(key_index) < header_.key_names.size() &&
                                 header_.key_names[key_index].size() + 3 <= kShortTextBytes &&
                                 (padded.bytes[get_typed_index_size(key_index)] & 7) ==
                                     static_cast<uint8_t>(ValueType::kFloat);
  uint8_t* end = scratch.data();
  if (starts_with_float) {
    end = write_float_rows(padded, key_index, offsets, end);
  } else {
    for (size_t row = 0; row < offsets.size(); ++row) {
      end = write_pairs(end, get_row(padded, row));
      if (end == nullptr) break;
      offsets[row] = end - scratch.data();
    }
  }
  if (end == nullptr) return std::nullopt;
  column.bytes.reserve(end - scratch.data() + kCopySizeBytes);
  column.bytes.assign(scratch.data(), end);
  return column;
}

}  // namespace fidelis
