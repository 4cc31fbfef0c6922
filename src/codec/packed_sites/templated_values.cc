#include "codec/packed_sites/templated_values.h"

#include <algorithm>
#include <utility>

#include "codec/byte_column.h"
#include "codec/packed_sites/bit_packing.h"
#include "codec/packed_sites/distinct_values.h"
#include "codec/typed_value.h"

namespace fidelis::packed_sites {
namespace {

/// They fit one word.
constexpr uint32_t kMaxDigitCount = 8;
/// Strings that end with a number, as dbSNP's IDs do, are split only if that gives few templates.
constexpr size_t kMaxDigitTemplateCount = 64;

struct ParsedValue {
  ByteSpan prefix;
  ElementType type = ElementType::kText;
  uint32_t element_count = 0;
  bool has_floats = false;
};

ParsedValue parse_value(ByteSpan bytes, ValueSyntax syntax, bool splits_digits) {
  const ParsedValue opaque{.element_count = static_cast<uint32_t>(bytes.size())};
  ByteReader reader(bytes);
  if (syntax == ValueSyntax::kOpaque) return opaque;
  if (syntax == ValueSyntax::kInfoPair && !read_typed_integer(reader)) return opaque;
  const std::optional<TypedValue> value = read_typed_value(reader);
  if (!value || !reader.get_remaining().empty()) return opaque;
  const ByteSpan prefix = bytes.first(bytes.size() - value->data.size());
  if (value->data.empty()) return {prefix};
  if (value->shape.type != ValueType::kChar) {
    return {prefix, static_cast<ElementType>(get_value_size(value->shape.type)),
            value->shape.value_count, value->shape.type == ValueType::kFloat};
  }
  const size_t max_digit_count =
      splits_digits ? std::min<size_t>(kMaxDigitCount, value->data.size()) : 0;
  uint32_t digit_count = 0;
  while (digit_count < max_digit_count && bytes.rbegin()[digit_count] >= '0' &&
         bytes.rbegin()[digit_count] <= '9') {
    ++digit_count;
  }
  if (digit_count == 0) return {prefix, ElementType::kText, value->shape.value_count};
  return {bytes.first(bytes.size() - digit_count), ElementType::kDigits, digit_count};
}

bool has_same_numeric_prefix(const ParsedValue& parsed, ByteSpan previous, ByteSpan bytes) {
  if (parsed.type == ElementType::kText || parsed.type == ElementType::kDigits ||
      bytes.size() != previous.size()) {
    return false;
  }
  // Not memcmp(), whose call takes longer than these few bytes.
  uint8_t differences = 0;
#pragma clang loop vectorize(disable) unroll(disable)
  for (size_t index = 0; index < parsed.prefix.size(); ++index)
    differences |= parsed.prefix[index] ^ bytes[index];
  return differences == 0;
}

/// Returns the address after the numbers.
uint32_t* parse_numbers(const ValueTemplate& value_template, ByteSpan elements, uint32_t* numbers) {
  if (value_template.type == ElementType::kDigits) {
    *numbers = 0;
    for (const uint8_t digit : elements) *numbers = (*numbers * 10) + (digit - '0');
    return numbers + 1;
  }
  const uint32_t size_bytes = value_template.get_element_size();
  for (const uint8_t* element = elements.data(); element != std::to_address(elements.end());
       element += size_bytes) {
    if (size_bytes == sizeof(int32_t)) {
      *numbers++ = load_unaligned<int32_t>(element);
    } else {
      *numbers++ =
          size_bytes == 1 ? +load_unaligned<int8_t>(element) : +load_unaligned<int16_t>(element);
    }
  }
  return numbers;
}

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

TemplatedValues::TemplatedValues(std::span<const ByteSpan> values, ValueSyntax syntax)
    : count_(values.size()), template_indexes_(values.size()) {
  bool has_floats = false;
  for (const bool splits_digits : {true, false}) {
    DistinctValues distinct_templates(count_);
    std::vector<ParsedValue> first_values;
    bool has_digits = false;
    ParsedValue value;
    for (size_t index = 0; index < count_; ++index) {
      // The prefix of numbers has their type and count, so the previous value's often applies.
      if (index > 0 && has_same_numeric_prefix(value, values[index - 1], values[index])) {
        template_indexes_[index] = distinct_templates.repeat_value();
        continue;
      }
      value = parse_value(values[index], syntax, splits_digits);
      template_indexes_[index] = distinct_templates.add_value(
          value.prefix, (uint64_t{value.element_count} << 8) | static_cast<uint8_t>(value.type));
      if (distinct_templates.get_count() == first_values.size()) continue;
      first_values.push_back(value);
      has_floats |= value.has_floats;
      has_digits |= value.type == ElementType::kDigits;
    }
    if (has_digits && first_values.size() > kMaxDigitTemplateCount) continue;
    std::vector<uint32_t> ranks(first_values.size());
    for (const uint32_t number : distinct_templates.rank_values(1)) {
      ranks[number] = templates_.size();
      const ParsedValue& first = first_values[number];
      add_template(first.prefix, first.type, first.element_count);
    }
    for (uint32_t& index : template_indexes_) index = ranks[index];
    break;
  }

  const ElementCounts counts = count_elements();
  Integers numbers(counts.number_count);
  text_ = ScratchArray<uint8_t>(counts.text_size_bytes);
  uint32_t* next_number = numbers.data();
  uint8_t* next_character = text_.data();
  for (size_t index = 0; index < count_; ++index) {
    const ValueTemplate& value_template = templates_[template_indexes_[index]];
    const ByteSpan elements = values[index].subspan(value_template.prefix_size_bytes);
    if (value_template.type == ElementType::kText) {
      next_character = std::ranges::copy(elements, next_character).out;
    } else {
      next_number = parse_numbers(value_template, elements, next_number);
    }
  }
  numbers_ = Numbers(std::move(numbers), has_floats);
  if (templates_.size() == 1) template_indexes_ = {};
}

void TemplatedValues::add_template(ByteSpan prefix, ElementType type, uint32_t element_count) {
  templates_.push_back({static_cast<uint32_t>(prefixes_.size()),
                        static_cast<uint32_t>(prefix.size()), type, element_count});
  append_bytes(prefixes_, prefix);
}

TemplatedValues::ElementCounts TemplatedValues::count_elements() {
  const Integers value_counts(templates_.size());
  std::ranges::fill(value_counts, 0);
  if (templates_.size() == 1) {
    value_counts[0] = count_;
  } else {
    // The first template is usually the most frequent, and its increments would wait for each
    // other.
    size_t other_count = 0;
    const Integers other_indexes(count_);
    uint32_t* const others = other_indexes.data();
    for (const uint32_t index : template_indexes_) {
      others[other_count] = index;
      other_count += index != 0 ? 1 : 0;
    }
    for (const uint32_t index : std::span(others, other_count)) ++value_counts[index];
    value_counts[0] = count_ - other_count;
  }
  ElementCounts counts;
  size_bytes_ = 0;
  for (size_t index = 0; index < templates_.size(); ++index) {
    const uint64_t value_count = value_counts[index];
    counts.number_count += value_count * templates_[index].get_number_count();
    counts.text_size_bytes += value_count * templates_[index].get_text_size();
    size_bytes_ += value_count * templates_[index].get_value_size();
  }
  return counts;
}

size_t TemplatedValues::get_max_value_size() const {
  return std::ranges::max(templates_, {}, &ValueTemplate::get_value_size).get_value_size();
}

void TemplatedValues::append_values(Bytes& output) const {
  Bytes table;
  table.reserve(prefixes_.size() + (4 * templates_.size()));
  for (const ValueTemplate& value_template : templates_) {
    append_varint(table, value_template.prefix_size_bytes);
    append_bytes(table, get_prefix(value_template));
    append_varint(table, (uint64_t{value_template.element_count} << 3) |
                             static_cast<uint8_t>(value_template.type));
  }
  append_stream(output, table, kMinCompressedBytes);
  append_packed_integers(output, template_indexes_);
  numbers_.append_numbers(output);
  if (has_text()) append_stream(output, text_, kMinCompressedBytes);
}

Status TemplatedValues::read_templates(ByteReader& reader, size_t max_size_bytes) {
  constexpr size_t kMaxTemplateOverheadBytes = 10;
  const ScratchArray<uint8_t> table =
      FIDELIS_TRY(read_stream(reader, max_size_bytes + (count_ * kMaxTemplateOverheadBytes)));
  prefixes_.reserve(table.size());
  templates_.reserve(std::min(count_, (table.size() + 3) / 4));
  for (ByteReader entries(table); !entries.get_remaining().empty();) {
    const ByteSpan prefix = entries.read_bytes(entries.read_varint());
    const uint64_t elements = entries.read_varint();
    const auto type = static_cast<ElementType>(elements % 8);
    const uint64_t element_count = elements / 8;
    const bool is_digits = type == ElementType::kDigits;
    if (entries.has_failed() || type > ElementType::kInt32 || templates_.size() == count_ ||
        element_count > (is_digits ? kMaxDigitCount : max_size_bytes) ||
        (is_digits && element_count == 0)) {
      return make_site_corruption_error("value template");
    }
    add_template(prefix, type, element_count);
  }
  return {};
}

Result<TemplatedValues> TemplatedValues::read_values(ByteReader& reader, size_t count,
                                                     size_t max_size_bytes, IndexSpan indexes) {
  TemplatedValues values;
  values.count_ = count;
  FIDELIS_TRY(values.read_templates(reader, max_size_bytes));
  if (values.templates_.size() > 1) {
    values.template_indexes_ = FIDELIS_TRY(read_packed_integers(reader, count));
  }
  if (find_maximum(values.template_indexes_) >= values.templates_.size()) {
    return make_site_corruption_error("template index");
  }
  const ElementCounts counts = values.count_elements();
  if (values.size_bytes_ > max_size_bytes) return make_site_corruption_error("column size");
  if (!indexes.empty() && values.has_one_number_each()) {
    values.numbers_ = FIDELIS_TRY(Numbers::read_numbers(reader, count, indexes));
    values.size_bytes_ = values.size_bytes_ / count * indexes.size();
    values.count_ = indexes.size();
    return values;
  }
  values.numbers_ = FIDELIS_TRY(Numbers::read_numbers(reader, counts.number_count));
  if (counts.text_size_bytes > 0) {
    values.text_ = FIDELIS_TRY(read_exact_stream(reader, counts.text_size_bytes));
  }
  if (!indexes.empty()) return values.select_values(indexes);
  return values;
}

void TemplatedValues::copy_used_templates(const TemplatedValues& source) {
  const Integers new_indexes(source.templates_.size());
  std::ranges::fill(new_indexes, source.templates_.size() == 1 ? 1 : 0);
  for (const uint32_t index : template_indexes_) new_indexes[index] = 1;
  prefixes_.reserve(source.prefixes_.size());
  templates_.reserve(new_indexes.size());
  for (size_t index = 0; index < new_indexes.size(); ++index) {
    if (std::exchange(new_indexes[index], templates_.size()) == 0) continue;
    const ValueTemplate& used = source.templates_[index];
    add_template(source.get_prefix(used), used.type, used.element_count);
  }
  if (templates_.size() == 1) template_indexes_ = {};
  for (uint32_t& index : template_indexes_) index = new_indexes[index];
}

TemplatedValues TemplatedValues::select_values(IndexSpan indexes) const {
  TemplatedValues selected;
  selected.count_ = indexes.size();
  if (templates_.size() > 1)
    selected.template_indexes_ = gather_elements(template_indexes_, indexes);
  selected.copy_used_templates(*this);
  const ElementCounts counts = selected.count_elements();
  if (has_one_number_each()) {
    selected.numbers_ = numbers_.select_numbers(indexes);
    return selected;
  }

  // The low half of each element counts numbers, and the high half characters.
  const ScratchArray<uint64_t> steps(templates_.size());
  for (uint64_t* step = steps.data(); const ValueTemplate& value_template : templates_) {
    *step++ = value_template.get_number_count() | (uint64_t{value_template.get_text_size()} << 32);
  }
  const ScratchArray<uint64_t> starts(count_ + 1);
  uint64_t* next_start = starts.data();
  uint64_t sum = *next_start++ = 0;
  if (templates_.size() == 1) {
    for (size_t index = 0; index < count_; ++index) *next_start++ = sum += steps[0];
  }
  for (const uint64_t* const step = steps.data(); const uint32_t index : template_indexes_)
    *next_start++ = sum += step[index];

  const Integers number_indexes(counts.number_count);
  selected.text_ = ScratchArray<uint8_t>(counts.text_size_bytes);
  uint32_t* next_index = number_indexes.data();
  uint8_t* next_character = selected.text_.data();
  for (const uint32_t index : indexes) {
    const uint64_t start = starts[index];
    const uint64_t step = starts[index + 1] - start;
    const auto number_count = static_cast<uint32_t>(step);
    // Nearly every value has at most 4 numbers, so this loop is rarely mispredicted.
    uint32_t offset = 0;
    do {
      for (uint32_t lane = 0; lane < 4; ++lane) next_index[offset + lane] = start + offset + lane;
      offset += 4;
    } while (offset < number_count);
    next_index += number_count;
    if (counts.text_size_bytes > 0)
      next_character = copy_padded(&text_[start >> 32], step >> 32, next_character);
  }
  selected.numbers_ = numbers_.select_numbers(number_indexes);
  return selected;
}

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
