// Splits byte strings into templates and elements.

#include <algorithm>

#include "codec/packed_sites/distinct_values.h"
#include "codec/packed_sites/templated_values.h"
#include "codec/typed_value.h"

namespace fidelis::packed_sites {
namespace {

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

}  // namespace fidelis::packed_sites
