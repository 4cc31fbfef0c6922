#include "matrix/record_schema.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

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
  // Ingest writes ID first and IDX last.
  constexpr std::string_view kIndexPrefix = ",IDX=";
  const std::string_view text = manifest.header_text();
  const size_t start = text.find(fmt::format("\n##{}=<ID={},", kind, name));
  if (start == std::string_view::npos) return std::nullopt;
  const std::string_view line = text.substr(start, text.find('\n', start + 1) - start);
  const size_t offset = line.rfind(kIndexPrefix);
  if (offset == std::string_view::npos) return std::nullopt;
  int32_t index = 0;
  std::from_chars(line.begin() + offset + kIndexPrefix.size(), line.end(), index);
  return index;
}

RecordSchema make_record_schema(const proto::Manifest& manifest, const CallMask& mask) {
  RecordSchema schema{.fields = {.genotype = find_field_id(manifest, kGenotypeFieldName),
                                 .block_length = find_field_id(manifest, "LEN"),
                                 .mask = mask}};
  if (mask.min_quality) schema.fields.quality = find_field_id(manifest, "GQ");
  if (mask.min_depth) {
    schema.fields.depth = find_field_id(manifest, "DP");
    schema.fields.block_depth = find_field_id(manifest, kMinDepthFieldName);
  }
  if (!schema.fields.genotype) {
    schema.fields.local_genotype = find_field_id(manifest, "LGT");
    schema.fields.local_alleles = find_field_id(manifest, "LA");
    schema.fields.local_alternates = find_field_id(manifest, "LAA");
  }
  if (std::ranges::count(manifest.info_keys(), "CHR2", &proto::KeyDefinition::name) == 0) {
    return schema;
  }
  for (const std::string_view name : kPartnerKeyNames) {
    if (const auto index = find_dictionary_index(manifest, "INFO", name)) {
      schema.partner_key_indexes.push_back(*index);
    }
  }
  return schema;
}

}  // namespace fidelis
