#include "matrix/private_records.h"

#include <algorithm>
#include <numeric>

#include "matrix/genotype_code.h"
#include "matrix/local_alleles.h"
#include "matrix/record.h"
#include "proto/manifest.pb.h"

namespace fidelis {
namespace {

template <typename Code>
bool has_alternate_code(ByteSpan codes) {
  // The loop over a chunk has no branch, so that it is vectorized.
  constexpr size_t kChunkBytes = 256;
  for (size_t start = 0; start < codes.size(); start += kChunkBytes) {
    const size_t end = std::min(codes.size(), start + kChunkBytes);
    Code max_code = 0;
    for (size_t offset = start; offset < end; offset += sizeof(Code))
      max_code = std::max(max_code, load_unaligned<Code>(codes.data() + offset));
    if (max_code >= encode_allele(1)) return true;
  }
  return false;
}

bool has_positive_value(const FieldCells& cells, uint32_t sample_count) {
  const TypedValue values = cells.get_cells(sample_count);
  if (cells.shape.type == ValueType::kChar)
    return view_as_text(values.data).find_first_of("123456789") != std::string_view::npos;
  const FieldCells scalars{{cells.shape.type, 1}, cells.data};
  for (size_t index = 0; index < size_t{sample_count} * cells.shape.value_count; ++index) {
    if (scalars.read_number(index) > 0) return true;
  }
  return false;
}

}  // namespace

bool may_have_private_records(const proto::Manifest& manifest) {
  return manifest.unlisted_policy() == proto::UNLISTED_POLICY_REFERENCE ||
         (manifest.unlisted_policy() != proto::UNLISTED_POLICY_MISSING &&
          (manifest.record_kinds().has_carrier_marks() || manifest.has_carrierless_sites()));
}

bool has_carrier(const CellBlock& cells, uint32_t site_index, const CallFields& fields) {
  ScratchArena arena;
  const Result<FieldCells> genotypes = read_unmasked_genotypes(cells, site_index, fields, arena);
  if (!genotypes) return true;
  if (!genotypes->has_integers()) return false;
  const ByteSpan codes = genotypes->get_cells(cells.sample_count).data;
  if (genotypes->shape.type == ValueType::kInt8) return has_alternate_code<int8_t>(codes);
  return genotypes->shape.type == ValueType::kInt16 ? has_alternate_code<int16_t>(codes)
                                                    : has_alternate_code<int32_t>(codes);
}

bool is_genotyped_variant(const SiteBlock& sites, uint32_t site_index, const CallFields& fields) {
  const auto is_genotype = [&](const RecordField& field) {
    return field.field_id == fields.genotype || field.field_id == fields.local_genotype;
  };
  return std::ranges::any_of(sites.get_format(site_index), is_genotype) &&
         has_specified_allele(sites, site_index);
}

void set_carrier_mark(SiteBlock& sites, uint32_t site_index, uint32_t mark) {
  RecordFormat format = sites.get_format(site_index);
  format.at(0).carrier_mark = mark;
  sites.format_indexes[site_index] = sites.add_format(format);
}

CarrierFields CarrierFields::find_fields(const proto::Manifest& manifest) {
  return {make_record_schema(manifest).fields, find_field_id(manifest, kDosageFieldName)};
}

std::vector<FieldId> CarrierFields::list_field_ids() const {
  std::vector<FieldId> field_ids = calls.list_field_ids();
  if (dosage) field_ids.insert(std::ranges::upper_bound(field_ids, *dosage), *dosage);
  return field_ids;
}

bool CarrierFields::needs_row(const CellBlock& cells, uint32_t site_index) const {
  return has_carrier(cells, site_index, calls) ||
         has_positive_value(find_field_cells(cells, site_index, dosage), cells.sample_count) ||
         find_max_reference_length(cells, site_index, calls) > 0;
}

PrivateCandidates::PrivateCandidates(const proto::Manifest& manifest)
    : may_have_records_(may_have_private_records(manifest)),
      fields_(CarrierFields::find_fields(manifest)) {
  const auto& gaps = manifest.carrierless_sites().bound_gaps();
  std::partial_sum(gaps.begin(), gaps.end(), std::back_inserter(carrierless_bounds_));
}

bool PrivateCandidates::has_record(const SiteBlock& sites, uint32_t site_index,
                                   uint64_t site_key) const {
  const auto next_bound = std::ranges::upper_bound(carrierless_bounds_, site_key);
  return may_have_records_ && (next_bound - carrierless_bounds_.begin()) % 2 == 0 &&
         get_carrier_mark(sites, site_index) != kNoInputCarrier &&
         is_genotyped_variant(sites, site_index, fields_.calls);
}

}  // namespace fidelis
