#include "ingest/legacy_part_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/random.h"
#include "formats/vcf/typed_output.h"
#include "ingest/batch_manifest.h"
#include "ingest/part_merge.h"
#include "ingest/repeated_ingest.h"
#include "model/header_line.h"

namespace fidelis {
namespace {

uint64_t hash_text(std::string_view text) { return std::hash<std::string_view>()(text); }

}  // namespace

void NameChecksum::add_site(const SiteBlock& sites, uint32_t site_index) {
  const uint64_t position_hash = mix_bits(sites.positions[site_index] + 2);
  const auto add_name = [&](NameKind kind, int32_t index, uint64_t value) {
    sums_[{sites.contig_index, kind, index}] += mix_bits(position_hash + value);
  };
  add_name(NameKind::kContig, kNoKey, 0);
  const TypedValue filters = parse_typed_value(sites.filters.get_value(site_index));
  for (uint32_t rank = 0; filters.is_integer() && rank < filters.shape.value_count; ++rank)
    add_name(NameKind::kFilter, filters.get_integer(rank), rank);
  sites.info.visit_site(site_index, [&](ByteSpan pairs) {
    visit_info_pairs(pairs, [&](const InfoPair& pair) {
      add_name(NameKind::kInfo, pair.key_index, hash_text(view_as_text(pair.value.data)));
    });
  });
  for (uint32_t rank = 0; const RecordField& field : sites.get_format(site_index))
    add_name(NameKind::kFormat, field.field_id, rank++);
}

uint64_t NameChecksum::compute_checksum(const proto::Manifest& declarations) const {
  std::map<int32_t, std::string> key_names;
  for (const HeaderLine& line : parse_header_lines(declarations.header_text())) {
    if (line.get_kind() == "FILTER" || line.get_kind() == "INFO")
      key_names[line.dictionary_index] = line.find_attribute("ID");
  }
  uint64_t checksum = 0;
  for (const auto& [key, sum] : sums_) {
    const auto [contig_index, kind, index] = key;
    const std::string& contig = declarations.contigs().at(static_cast<int>(contig_index)).name();
    const std::string& name =
        kind == NameKind::kFormat ? declarations.format_keys().at(index).name() : key_names[index];
    checksum +=
        mix_bits(sum + hash_text(fmt::format("{} {} {}", contig, static_cast<int>(kind), name)));
  }
  return checksum;
}

Status LegacyPartCheck::load_finished_part(uint64_t attempt_id) {
  proto::GetPartsRequest request;
  request.set_batch_name(options_.batch_name);
  request.set_includes_reservation(true);
  request.add_part_indexes(options_.part->number - 1);
  const auto response =
      FIDELIS_TRY(client_.get_session().call_coordinator<proto::GetPartsResponse>(request));
  if (response.attempt_id() != attempt_id) {
    return make_error(ErrorCode::kFailedPrecondition, "batch \"{}\" was aborted",
                      options_.batch_name);
  }
  // The batch has been committed meanwhile.
  if (response.descriptions().empty()) return {};
  finished_part_ = response.descriptions(0);
  if (finished_part_->profile_version() > 0) return {};
  // The digests of the files are those of records with the batch's indexes and sample order.
  const auto extend_header =
      [this](BatchHeader& header, const BatchReader::NameAdder& add_names) -> Result<BatchHeader> {
    BatchHeader dictionary;
    FIDELIS_TRY(dictionary.merge_lines(finished_part_->dictionary_text()));
    FIDELIS_TRY(add_names(header, dictionary));
    FIDELIS_TRY(dictionary.add_missing_lines(header.format_dictionary()));
    dictionary.adopt_declarations(header);
    return dictionary;
  };
  const auto& names = response.reservation().sample_names();
  return reader_.join_batch({names.begin(), names.end()}, extend_header);
}

void LegacyPartCheck::add_records(const InputRecords& records) {
  if (finished_part_ || !has_bcf_input_) return;
  for (const auto& block : records.blocks) {
    for (uint32_t index = 0; index < block->sites.get_site_count(); ++index)
      input_names_.add_site(block->sites, index);
  }
}

Status LegacyPartCheck::compare_content() const {
  if (FIDELIS_TRY(finished_part_ ? matches_finished_part() : matches_committed_sites())) return {};
  return make_error(ErrorCode::kAlreadyExists,
                    "the header gives the records other contigs, keys or phases than are stored");
}

Result<bool> LegacyPartCheck::matches_finished_part() const {
  BatchHeader header;
  const std::string header_text = FIDELIS_TRY(read_part_header(*finished_part_));
  FIDELIS_TRY(header.merge_lines(header_text));
  // The stored declarations are those of this part alone.
  IngestOptions options = options_;
  options.part.reset();
  proto::Manifest declarations;
  describe_header(header, options, declarations);
  declarations.set_has_phase_prefixes(finished_part_->has_phase_prefixes());
  FIDELIS_TRY(compare_declarations(reader_, options, declarations));
  std::vector<std::string> digests;
  for (const Digest& digest : reader_.list_file_digests())
    digests.push_back(digest.serialize_bytes());
  return std::ranges::is_permutation(digests, finished_part_->file_digests());
}

Result<bool> LegacyPartCheck::matches_committed_sites() const {
  if (!has_bcf_input_) return true;
  proto::Manifest declarations;
  describe_header(reader_.get_header(), options_, declarations);
  RegionSet::RangesByContig ranges;
  for (const proto::SiteSpan& span : reader_.list_file_spans()) {
    ranges[declarations.contigs(static_cast<int>(span.contig_index())).name()].push_back(
        {span.first_position(), span.last_position() + 1});
  }
  if (ranges.empty()) return true;
  // In a RegionSet, a range from POS 1 also covers POS 0, which another part may have.
  for (auto& [contig, contig_ranges] : ranges) std::ranges::sort(contig_ranges);
  auto opened = client_.open_scan({.regions = RegionSet(ranges),
                                   .batch_names = {options_.batch_name},
                                   .field_names = std::vector<std::string>(),
                                   .site_columns = kSiteFilters | kSiteInfo,
                                   .loads_sample_names = false,
                                   .traffic_class = proto::TRAFFIC_CLASS_INGEST});
  const std::unique_ptr<Scan> scan = FIDELIS_TRY(std::move(opened));
  const ScanSnapshot& snapshot = scan->get_snapshot();
  if (snapshot.batches.empty() || snapshot.batches[0].withdrawn_sample_count > 0) {
    return make_error(
        ErrorCode::kAlreadyExists,
        "a withdrawal has changed the stored records, so BCF input cannot be compared");
  }
  const proto::Manifest& stored = *snapshot.batches[0].manifest;
  NameChecksum stored_names;
  FIDELIS_TRY(scan->consume_blocks([&](const RowBlock& block) {
    const SiteBlock& sites = *block.batches[0].sites;
    const auto& contig_ranges = ranges[snapshot.contigs[block.contig_index].name()];
    for (uint32_t index = 0; index < block.row_count; ++index) {
      // A record of another part may reach into the regions.
      const PositionRange start{sites.positions[index], sites.positions[index] + 1};
      if (!find_overlapping_ranges(contig_ranges, start).empty())
        stored_names.add_site(sites, index);
    }
    return Status();
  }));
  const bool has_same_phases = stored.has_phase_prefixes() ? reader_.find_phase_conflict().empty()
                                                           : !reader_.has_phase_prefixes();
  return has_same_phases &&
         stored_names.compute_checksum(stored) == input_names_.compute_checksum(declarations);
}

}  // namespace fidelis
