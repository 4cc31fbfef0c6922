#include "ingest/batch_manifest.h"

#include <algorithm>

#include "base/text.h"
#include "model/format_version.h"

namespace fidelis {
namespace {

using KeyDefinitions = google::protobuf::RepeatedPtrField<proto::KeyDefinition>;

proto::KeyDefinition& add_key(const HeaderKey& key, KeyDefinitions& definitions) {
  proto::KeyDefinition& definition = *definitions.Add();
  definition.set_name(key.name);
  definition.set_type(key.type);
  definition.set_number(key.number);
  return definition;
}

std::vector<HeaderKey> convert_keys(const KeyDefinitions& definitions) {
  std::vector<HeaderKey> keys;
  for (const proto::KeyDefinition& key : definitions) {
    keys.push_back({key.name(), key.type(), key.number()});
  }
  return keys;
}

}  // namespace

bool is_position_field(const std::string& name, const IngestOptions& options) {
  return !options.position_fields || std::ranges::count(*options.position_fields, name) > 0;
}

proto::Manifest describe_batch(const BatchReader& reader, const IngestOptions& options,
                               uint64_t attempt_id) {
  proto::Manifest manifest;
  manifest.set_format_version(kManifestFormat.version);
  manifest.set_batch_name(options.batch_name);
  manifest.set_attempt_id(attempt_id);
  for (const std::string& name : reader.get_sample_names()) manifest.add_sample_names(name);
  manifest.set_has_complete_spans(true);
  describe_header(reader.get_header(), options, manifest);
  for (const uint32_t index : reader.get_contig_order()) manifest.add_contig_order(index);
  return manifest;
}

void describe_header(const BatchHeader& header, const IngestOptions& options,
                     proto::Manifest& manifest) {
  manifest.clear_contigs();
  manifest.clear_contig_order();
  manifest.clear_info_keys();
  manifest.clear_format_keys();
  manifest.set_header_text(header.format_text());
  for (const HeaderContig& contig : header.get_contigs()) {
    proto::Contig& added = *manifest.add_contigs();
    added.set_name(contig.name);
    added.set_length(contig.length);
  }
  for (const HeaderKey& key : header.get_info_keys()) add_key(key, *manifest.mutable_info_keys());
  for (const HeaderKey& key : header.get_format_keys()) {
    add_key(key, *manifest.mutable_format_keys())
        .set_is_position_major(is_position_field(key.name, options));
  }
}

void adopt_store_keys(const proto::BeginIngestResponse& response, BatchHeader& header) {
  header.set_default_keys(NameKind::kFormat, convert_keys(response.format_keys()));
  header.set_default_keys(NameKind::kInfo, convert_keys(response.info_keys()));
}

std::vector<FieldSpec> list_fields(const std::vector<HeaderKey>& format_keys,
                                   const IngestOptions& options) {
  std::vector<FieldSpec> fields;
  fields.reserve(format_keys.size());
  for (const HeaderKey& key : format_keys) {
    fields.push_back({key.name, is_position_field(key.name, options)});
  }
  return fields;
}

Status check_position_fields(const std::vector<HeaderKey>& format_keys,
                             const IngestOptions& options) {
  if (!options.position_fields) return {};
  std::vector<std::string> names(format_keys.size());
  std::ranges::transform(format_keys, names.begin(), &HeaderKey::name);
  for (const std::string& name : *options.position_fields) {
    if (std::ranges::count(names, name) > 0) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "position field \"{}\" is not a FORMAT key of the input{}", name,
                      suggest_near_match(name, names));
  }
  return {};
}

}  // namespace fidelis
