#include "ingest/part_merge.h"

#include <algorithm>
#include <map>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "base/compression.h"
#include "ingest/batch_manifest.h"
#include "ingest/batch_profile.h"
#include "model/manifest_encoding.h"

namespace fidelis {
namespace {

using Parts = std::span<const proto::PartDescription>;

/// Parts that two histories of the catalog accepted may use one index for different things.
Error make_allocation_error(size_t part_index) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "the indexes of part {} conflict with another part's; abort the batch and "
                    "ingest it again",
                    part_index + 1);
}

Status check_dictionaries(Parts parts, const BatchHeader& dictionary) {
  const std::vector<std::string> all_declarations = dictionary.list_declarations();
  for (size_t index = 0; index < parts.size(); ++index) {
    BatchHeader own;
    FIDELIS_TRY(own.merge_lines(parts[index].dictionary_text()));
    const std::vector<std::string> declarations = own.list_declarations();
    if (std::ranges::mismatch(declarations, all_declarations).in1 != declarations.end()) {
      return make_allocation_error(index);
    }
  }
  return {};
}

/// Declares the contigs that only records name, in the order of the parts and their records.
Status declare_record_contigs(Parts parts, const BatchHeader& dictionary, BatchHeader& header) {
  for (const proto::PartDescription& part : parts) {
    const std::map<uint32_t, proto::SiteGroup> groups(part.site_groups().begin(),
                                                      part.site_groups().end());
    for (const auto& [group_index, group] : groups) {
      for (const proto::SiteSpan& span : group.spans()) {
        const std::string& name = dictionary.get_contigs().at(span.contig_index()).name;
        if (header.is_declared(NameKind::kContig, name)) continue;
        FIDELIS_TRY(header.declare_name(NameKind::kContig, name, /*needs_string=*/false));
      }
    }
  }
  return {};
}

/// Describes `header` with the indexes of `dictionary`. A contig or a FORMAT key that only a failed
/// writer declared keeps its index, but has no name.
Status describe_declarations(const BatchHeader& header, BatchHeader dictionary,
                             const IngestOptions& options, proto::Manifest& manifest) {
  dictionary.adopt_declarations(header);
  describe_header(dictionary, options, manifest);
  manifest.set_header_text(header.format_text(dictionary));
  const DictionaryMap map = FIDELIS_TRY(dictionary.map_lines(header.format_dictionary()));
  for (const int32_t index : map.indexes[static_cast<size_t>(NameKind::kContig)]) {
    manifest.add_contig_order(index);
  }
  for (int index = 0; index < manifest.contigs_size(); ++index) {
    if (header.is_declared(NameKind::kContig, manifest.contigs(index).name())) continue;
    manifest.mutable_contigs(index)->Clear();
    manifest.add_contig_order(index);
  }
  for (proto::KeyDefinition& key : *manifest.mutable_format_keys()) {
    if (!header.is_declared(NameKind::kFormat, key.name())) key.clear_name();
  }
  auto& info_keys = *manifest.mutable_info_keys();
  const auto is_unused = [&](const proto::KeyDefinition& key) {
    return !header.is_declared(NameKind::kInfo, key.name());
  };
  info_keys.erase(std::remove_if(info_keys.begin(), info_keys.end(), is_unused), info_keys.end());
  return {};
}

Status check_disjoint_regions(Parts parts, const proto::Manifest& manifest) {
  struct PartSpan {
    const proto::SiteSpan* span;
    size_t part_number;
  };
  std::vector<PartSpan> spans;
  for (size_t index = 0; index < parts.size(); ++index) {
    for (const proto::SiteSpan& span : parts[index].file_spans())
      spans.push_back({&span, index + 1});
    if (!parts[index].file_spans().empty()) continue;
    // A part of an earlier version has only its site groups, which leave gaps within a file.
    for (const auto& [group_index, group] : parts[index].site_groups()) {
      for (const proto::SiteSpan& span : group.spans()) spans.push_back({&span, index + 1});
    }
  }
  std::ranges::sort(spans, {}, [](const PartSpan& entry) {
    return std::tuple(entry.span->contig_index(), entry.span->first_position(),
                      entry.span->last_position());
  });
  // The spans of one part share at most their end points, so neighbors reveal every overlap.
  const auto overlap = std::ranges::adjacent_find(spans, [](PartSpan left, PartSpan right) {
    return left.part_number != right.part_number &&
           left.span->contig_index() == right.span->contig_index() &&
           left.span->last_position() >= right.span->first_position();
  });
  if (overlap == spans.end()) return {};
  const auto format_span = [&](const PartSpan& entry) {
    return fmt::format("{}:{}-{} of part {}",
                       manifest.contigs(static_cast<int>(entry.span->contig_index())).name(),
                       entry.span->first_position() + 1, entry.span->last_position() + 1,
                       entry.part_number);
  };
  return make_error(
      ErrorCode::kFailedPrecondition,
      "the records in {} overlap {}; the parts of a batch must cover disjoint regions",
      format_span(overlap[0]), format_span(overlap[1]));
}

Status merge_phases(Parts parts, proto::Manifest& manifest) {
  manifest.set_has_phase_prefixes(
      std::ranges::any_of(parts, &proto::PartDescription::has_phase_prefixes));
  for (size_t index = 0; manifest.has_phase_prefixes() && index < parts.size(); ++index) {
    if (parts[index].phase_conflict_file_name().empty()) continue;
    return make_phase_conflict_error(parts[index].phase_conflict_file_name())
        .add_context(fmt::format("part {}", index + 1));
  }
  return {};
}

Status merge_geometry(Parts parts, proto::Manifest& manifest) {
  *manifest.mutable_sample_group_starts() = parts.front().sample_group_starts();
  for (size_t index = 0; index < parts.size(); ++index) {
    const proto::PartDescription& part = parts[index];
    if (!std::ranges::equal(part.sample_group_starts(), manifest.sample_group_starts())) {
      return make_allocation_error(index);
    }
    for (const auto& [group_index, group] : part.site_groups()) {
      while (std::cmp_less_equal(manifest.site_groups_size(), group_index)) {
        manifest.add_site_groups()->set_is_abandoned(true);
      }
      proto::SiteGroup& merged = *manifest.mutable_site_groups(static_cast<int>(group_index));
      if (!merged.is_abandoned()) return make_allocation_error(index);
      merged = group;
    }
    for (const uint32_t stripe_index : part.stripe_indexes()) {
      manifest.set_stripe_count(std::max(manifest.stripe_count(), stripe_index + 1));
    }
    manifest.set_input_size_bytes(manifest.input_size_bytes() + part.input_size_bytes());
  }
  return {};
}

}  // namespace

Result<std::string> read_part_header(const proto::PartDescription& part) {
  if (part.header_frame().empty()) return part.header_text();
  const Buffer text =
      FIDELIS_TRY(decompress_zstd(view_as_bytes(part.header_frame()), kMaxManifestBytes));
  return std::string(view_as_text(text));
}

Status merge_part_headers(Parts parts, proto::Manifest& manifest) {
  const proto::PartDescription& latest =
      *std::ranges::max_element(parts, {}, &proto::PartDescription::dictionary_version);
  BatchHeader dictionary;
  FIDELIS_TRY(dictionary.merge_lines(latest.dictionary_text()));
  FIDELIS_TRY(check_dictionaries(parts, dictionary));
  IngestOptions options;
  if (latest.limits_position_fields()) {
    options.position_fields.emplace(latest.position_fields().begin(),
                                    latest.position_fields().end());
  }

  BatchHeader header;
  std::vector<Digest> file_digests;
  for (const proto::PartDescription& part : parts) {
    manifest.add_part_digests(part.content_digest());
    const std::string header_text = FIDELIS_TRY(read_part_header(part));
    if (const auto merged = header.merge_lines(header_text); !merged) {
      return merged.get_error().add_context(fmt::format("part {}", manifest.part_digests_size()));
    }
    for (const std::string& digest : part.file_digests()) {
      file_digests.push_back(Digest::parse_bytes(digest));
    }
  }
  FIDELIS_TRY(declare_record_contigs(parts, dictionary, header));
  for (const proto::PartDescription& part : parts) {
    // A part of an earlier version has all declarations of the dictionary.
    FIDELIS_TRY(header.add_missing_lines(
        part.declaration_text().empty() ? part.dictionary_text() : part.declaration_text()));
  }
  FIDELIS_TRY(check_callable_contigs(manifest, header.get_contigs(), /*is_part=*/false));
  FIDELIS_TRY(describe_declarations(header, std::move(dictionary), options, manifest));
  manifest.set_content_digest(
      add_declaration_to_digest(
          compute_batch_digest({manifest.sample_names().begin(), manifest.sample_names().end()},
                               header, std::move(file_digests)),
          manifest)
          .serialize_bytes());
  return {};
}

Status merge_part_records(Parts parts, proto::Manifest& manifest) {
  FIDELIS_TRY(check_disjoint_regions(parts, manifest));
  FIDELIS_TRY(merge_phases(parts, manifest));
  FIDELIS_TRY(merge_geometry(parts, manifest));
  merge_part_profiles(parts, manifest);
  return {};
}

}  // namespace fidelis
