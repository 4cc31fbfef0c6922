#include "matrix/record.h"

#include <fmt/core.h>

#include "codec/typed_value.h"
#include "matrix/symbolic_allele.h"

namespace fidelis {
namespace {

std::string_view read_allele(ByteReader& reader) {
  return view_as_text(read_typed_value(reader).value_or(TypedValue{}).data);
}

void read_alleles(const Record& record, int64_t end, std::vector<NormalizedAllele>& alleles) {
  alleles.clear();
  ByteReader reader(record.sites.alleles.get_value(record.site_index));
  const std::string_view reference = read_allele(reader);
  for (uint32_t index = 1; index < record.sites.allele_counts[record.site_index]; ++index)
    alleles.push_back(normalize_allele(record.get_position(), end, reference, read_allele(reader)));
}

/// Whether `is_match` holds for REF and an ALT allele that is a sequence of another length.
bool has_length_change(const SiteBlock& sites, uint32_t site_index, const auto& is_match) {
  ByteReader reader(sites.alleles.get_value(site_index));
  const std::string_view reference = read_allele(reader);
  for (uint32_t index = 1; index < sites.allele_counts[site_index]; ++index) {
    const std::string_view alternate = read_allele(reader);
    if (alternate.size() != reference.size() &&
        get_allele_kind(alternate) == AlleleKind::kSequence && is_match(reference, alternate))
      return true;
  }
  return false;
}

int64_t get_allele_context_end(const SiteBlock& sites, uint32_t site_index) {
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

/// Whether END may be that of a sample's block, as VCF 4.5 computes it, and no allele needs it.
bool has_block_end(const Record& record) {
  if (!record.has_block_length()) return false;
  ByteReader reader(record.sites.alleles.get_value(record.site_index));
  read_allele(reader);
  bool starts_blocks = false;
  for (uint32_t index = 1; index < record.sites.allele_counts[record.site_index]; ++index) {
    const AlleleKind kind = get_allele_kind(read_allele(reader));
    starts_blocks |= kind == AlleleKind::kUnspecified;
    if (kind == AlleleKind::kSymbolic &&
        read_sv_length(record.sites, record.site_index, record.schema.span_keys, index - 1) <= 0) {
      return false;
    }
  }
  return starts_blocks;
}

}  // namespace

bool has_specified_allele(const SiteBlock& sites, uint32_t site_index) {
  ByteReader reader(sites.alleles.get_value(site_index));
  read_allele(reader);
  for (uint32_t index = 1; index < sites.allele_counts[site_index]; ++index) {
    if (get_allele_kind(read_allele(reader)) != AlleleKind::kUnspecified) return true;
  }
  return false;
}

int64_t Record::get_variant_end() const {
  if (!has_block_length() || !has_specified_allele()) return get_end();
  SpanKeys keys = schema.span_keys;
  if (has_block_end(*this)) keys.end_key_index = -1;
  const int64_t end = get_position() + std::max(1U, measure_span(sites, site_index, keys));
  return std::min(end, get_end());
}

bool Record::has_variant_end() const {
  return read_end(sites, site_index, schema.span_keys) && !has_block_end(*this);
}

int64_t Record::get_reference_end() const {
  ByteReader reader(sites.alleles.get_value(site_index));
  return std::min(get_end(),
                  get_position() + std::max<int64_t>(1, std::ssize(read_allele(reader))));
}

std::string_view Record::get_reference() const {
  ByteReader reader(sites.alleles.get_value(site_index));
  return read_allele(reader);
}

char Record::get_first_base() const {
  const std::string_view reference = get_reference();
  return reference.empty() ? 'N' : convert_to_upper_case(reference.substr(0, 1))[0];
}

bool Record::has_specified_allele() const {
  return fidelis::has_specified_allele(sites, site_index);
}

bool Record::has_genotypes() const {
  return std::ranges::any_of(sites.get_format(site_index), [&](const RecordField& field) {
    return field.field_id == schema.fields.genotype ||
           field.field_id == schema.fields.local_genotype;
  });
}

bool Record::has_block_length() const {
  const std::optional<FieldId> field_id = schema.fields.block_length;
  return field_id &&
         std::ranges::count(sites.get_format(site_index), *field_id, &RecordField::field_id) > 0;
}

bool Record::has_block_alleles() const {
  ByteReader reader(sites.alleles.get_value(site_index));
  for (uint32_t index = 0; index < sites.allele_counts[site_index]; ++index) {
    if (is_block_allele(read_allele(reader))) return true;
  }
  return sites.allele_counts[site_index] == 1;
}

bool Record::is_reference_block() const {
  const uint16_t pair_count = sites.structural_info.pair_counts[site_index];
  if ((pair_count == 0 && !has_block_length()) || has_specified_allele()) return false;
  const bool is_trimmed_variant = pair_count > 1 && sites.allele_counts[site_index] == 1;
  return has_block_length() ||
         (!is_trimmed_variant && read_end(sites, site_index, schema.span_keys));
}

bool Record::is_coverage_block(std::span<const int32_t> locus_key_indexes) const {
  if (!is_reference_block()) return false;
  if (sites.allele_counts[site_index] > 1) return true;
  // A repeat caller spells its locus in REF, whereas the REF of a block is its first base.
  if (!has_block_length() && get_end() > get_position() + 1 && get_end() == get_reference_end())
    return false;
  if (sites.info.pair_counts.empty()) return true;
  bool is_locus = false;
  sites.info.visit_site(site_index, [&](ByteSpan pairs) {
    for (ByteReader reader(pairs); const std::optional<InfoPair> pair = read_info_pair(reader);) {
      is_locus |= std::ranges::count(locus_key_indexes, pair->key_index) > 0;
    }
  });
  return !is_locus;
}

bool Record::is_spelled_locus() const {
  return schema.has_locus_keys && get_end() > get_position() + 1 &&
         get_end() == get_reference_end() && has_variant_end();
}

void Record::normalize_alleles(std::vector<NormalizedAllele>& alleles) const {
  read_alleles(*this, get_variant_end(), alleles);
  const auto needs_qualifier = [](const NormalizedAllele& allele) {
    return allele.kind > AlleleKind::kUnspecified;
  };
  if (std::ranges::any_of(alleles, needs_qualifier)) qualify_symbolic_alleles(*this, alleles);
}

void Record::normalize_sequences(std::vector<NormalizedAllele>& alleles) const {
  read_alleles(*this, get_reference_end(), alleles);
}

std::string Record::make_row_key() const {
  std::string key = std::to_string(get_variant_end());
  std::vector<NormalizedAllele> alleles;
  ByteReader reader(sites.alleles.get_value(site_index));
  for (uint32_t index = 0; index < sites.allele_counts[site_index]; ++index) {
    const std::string_view text = read_allele(reader);
    key.append(",").append(convert_to_upper_case(text));
    if (get_allele_kind(text) != AlleleKind::kSymbolic || index == 0) continue;
    if (alleles.empty()) normalize_alleles(alleles);
    key += fmt::format(":{}:{}", alleles[index - 1].end, alleles[index - 1].qualifier);
  }
  return key;
}

bool Record::has_identical_key_columns(const Record& other) const {
  const auto has_same_value = [&](ByteColumn SiteBlock::* column) {
    return view_as_text((sites.*column).get_value(site_index)) ==
           view_as_text((other.sites.*column).get_value(other.site_index));
  };
  return get_variant_end() == other.get_variant_end() && has_same_value(&SiteBlock::alleles) &&
         has_same_value(&SiteBlock::sv_lengths) && !schema.has_allele_keys() &&
         !other.schema.has_allele_keys();
}

bool Record::has_same_row_key(const Record& other) const {
  return has_identical_key_columns(other) ||
         (get_variant_end() == other.get_variant_end() && make_row_key() == other.make_row_key());
}

int64_t get_context_end(const SiteBlock& sites, uint32_t site_index) {
  // A complex allele at the next position may contain an insertion.
  const auto is_longer = [](std::string_view reference, std::string_view alternate) {
    return alternate.size() > reference.size();
  };
  return get_allele_context_end(sites, site_index) +
         (has_length_change(sites, site_index, is_longer) ? 1 : 0);
}

bool has_indel(const SiteBlock& sites, uint32_t site_index) {
  return has_length_change(sites, site_index, [](auto, auto) { return true; });
}

int64_t get_shift_context_end(const SiteBlock& sites, uint32_t site_index) {
  return get_allele_context_end(sites, site_index) +
         (has_indel(sites, site_index) ? kPrecedingContextLength : 0);
}

int64_t get_context_start(const SiteBlock& sites, uint32_t site_index) {
  const int64_t position = sites.positions[site_index];
  // A type byte and one base for each of REF and ALT.
  constexpr size_t kSnpSizeBytes = 4;
  if (sites.alleles.get_value(site_index).size() <= kSnpSizeBytes) return position;
  return position - (has_indel(sites, site_index) ? kPrecedingContextLength : 0);
}

int64_t find_shift_target_end(const SiteBlock& sites, uint32_t first_index, uint32_t site_count) {
  for (uint32_t index = first_index + site_count; index-- > first_index;) {
    if (get_context_start(sites, index) < sites.positions[index])
      return get_context_end(sites.positions[index], sites.get_end(index));
  }
  return std::numeric_limits<int64_t>::min();
}

int64_t get_evidence_end(const SiteBlock& sites, uint32_t site_index) {
  return sites.get_end(site_index) + (has_indel(sites, site_index) ? kPrecedingContextLength : 0);
}

}  // namespace fidelis
