#include "matrix/record_schema.h"

#include <algorithm>

#include "model/header_line.h"
#include "model/locus_keys.h"
#include "proto/manifest.pb.h"

namespace fidelis {

std::vector<FieldId> CallFields::list_field_ids() const {
  std::vector<FieldId> field_ids;
  for (const auto field_id : {genotype, local_genotype, local_alleles, local_alternates,
                              block_length, coverage_min_depth, coverage_depth, quality, depth,
                              block_depth, reference_quality, calibrated_quality, indel_depth}) {
    if (field_id) field_ids.push_back(*field_id);
  }
  std::ranges::sort(field_ids);
  field_ids.erase(std::ranges::unique(field_ids).begin(), field_ids.end());
  return field_ids;
}

std::optional<FieldId> find_field_id(const proto::Manifest& manifest, std::string_view name) {
  const auto& keys = manifest.format_keys();
  const auto key = std::ranges::find(keys, name, &proto::KeyDefinition::name);
  if (key == keys.end()) return std::nullopt;
  return static_cast<FieldId>(key - keys.begin());
}

std::optional<int32_t> find_dictionary_index(const proto::Manifest& manifest, std::string_view kind,
                                             std::string_view name) {
  return find_dictionary_index(manifest.header_text(), kind, name);
}

CallFields find_call_fields(
    const std::function<std::optional<FieldId>(std::string_view)>& find_field) {
  CallFields fields{.genotype = find_field(kGenotypeFieldName),
                    .local_genotype = find_field("LGT"),
                    .local_allele_lists = {find_field("LA"), find_field("LAA")},
                    .block_length = find_field("LEN")};
  if (fields.local_genotype) {
    fields.local_alleles = fields.local_allele_lists[0];
    fields.local_alternates = fields.local_allele_lists[1];
  }
  return fields;
}

RecordSchema make_record_schema(const proto::Manifest& manifest, const CallMask& mask) {
  RecordSchema schema{
      .fields = find_call_fields(std::bind_front(find_field_id, std::cref(manifest))),
      .span_keys = make_span_keys(manifest)};
  schema.fields.mask = mask;
  if (mask.min_quality) {
    schema.fields.quality = find_field_id(manifest, "GQ");
    schema.fields.reference_quality = find_field_id(manifest, "RGQ");
    schema.fields.calibrated_quality = find_field_id(manifest, "GQX");
  }
  if (mask.min_depth) {
    schema.fields.depth = find_field_id(manifest, "DP");
    schema.fields.block_depth = find_field_id(manifest, kMinDepthFieldName);
    schema.fields.indel_depth = find_field_id(manifest, "DPI");
  }
  const auto has_info_key = [&](std::string_view name) {
    return std::ranges::count(manifest.info_keys(), name, &proto::KeyDefinition::name) > 0;
  };
  schema.has_locus_keys = std::ranges::any_of(kLocusKeyNames, has_info_key);
  if (std::ranges::any_of(kRepeatKeyNames, has_info_key)) {
    for (const std::string_view name : kRepeatKeyNames) {
      schema.repeat_key_indexes.push_back(
          find_dictionary_index(manifest, "INFO", name).value_or(kNoKey));
    }
  }
  if (!has_info_key("CHR2")) return schema;
  for (const std::string_view name : kPartnerKeyNames) {
    if (const auto index = find_dictionary_index(manifest, "INFO", name)) {
      schema.partner_key_indexes.push_back(*index);
    }
  }
  return schema;
}

}  // namespace fidelis
