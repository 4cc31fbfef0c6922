#include "matrix/record.h"

#include <fmt/core.h>

#include <cstdlib>

#include "codec/typed_value.h"

namespace fidelis {
namespace {

std::string_view read_allele(ByteReader& reader) {
  return view_as_text(read_typed_value(reader).value_or(TypedValue{}).data);
}

bool has_specified_allele(const SiteBlock& sites, uint32_t site_index) {
  ByteReader reader(sites.alleles.get_value(site_index));
  read_allele(reader);
  for (uint32_t index = 1; index < sites.allele_counts[site_index]; ++index) {
    if (get_allele_kind(read_allele(reader)) != AlleleKind::kUnspecified) return true;
  }
  return false;
}

/// Whether the SVLEN of the symbolic `allele` counts reference bases.
bool spans_reference(std::string_view allele) {
  return allele.starts_with("<DEL") || allele.starts_with("<DUP") || allele.starts_with("<INV") ||
         allele.starts_with("<CN");
}

/// Returns the absolute value of SVLEN, which before VCF 4.4 is negative for a deletion.
std::optional<int64_t> find_sv_length(const Record& record, size_t alternate_index) {
  const ByteSpan values = record.sites.sv_lengths.get_value(record.site_index);
  const size_t offset = values.size() == sizeof(int32_t) ? 0 : alternate_index * sizeof(int32_t);
  if (offset + sizeof(int32_t) > values.size()) return std::nullopt;
  const auto value = load_unaligned<int32_t>(&values[offset]);
  if (value <= kEndOfVectorInt32) return std::nullopt;
  return std::abs(int64_t{value});
}

/// Returns CHR2 and the position on it, or "" without CHR2.
std::string format_partner(const Record& record) {
  std::string text;
  if (record.sites.info.pair_counts.empty()) return text;
  Bytes info;
  record.sites.info.visit_site(record.site_index,
                               [&](ByteSpan bytes) { append_bytes(info, bytes); });
  for (const int32_t key_index : record.schema.partner_key_indexes) {
    ByteReader reader(info);
    while (const std::optional<InfoPair> pair = read_info_pair(reader)) {
      if (pair->key_index != key_index || pair->value.data.empty()) continue;
      const std::string value = pair->value.is_integer()
                                    ? fmt::format("@{}", pair->value.get_integer(0))
                                    : fmt::format("@{}", view_as_text(pair->value.data));
      if (!text.empty()) return text + value;
      text = value;
    }
    if (text.empty()) break;
  }
  return text;
}

void qualify_symbolic_allele(const Record& record, size_t alternate_index,
                             NormalizedAllele& allele) {
  const bool has_reference_span = spans_reference(allele.alternate);
  if (const std::optional<int64_t> length = find_sv_length(record, alternate_index)) {
    // The record's end is that of its longest allele.
    if (record.sites.allele_counts[record.site_index] > 2) {
      allele.end = std::min(allele.end, allele.position + 1 + (has_reference_span ? *length : 0));
    }
    // A length that the span implies is the same as none.
    if (*length != allele.end - allele.position - 1) allele.qualifier = std::to_string(*length);
  }
  if (!has_reference_span && !allele.alternate.starts_with("<INS")) {
    allele.qualifier += format_partner(record);
  }
}

}  // namespace

int64_t Record::get_reference_end() const {
  ByteReader reader(sites.alleles.get_value(site_index));
  return std::min(get_end(),
                  get_position() + std::max<int64_t>(1, std::ssize(read_allele(reader))));
}

bool Record::has_block_length() const {
  const std::optional<FieldId> field_id = schema.fields.block_length;
  return field_id &&
         std::ranges::count(sites.get_format(site_index), *field_id, &RecordField::field_id) > 0;
}

bool Record::is_reference_block() const {
  // Without an ALT allele, a structural pair is END.
  return (sites.structural_info.pair_counts[site_index] > 0 || has_block_length()) &&
         !has_specified_allele(sites, site_index);
}

void Record::normalize_alleles(std::vector<NormalizedAllele>& alleles) const {
  alleles.clear();
  ByteReader reader(sites.alleles.get_value(site_index));
  const std::string_view reference = read_allele(reader);
  for (uint32_t index = 1; index < sites.allele_counts[site_index]; ++index) {
    NormalizedAllele& allele = alleles.emplace_back(
        normalize_allele(get_position(), get_end(), reference, read_allele(reader)));
    if (allele.kind == AlleleKind::kSymbolic) qualify_symbolic_allele(*this, index - 1, allele);
  }
}

std::string Record::make_row_key() const {
  std::string key = std::to_string(get_end());
  ByteReader reader(sites.alleles.get_value(site_index));
  for (uint32_t index = 0; index < sites.allele_counts[site_index]; ++index) {
    const std::string_view text = read_allele(reader);
    const AlleleKind kind = get_allele_kind(text);
    key.append(",").append(kind == AlleleKind::kSequence ? convert_to_upper_case(text)
                                                         : std::string(text));
    if (kind != AlleleKind::kSymbolic || index == 0) continue;
    NormalizedAllele allele{.position = get_position(), .end = get_end(), .alternate{text}};
    qualify_symbolic_allele(*this, index - 1, allele);
    key += fmt::format(":{}:{}", allele.end, allele.qualifier);
  }
  return key;
}

bool Record::has_identical_key_columns(const Record& other) const {
  const auto has_same_value = [&](ByteColumn SiteBlock::* column) {
    return view_as_text((sites.*column).get_value(site_index)) ==
           view_as_text((other.sites.*column).get_value(other.site_index));
  };
  return get_end() == other.get_end() && has_same_value(&SiteBlock::alleles) &&
         has_same_value(&SiteBlock::sv_lengths) && schema.partner_key_indexes.empty() &&
         other.schema.partner_key_indexes.empty();
}

bool Record::has_same_row_key(const Record& other) const {
  return has_identical_key_columns(other) ||
         (get_end() == other.get_end() && make_row_key() == other.make_row_key());
}

int64_t get_context_end(const SiteBlock& sites, uint32_t site_index) {
  const int64_t position = sites.positions[site_index];
  const int64_t end = sites.get_end(site_index);
  if (end == position + 1) return end;
  ByteReader reader(sites.alleles.get_value(site_index));
  const std::string_view reference = read_allele(reader);
  if (!has_specified_allele(sites, site_index)) {
    return get_context_end(position, position + std::ssize(reference));
  }
  int64_t context_end = get_context_end(position, end);
  if (std::ssize(reference) <= context_end - position) return context_end;
  for (uint32_t index = 1; index < sites.allele_counts[site_index]; ++index) {
    const NormalizedAllele allele = normalize_allele(position, end, reference, read_allele(reader));
    context_end = std::max(context_end, get_context_end(allele.position, allele.end));
  }
  return context_end;
}

}  // namespace fidelis
