#include "matrix/symbolic_allele.h"

#include <fmt/core.h>

#include "matrix/value_list.h"

namespace fidelis {
namespace {

/// Whether the SVLEN of `allele` counts reference bases.
bool spans_reference(const NormalizedAllele& allele) {
  if (allele.kind != AlleleKind::kSymbolic) return false;
  const std::string type = convert_to_upper_case(std::string_view(allele.alternate).substr(0, 4));
  return type == "<DEL" || type == "<DUP" || type == "<INV" || type.starts_with("<CN");
}

bool is_insertion(const NormalizedAllele& allele) {
  return convert_to_upper_case(allele.alternate).starts_with("<INS");
}

std::optional<int64_t> find_sv_length(const Record& record, size_t alternate_index) {
  const std::optional<int64_t> length =
      read_sv_length(record.sites, record.site_index, record.schema.span_keys, alternate_index);
  // Before VCF 4.4, SVLEN is the difference in length, which for an inversion is 0.
  return length == 0 ? std::nullopt : length;
}

/// Returns the text of each element of an INFO value, and "" for a missing one.
std::vector<std::string> read_info_elements(const Record& record, int32_t key_index) {
  ValueList elements;
  if (record.sites.info.pair_counts.empty()) return elements;
  record.sites.info.visit_site(record.site_index, [&](ByteSpan pairs) {
    for (ByteReader reader(pairs); const std::optional<InfoPair> pair = read_info_pair(reader);) {
      if (pair->key_index != key_index) continue;
      elements = read_value_list(pair->value);
      for (std::string& element : elements) {
        if (element.empty() || pair->value.shape.type == ValueType::kChar) continue;
        const uint8_t* const bytes = view_as_bytes(element).data();
        element = pair->value.is_integer() ? fmt::format("{}", load_unaligned<int32_t>(bytes))
                                           : fmt::format("{}", load_unaligned<float>(bytes));
      }
    }
  });
  return elements;
}

/// Returns CHR2 and the position on it, or "" without CHR2.
std::string format_partner(const Record& record) {
  std::string text;
  for (const int32_t key_index : record.schema.partner_key_indexes) {
    if (const auto elements = read_info_elements(record, key_index); !elements.empty()) {
      if (!text.empty()) return text + "@" + elements[0];
      text = "@" + elements[0];
    }
    if (text.empty()) break;
  }
  return text;
}

/// Returns the unit and the count of each repeat sequence of one <CNV:TR> allele.
std::string format_repeats(const Record& record, size_t alternate_index) {
  const std::vector<int32_t>& key_indexes = record.schema.repeat_key_indexes;
  if (key_indexes.empty()) return {};
  std::array<std::vector<std::string>, kRepeatKeyNames.size()> values;
  size_t sequence_count = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    values[index] = read_info_elements(record, key_indexes[index]);
    sequence_count = std::max(sequence_count, values[index].size());
  }
  const auto& [sequence_counts, units, unit_lengths, unit_counts, base_counts] = values;
  const auto get_element = [](const std::vector<std::string>& elements, size_t index) {
    return index < elements.size() ? convert_to_upper_case(elements[index]) : "";
  };
  const auto [start, end] = find_repeat_range(record, alternate_index);
  std::string text;
  for (size_t index = start; index < std::min(end, sequence_count); ++index) {
    // RUS implies RUL, and with it RUC implies RB.
    const std::string unit = get_element(units, index);
    const std::string count = get_element(unit_counts, index);
    text += fmt::format("({}){}", unit.empty() ? get_element(unit_lengths, index) : unit,
                        count.empty() ? "RB=" + get_element(base_counts, index) : count);
  }
  return text;
}

/// Returns the result of format_repeats() in the qualifier, or "" if that has no count.
std::string_view get_repeat_text(const NormalizedAllele& allele) {
  const std::string_view text = allele.qualifier;
  return text.ends_with("RB=") ? "" : text.substr(std::min(text.size(), text.find('(')));
}

bool is_tandem_repeat_text(std::string_view alternate) {
  return convert_to_upper_case(alternate).starts_with("<CNV:TR");
}

/// Without RN, the lists have one element per <CNV:TR>, or are padded to one per ALT allele.
size_t find_implicit_repeat_index(const Record& record, size_t alternate_index) {
  size_t repeat_index = 0;
  size_t repeat_count = 0;
  ByteReader reader(record.sites.alleles.get_value(record.site_index));
  for (size_t index = 0; const std::optional<TypedValue> allele = read_typed_value(reader);
       ++index) {
    if (index == alternate_index + 1) repeat_index = repeat_count;
    if (is_tandem_repeat_text(view_as_text(allele->data))) ++repeat_count;
  }
  const bool is_padded =
      std::ranges::any_of(record.schema.repeat_key_indexes, [&](int32_t key_index) {
        return read_info_elements(record, key_index).size() > repeat_count;
      });
  return is_padded ? alternate_index : repeat_index;
}

}  // namespace

bool has_partner_end(const Record& record) {
  const std::vector<int32_t>& key_indexes = record.schema.partner_key_indexes;
  if (key_indexes.empty() || record.get_end() == record.get_reference_end()) return false;
  ByteReader reader(record.sites.alleles.get_value(record.site_index));
  read_typed_value(reader);
  while (const std::optional<TypedValue> allele = read_typed_value(reader)) {
    const std::string_view text = view_as_text(allele->data);
    const std::string type = convert_to_upper_case(text.substr(0, text.find_first_of(":>")));
    if (get_allele_kind(text) != AlleleKind::kBreakend && type != "<TRA" && type != "<CTX" &&
        type != "<BND") {
      return false;
    }
  }
  return record.sites.allele_counts[record.site_index] > 1 &&
         std::ranges::all_of(key_indexes, [&](int32_t key_index) {
           const bool is_expected =
               key_index == key_indexes[0] || key_index == record.schema.span_keys.end_key_index;
           const std::vector<std::string> elements = read_info_elements(record, key_index);
           return is_expected == (!elements.empty() && !elements[0].empty());
         });
}

bool is_tandem_repeat(const NormalizedAllele& allele) {
  return is_tandem_repeat_text(allele.alternate);
}

bool has_different_repeats(const NormalizedAllele& left, const NormalizedAllele& right) {
  const std::string_view left_repeats = get_repeat_text(left);
  const std::string_view right_repeats = get_repeat_text(right);
  const auto list_keys = [](std::string_view repeats) {
    const bool has_unit_bases = repeats[1] >= 'A';
    return std::pair(has_unit_bases, repeats.find("RB=") != std::string_view::npos);
  };
  return !left_repeats.empty() && !right_repeats.empty() && left_repeats != right_repeats &&
         list_keys(left_repeats) == list_keys(right_repeats);
}

std::pair<size_t, size_t> find_repeat_range(const Record& record, size_t alternate_index) {
  // The lists have RN elements for each allele.
  auto sequence_counts = read_info_elements(record, record.schema.repeat_key_indexes[0]);
  if (sequence_counts.empty()) {
    const size_t index = find_implicit_repeat_index(record, alternate_index);
    return {index, index + 1};
  }
  sequence_counts.resize(alternate_index + 1);
  size_t start = 0;
  size_t end = 0;
  for (const std::string& sequence_count : sequence_counts) {
    start = end;
    end += parse_index(sequence_count, ValueType::kChar).value_or(0);
  }
  return {start, end};
}

void qualify_symbolic_alleles(const Record& record, std::span<NormalizedAllele> alleles) {
  // The record's end is that of its longest allele that spans the reference.
  std::optional<int64_t> max_length;
  for (size_t index = 0; index < alleles.size(); ++index) {
    if (!spans_reference(alleles[index])) continue;
    max_length = std::max(max_length.value_or(0), find_sv_length(record, index).value_or(0));
  }
  for (size_t index = 0; index < alleles.size(); ++index) {
    NormalizedAllele& allele = alleles[index];
    if (allele.kind <= AlleleKind::kUnspecified) continue;
    if (allele.kind != AlleleKind::kSymbolic) {
      if (max_length) allele.end = record.get_reference_end();
      continue;
    }
    const std::optional<int64_t> length = find_sv_length(record, index);
    const bool has_reference_span = spans_reference(allele);
    if (is_insertion(allele)) allele.inserted_length = length.value_or(0);
    const std::optional<int64_t> end =
        read_allele_end(record.sites, record.site_index, record.schema.span_keys, index);
    if (end) {
      allele.end = std::min(allele.end, *end);
    } else if (has_reference_span && length && length < max_length) {
      allele.end = std::min(allele.end, allele.position + 1 + *length);
    } else if (!has_reference_span && max_length && (length || is_insertion(allele))) {
      allele.end = allele.position + 1;
    }
    // A length that the span implies is the same as none.
    if (length && *length != allele.end - allele.position - 1)
      allele.qualifier = std::to_string(*length);
    allele.qualifier +=
        read_inexact_sv_length(record.sites, record.site_index, record.schema.span_keys);
    if (!has_reference_span && !is_insertion(allele)) allele.qualifier += format_partner(record);
    if (is_tandem_repeat(allele)) allele.qualifier += format_repeats(record, index);
  }
}

}  // namespace fidelis
