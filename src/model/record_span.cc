#include "model/record_span.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdlib>
#include <utility>

#include "base/text.h"
#include "model/header_line.h"
#include "model/number_text.h"
#include "model/profile_version.h"
#include "model/region_set.h"
#include "proto/manifest.pb.h"

namespace fidelis {
namespace {

bool spans_reference(std::string_view allele) {
  if (!allele.starts_with('<')) return false;
  std::string type(allele.substr(0, allele.find_first_of(":>")));
  // std::toupper() depends on the locale.
  std::ranges::transform(type, type.begin(), [](char letter) {
    return letter >= 'a' && letter <= 'z' ? static_cast<char>(letter - 'a' + 'A') : letter;
  });
  return type == "<DEL" || type == "<DUP" || type == "<INV" || type == "<CNV";
}

using KeyDefinitions = google::protobuf::RepeatedPtrField<proto::KeyDefinition>;

/// Returns "" for an undefined key.
std::string_view find_key_type(const KeyDefinitions& keys, std::string_view name) {
  const auto key = std::ranges::find(keys, name, &proto::KeyDefinition::name);
  return key == keys.end() ? std::string_view() : key->type();
}

std::vector<std::string_view> split_elements(const TypedValue& value) {
  const std::string_view text = view_as_text(value.data);
  return split_text(text.substr(0, text.find('\0')), ',');
}

std::optional<int64_t> convert_to_integer(std::optional<double> number) {
  if (!number || std::isnan(*number) || std::abs(*number) > INT32_MAX) return std::nullopt;
  return static_cast<int64_t>(*number);
}

/// Calls `visit_element` with each element of `value`, or nothing where that is no number.
void visit_integers(const TypedValue& value, const auto& visit_element) {
  if (value.shape.type == ValueType::kChar) {
    for (const std::string_view text : split_elements(value))
      visit_element(convert_to_integer(parse_number_text(text)));
    return;
  }
  for (size_t index = 0; index < value.shape.value_count && !value.data.empty(); ++index) {
    if (!value.is_integer()) {
      visit_element(convert_to_integer(load_unaligned<float>(&value.data[index * sizeof(float)])));
      continue;
    }
    const int32_t integer = value.get_integer(index);
    visit_element(integer > kEndOfVectorInt32 ? std::optional<int64_t>(integer) : std::nullopt);
  }
}

TypedValue get_sv_lengths(const SiteBlock& sites, uint32_t site_index, const SpanKeys& keys) {
  const ByteSpan bytes = sites.sv_lengths.get_value(site_index);
  const auto count = static_cast<uint32_t>(bytes.size() / get_value_size(keys.sv_length_type));
  return {{keys.sv_length_type, count}, bytes};
}

void visit_cells(const TypedValue& cells, const auto& visit_cell) {
  const size_t cell_size = cells.shape.get_cell_size();
  for (size_t offset = 0; offset < cells.data.size(); offset += cell_size)
    visit_cell(TypedValue{cells.shape, cells.data.subspan(offset, cell_size)});
}

/// Calls `visit_value` with the value of each END of a record.
void visit_ends(const SiteBlock& sites, uint32_t site_index, const SpanKeys& keys,
                const auto& visit_value) {
  if (keys.end_key_index < 0 || sites.structural_info.pair_counts[site_index] == 0) return;
  sites.structural_info.visit_site(site_index, [&](ByteSpan pairs) {
    for (ByteReader reader(pairs); const std::optional<InfoPair> pair = read_info_pair(reader);) {
      if (pair->key_index == keys.end_key_index) visit_value(pair->value);
    }
  });
}

}  // namespace

ValueType get_sv_length_type(std::string_view declared_type) {
  if (declared_type == "String" || declared_type == "Character") return ValueType::kChar;
  return declared_type == "Float" ? ValueType::kFloat : ValueType::kInt32;
}

SpanKeys make_span_keys(const proto::Manifest& manifest) {
  SpanKeys keys{.sv_length_type = get_sv_length_type(find_key_type(manifest.info_keys(), "SVLEN"))};
  if (!find_key_type(manifest.info_keys(), "END").empty()) {
    keys.end_key_index = find_dictionary_index(manifest.header_text(), "INFO", "END").value_or(-1);
  }
  const KeyDefinitions& fields = manifest.format_keys();
  if (const auto field = std::ranges::find(fields, "LEN", &proto::KeyDefinition::name);
      field != fields.end()) {
    keys.block_length = static_cast<FieldId>(field - fields.begin());
  }
  return keys;
}

Status check_span_value(std::string_view name, const TypedValue& value) {
  const auto make_value_error = [&](const auto& element) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}/{}={} gives no exact span; it must be an integer, and as Type=Float "
                      "less than 2^24",
                      name == "LEN" ? "FORMAT" : "INFO", name, element);
  };
  if (value.shape.type == ValueType::kChar) {
    for (const std::string_view text : split_elements(value)) {
      const std::optional<double> number = parse_number_text(text);
      const bool is_integer =
          number && convert_to_integer(number) && *number == std::trunc(*number);
      if (!is_integer && text.find_first_of("0123456789") != std::string_view::npos)
        return make_value_error(text.substr(0, 40));
    }
  } else if (value.shape.type == ValueType::kFloat) {
    for (ByteReader reader(value.data); !reader.get_remaining().empty();) {
      const auto number = reader.read_fixed<float>();
      if (!std::isnan(number) && (std::abs(number) >= 0x1p24F || number != std::trunc(number)))
        return make_value_error(number);
    }
  }
  return {};
}

std::optional<int64_t> read_greatest_integer(const TypedValue& value) {
  std::optional<int64_t> greatest;
  visit_integers(value,
                 [&](std::optional<int64_t> element) { greatest = std::max(greatest, element); });
  return greatest;
}

Status check_block_lengths(const TypedValue& cells) {
  Status status;
  visit_cells(cells, [&](const TypedValue& cell) {
    if (status) status = check_span_value("LEN", cell);
  });
  return status;
}

uint32_t find_max_block_length(const TypedValue& cells) {
  int64_t length = 0;
  visit_cells(cells, [&](const TypedValue& cell) {
    length = std::max(length, read_greatest_integer(cell).value_or(0));
  });
  return length;
}

std::optional<int64_t> read_end(const SiteBlock& sites, uint32_t site_index, const SpanKeys& keys) {
  std::optional<int64_t> end;
  visit_ends(sites, site_index, keys,
             [&](const TypedValue& value) { end = read_greatest_integer(value); });
  return end > sites.positions[site_index] ? end : std::nullopt;
}

std::optional<int64_t> read_allele_end(const SiteBlock& sites, uint32_t site_index,
                                       const SpanKeys& keys, size_t alternate_index) {
  std::optional<int64_t> end;
  size_t value_count = 0;
  visit_ends(sites, site_index, keys, [&](const TypedValue& value) {
    value_count = 0;
    visit_integers(value, [&](std::optional<int64_t> element) {
      if (value_count++ == alternate_index) end = element;
    });
  });
  if (value_count + 1 != sites.allele_counts[site_index]) return std::nullopt;
  return end > sites.positions[site_index] ? end : std::nullopt;
}

std::optional<int64_t> read_sv_length(const SiteBlock& sites, uint32_t site_index,
                                      const SpanKeys& keys, size_t alternate_index) {
  const TypedValue value = get_sv_lengths(sites, site_index, keys);
  if (value.data.empty()) return std::nullopt;
  std::optional<int64_t> length;
  size_t index = 0;
  visit_integers(value, [&](std::optional<int64_t> element) {
    if (index++ <= alternate_index) length = element;
  });
  if (!length || (index > 1 && index <= alternate_index)) return std::nullopt;
  return std::abs(*length);
}

std::string_view read_inexact_sv_length(const SiteBlock& sites, uint32_t site_index,
                                        const SpanKeys& keys) {
  const TypedValue value = get_sv_lengths(sites, site_index, keys);
  return check_span_value("SVLEN", value) ? "" : view_as_text(value.data);
}

Status check_sv_length(const SiteBlock& sites, uint32_t site_index, const SpanKeys& keys) {
  Status status = check_span_value("SVLEN", get_sv_lengths(sites, site_index, keys));
  if (status || (sites.allele_counts[site_index] == 2 && read_end(sites, site_index, keys)))
    return {};
  ByteReader alleles(sites.alleles.get_value(site_index));
  while (const std::optional<TypedValue> allele = read_typed_value(alleles)) {
    const std::string_view text = view_as_text(allele->data);
    // Among several alleles, SVLEN also shortens the symbolic ones of other types.
    if (sites.allele_counts[site_index] > 2 ? text.starts_with('<') : spans_reference(text))
      return status;
  }
  return {};
}

uint32_t measure_span(const SiteBlock& sites, uint32_t site_index, const SpanKeys& keys) {
  ByteReader alleles(sites.alleles.get_value(site_index));
  const auto read_allele = [&] {
    return view_as_text(read_typed_value(alleles).value_or(TypedValue()).data);
  };
  const int64_t reference_size = std::ssize(read_allele());
  if (sites.structural_info.pair_counts[site_index] == 0) return reference_size;
  const std::optional<int64_t> end = read_end(sites, site_index, keys);
  int64_t span = end ? *end - sites.positions[site_index] : reference_size;
  for (uint32_t index = 1; index < sites.allele_counts[site_index]; ++index) {
    const std::string_view allele = read_allele();
    // An allele that is spelled in bases replaces all of REF, whatever END says.
    if (allele.find_first_of("<[].*") == std::string_view::npos && !allele.empty())
      span = std::max(span, reference_size);
    // SVLEN does not count the padding base.
    if (!end && spans_reference(allele))
      span = std::max(span, read_sv_length(sites, site_index, keys, index - 1).value_or(0) + 1);
  }
  return std::min<int64_t>(span, INT32_MAX);
}

void correct_spans(SiteBlock& sites, const SpanKeys& keys) {
  for (uint32_t site = 0; site < sites.get_site_count(); ++site) {
    const uint32_t span = measure_span(sites, site, keys);
    const bool has_block_length =
        keys.block_length &&
        find_field_shape(sites.get_format(site), *keys.block_length).value_count > 0;
    uint32_t& stored_span = sites.reference_lengths[site];
    stored_span = has_block_length ? std::max(span, stored_span) : span;
  }
}

bool needs_span_correction(const proto::Manifest& manifest) {
  return manifest.profile_version() < kExactProfileVersion &&
         (!find_key_type(manifest.info_keys(), "END").empty() ||
          !find_key_type(manifest.info_keys(), "SVLEN").empty());
}

bool lacks_block_spans(const proto::Manifest& manifest) {
  const std::string_view type = find_key_type(manifest.format_keys(), "LEN");
  if (type == "Integer") return !manifest.has_complete_spans();
  return !type.empty() && manifest.profile_version() < kExactProfileVersion;
}

bool defines_block_length(const proto::Manifest& manifest) {
  return !find_key_type(manifest.format_keys(), "LEN").empty();
}

void round_max_ends(proto::SiteGroup& group) {
  constexpr int64_t kMinOverhang = 1 << 16;
  for (proto::SiteSpan& span : *group.mutable_spans()) {
    // No record gives such values, and they could overflow.
    if (!std::in_range<int32_t>(span.last_position()) || span.max_end() > UINT32_MAX) continue;
    const int64_t position = span.last_position();
    const uint64_t overhang = std::max(span.max_end(), position + kMinOverhang) - position;
    span.set_max_end(position + static_cast<int64_t>(std::bit_ceil(overhang)));
  }
}

void redact_block_ends(proto::Manifest& manifest) {
  const bool has_block_lengths = defines_block_length(manifest);
  for (proto::SiteGroup& group : *manifest.mutable_site_groups()) {
    if (group.has_erased_ends()) {
      for (proto::SiteSpan& span : *group.mutable_spans()) span.set_max_end(PositionRange().end);
    } else if (has_block_lengths) {
      round_max_ends(group);
    }
  }
}

void erase_block_ends(proto::SiteGroup& group) {
  group.set_has_erased_ends(true);
  for (proto::SiteSpan& span : *group.mutable_spans()) span.clear_max_end();
  round_max_ends(group);
}

void erase_block_ends(proto::Manifest& manifest) {
  if (!defines_block_length(manifest)) return;
  for (proto::SiteGroup& group : *manifest.mutable_site_groups()) erase_block_ends(group);
}

}  // namespace fidelis
