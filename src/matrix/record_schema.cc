#include "matrix/record_schema.h"

#include <algorithm>

#include "model/header_line.h"
#include "proto/manifest.pb.h"

namespace fidelis {

std::vector<FieldId> CallFields::list_field_ids() const {
  std::vector<FieldId> field_ids;
  for (const auto field_id : {genotype, local_genotype, local_alleles, local_alternates,
                              block_length, quality, depth, block_depth}) {
    if (field_id) field_ids.push_back(*field_id);
  }
  std::ranges::sort(field_ids);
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

RecordSchema make_record_schema(const proto::Manifest& manifest, const CallMask& mask) {
  RecordSchema schema{.fields = {.genotype = find_field_id(manifest, kGenotypeFieldName),
                                 .block_length = find_field_id(manifest, "LEN"),
                                 .mask = mask},
                      .span_keys = make_span_keys(manifest)};
  if (mask.min_quality) schema.fields.quality = find_field_id(manifest, "GQ");
  if (mask.min_depth) {
    schema.fields.depth = find_field_id(manifest, "DP");
    schema.fields.block_depth = find_field_id(manifest, kMinDepthFieldName);
  }
  schema.fields.local_genotype = find_field_id(manifest, "LGT");
  if (schema.fields.local_genotype) {
    schema.fields.local_alleles = find_field_id(manifest, "LA");
    schema.fields.local_alternates = find_field_id(manifest, "LAA");
  }
  const auto has_info_key = [&](std::string_view name) {
    return std::ranges::count(manifest.info_keys(), name, &proto::KeyDefinition::name) > 0;
  };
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
