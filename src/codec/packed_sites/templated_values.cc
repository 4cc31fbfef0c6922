#include "codec/packed_sites/templated_values.h"

#include <algorithm>
#include <utility>

#include "codec/byte_column.h"

namespace fidelis::packed_sites {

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

Status TemplatedValues::read_template_indexes(ByteReader& reader) {
  if (templates_.size() > 1) template_indexes_ = FIDELIS_TRY(read_packed_integers(reader, count_));
  if (find_maximum(template_indexes_) >= templates_.size()) {
    return make_site_corruption_error("template index");
  }
  return {};
}

Result<size_t> TemplatedValues::read_max_value_size(ByteReader& reader, size_t count,
                                                    size_t max_size_bytes) {
  TemplatedValues values;
  values.count_ = count;
  FIDELIS_TRY(values.read_templates(reader, max_size_bytes));
  if (values.templates_.empty()) return make_site_corruption_error("template index");
  return values.get_max_value_size();
}

Result<Integers> TemplatedValues::read_value_sizes(ByteReader& reader, size_t count,
                                                   size_t max_size_bytes) {
  TemplatedValues values;
  values.count_ = count;
  FIDELIS_TRY(values.read_templates(reader, max_size_bytes));
  FIDELIS_TRY(values.read_template_indexes(reader));
  Integers sizes(count);
  for (size_t index = 0; index < count; ++index) {
    sizes[index] =
        values.templates_[values.templates_.size() > 1 ? values.template_indexes_[index] : 0]
            .get_value_size();
  }
  return sizes;
}

Result<TemplatedValues> TemplatedValues::read_values(ByteReader& reader, size_t count,
                                                     size_t max_size_bytes, IndexSpan indexes) {
  TemplatedValues values;
  values.count_ = count;
  FIDELIS_TRY(values.read_templates(reader, max_size_bytes));
  FIDELIS_TRY(values.read_template_indexes(reader));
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

}  // namespace fidelis::packed_sites
