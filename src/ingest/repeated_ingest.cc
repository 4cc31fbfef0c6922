#include "ingest/repeated_ingest.h"

#include <algorithm>
#include <unordered_map>

#include "ingest/batch_manifest.h"
#include "model/name_index.h"

namespace fidelis {
namespace {

Status compare_contigs(const BatchHeader& header, const proto::Manifest& stored,
                       bool has_other_parts) {
  std::unordered_map<std::string_view, uint64_t> stored_lengths;
  for (const proto::Contig& contig : stored.contigs())
    stored_lengths[contig.name()] = contig.length();
  for (const HeaderContig& contig : header.get_contigs()) {
    const uint64_t stored_length = stored_lengths[contig.name];
    if (contig.length == stored_length || (has_other_parts && contig.length == 0)) continue;
    return make_error(ErrorCode::kAlreadyExists,
                      "contig {} has length={}, but was stored with length={}", contig.name,
                      contig.length, stored_length);
  }
  return {};
}

Status compare_numbers(const BatchHeader& header, NameKind kind, const proto::Manifest& stored,
                       bool has_other_parts) {
  const bool is_info = kind == NameKind::kInfo;
  const auto stored_keys = index_by_name(is_info ? stored.info_keys() : stored.format_keys());
  const NameSet added_names = make_name_set(header.get_added_names());
  for (const HeaderKey& key : is_info ? header.get_info_keys() : header.get_format_keys()) {
    const auto found = stored_keys.find(key.name);
    if (found == stored_keys.end() || found->second->number() == key.number) continue;
    const proto::KeyDefinition* stored_key = found->second;
    if (has_other_parts && stored_key->number() == ".") continue;
    // An undeclared key has the store's Number, which later batches may have changed.
    const std::string name = (is_info ? "INFO/" : "FORMAT/") + key.name;
    if (added_names.contains(name)) continue;
    return make_error(ErrorCode::kAlreadyExists, "{} has Number={}, but was stored with Number={}",
                      name, key.number, stored_key->number());
  }
  return {};
}

}  // namespace

Status compare_declarations(const BatchReader& reader, const IngestOptions& options,
                            const proto::Manifest& stored) {
  const bool has_other_parts = options.part && options.part->count > 1;
  FIDELIS_TRY(compare_contigs(reader.get_header(), stored, has_other_parts));
  for (const NameKind kind : {NameKind::kInfo, NameKind::kFormat}) {
    FIDELIS_TRY(compare_numbers(reader.get_header(), kind, stored, has_other_parts));
  }
  for (const proto::KeyDefinition& key : stored.format_keys()) {
    if (key.name().empty() || key.is_position_major() == is_position_field(key.name(), options))
      continue;
    return make_error(ErrorCode::kAlreadyExists,
                      "--position-fields {} FORMAT/{} when it was stored",
                      key.is_position_major() ? "included" : "omitted", key.name());
  }
  if (has_other_parts || reader.has_phase_prefixes() == stored.has_phase_prefixes()) return {};
  return make_error(ErrorCode::kAlreadyExists, "it was stored {} phase prefixes",
                    stored.has_phase_prefixes() ? "with" : "without");
}

}  // namespace fidelis
