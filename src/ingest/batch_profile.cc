#include "ingest/batch_profile.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/log.h"
#include "matrix/local_alleles.h"
#include "matrix/sample_phases.h"
#include "model/contig_name.h"
#include "model/locus_keys.h"
#include "model/profile_version.h"

namespace fidelis {
namespace {

/// Per contig.
constexpr size_t kMaxStructuralStartCount = 4096;

void merge_structural_starts(std::span<const proto::PartDescription> parts,
                             proto::Manifest& manifest) {
  std::map<std::string, std::set<int64_t>> merged;
  for (const proto::PartDescription& part : parts) {
    for (const proto::StructuralStarts& starts : part.structural_starts()) {
      merged[starts.contig()].insert(starts.positions().begin(), starts.positions().end());
    }
  }
  for (const auto& [contig, positions] : merged) {
    proto::StructuralStarts& starts = *manifest.add_structural_starts();
    starts.set_contig(contig);
    if (positions.size() > kMaxStructuralStartCount) continue;
    starts.mutable_positions()->Assign(positions.begin(), positions.end());
  }
}

}  // namespace

Status check_callable_contigs(const proto::Manifest& declaration,
                              const std::vector<HeaderContig>& contigs, bool is_part) {
  const auto& ranges = declaration.callable_ranges();
  const auto is_known = [&](const proto::ContigRanges& callable) {
    return std::ranges::count(contigs, callable.contig(), &HeaderContig::name) > 0;
  };
  if (ranges.empty() || contigs.empty() || std::ranges::any_of(ranges, is_known)) return {};
  std::set<std::string> normal_forms;
  for (const HeaderContig& contig : contigs)
    normal_forms.insert(normalize_contig_name(contig.name));
  const auto is_respelled = [&](const proto::ContigRanges& callable) {
    return normal_forms.contains(normalize_contig_name(callable.contig()));
  };
  if (is_part && std::ranges::none_of(ranges, is_respelled)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the callable regions name no contig of the input: they have \"{}\", and the "
                    "input has \"{}\"",
                    ranges[0].contig(), contigs[0].name);
}

Status BatchProfile::add_records(const InputRecords& records) {
  contigs_.insert(contigs_.end(), records.new_contigs.begin(), records.new_contigs.end());
  for (const HeaderContig& contig : records.new_contigs)
    naming_.add_contig(contig.name, contig.length);
  proto::Manifest header;
  for (const HeaderKey& key : records.format_keys) header.add_format_keys()->set_name(key.name);
  schema_ = make_record_schema(header);
  for (const auto& block : records.blocks) FIDELIS_TRY(add_block(*block));
  if (!records.blocks.empty()) return {};
  close_tracker();
  return check_callable_contigs(declaration_, contigs_, is_part_);
}

void BatchProfile::close_tracker() {
  if (tracker_) ploidy_counts_[tracked_zone_] = tracker_->export_counts();
  tracker_.reset();
}

Status BatchProfile::add_block(const RecordBlock& block) {
  const uint32_t contig_index = block.sites.contig_index;
  const uint32_t sample_count = block.cells.sample_count;
  const PloidyZones zones(contigs_[contig_index].name, contigs_[contig_index].length, naming_);
  PloidyTracker* tracker = nullptr;
  schema_.span_keys = block.span_keys;
  sample_phases_.resize(sample_count);
  const bool has_undecided_phase =
      sample_phases_.find_first_not_of(static_cast<char>(SamplePhase::kUnphased)) !=
      std::string::npos;
  for (uint32_t site_index = 0; site_index < block.sites.get_site_count(); ++site_index) {
    const Record record{block.sites, site_index, schema_};
    if (!has_reference_blocks_ && record.is_coverage_block(block.locus_key_indexes))
      FIDELIS_TRY(add_reference_block(record));
    has_monomorphic_records_ = has_monomorphic_records_ || !record.has_specified_allele();
    add_structural_start(record);
    shifts_.add_record(contigs_[contig_index].name, record);
    if (has_undecided_phase) add_phases(block.cells, site_index);
    if (declaration_.unlisted_policy() == proto::UNLISTED_POLICY_REFERENCE) {
      FIDELIS_TRY(check_left_alignment(record));
    }
    if (tracker == nullptr || record.get_position() >= tracker->get_zone().end) {
      const PositionRange zone = zones.find_zone(record.get_position());
      // Runs need ascending positions, and the files may come in any order.
      const uint32_t file_index = zones.has_unknown_borders() ? block.file_index : 0;
      const ZoneKey key(contig_index, zone.start, file_index);
      if (key != tracked_zone_) close_tracker();
      if (!tracker_) tracker_.emplace(zones, zone, sample_count).add_counts(ploidy_counts_[key]);
      tracked_zone_ = key;
      tracker = &*tracker_;
    }
    tracker->add_record(record.get_position(), block.cells, site_index, schema_.fields, arena_);
  }
  return {};
}

void BatchProfile::add_phases(const CellBlock& cells, uint32_t site_index) {
  const Result<FieldCells> genotypes = read_genotypes(cells, site_index, schema_.fields, arena_);
  if (!genotypes || !genotypes->has_integers()) return;
  add_call_phases(genotypes->get_cells(cells.sample_count), sample_phases_);
}

void BatchProfile::add_structural_start(const Record& record) {
  const std::string_view alleles = view_as_text(record.sites.alleles.get_value(record.site_index));
  if (std::ssize(alleles) <= kMinStructuralLength &&
      alleles.find_first_of("<[].") == std::string_view::npos) {
    return;
  }
  record.normalize_alleles(alleles_);
  if (std::ranges::none_of(alleles_, &NormalizedAllele::is_structural)) return;
  std::set<int64_t>& starts = structural_starts_[contigs_[record.sites.contig_index].name];
  if (starts.size() <= kMaxStructuralStartCount) starts.insert(record.get_position());
}

Status BatchProfile::add_reference_block(const Record& record) {
  has_reference_blocks_ = true;
  if (declaration_.unlisted_policy() != proto::UNLISTED_POLICY_REFERENCE ||
      record.sites.allele_counts[record.site_index] > 1 || record.has_block_length()) {
    return {};
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "{}:{}: a record with ALT=. and END is a reference block, and samples are missing "
      "outside of their blocks, which contradicts --unlisted reference; for a gVCF give "
      "--unlisted missing or no --unlisted, and for a repeat or copy number locus remove "
      "END or add one of the INFO keys {}",
      contigs_[record.sites.contig_index].name, record.get_position() + 1,
      fmt::join(kLocusKeyNames, ", "));
}

Status BatchProfile::check_left_alignment(const Record& record) {
  record.normalize_alleles(alleles_);
  for (const NormalizedAllele& allele : alleles_) {
    if (allele.may_be_left_aligned()) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{}:{}: the indel {:.60}>{:.60} is not left-aligned, so --unlisted reference "
                      "would count its carriers as reference for another spelling of it; run "
                      "`bcftools norm -f REFERENCE` first, with -m- if the record is multiallelic",
                      contigs_[record.sites.contig_index].name, record.get_position() + 1,
                      allele.reference, allele.alternate);
  }
  return {};
}

Digest add_declaration_to_digest(const Digest& input_digest, const proto::Manifest& declaration) {
  if (declaration.unlisted_policy() == proto::UNLISTED_POLICY_UNDECLARED) return input_digest;
  Bytes bytes(input_digest.bytes.begin(), input_digest.bytes.end());
  bytes.push_back(declaration.unlisted_policy());
  for (const proto::ContigRanges& ranges : declaration.callable_ranges()) {
    append_bytes(bytes, view_as_bytes(ranges.contig()));
    bytes.push_back(0);
    for (const int64_t bound : ranges.bounds()) append_fixed(bytes, bound);
  }
  return compute_digest(bytes);
}

void BatchProfile::describe_part(proto::PartDescription& part) const {
  part.set_profile_version(kProfileVersion);
  part.set_has_reference_blocks(has_reference_blocks_);
  part.mutable_record_kinds()->set_has_monomorphic_records(has_monomorphic_records_);
  part.mutable_record_kinds()->set_has_carrier_marks(true);
  *part.mutable_record_kinds()->mutable_shift_ranges() = shifts_.make_ranges();
  part.set_sample_phases(compact_phases(sample_phases_));
  for (const auto& [contig, positions] : structural_starts_) {
    proto::StructuralStarts& starts = *part.add_structural_starts();
    starts.set_contig(contig);
    starts.mutable_positions()->Assign(positions.begin(), positions.end());
  }
  for (const auto& [key, zone_counts] : ploidy_counts_) {
    proto::PloidyCounts& counts = *part.add_ploidy_counts();
    counts = zone_counts;
    counts.set_contig_index(std::get<0>(key));
  }
}

void merge_part_profiles(std::span<const proto::PartDescription> parts, proto::Manifest& manifest) {
  std::map<std::pair<int, int64_t>, std::vector<const proto::PloidyCounts*>> counts_by_zone;
  merge_structural_starts(parts, manifest);
  manifest.set_profile_version(kProfileVersion);
  if (std::ranges::all_of(parts, &proto::PartDescription::has_record_kinds)) {
    for (const proto::PartDescription& part : parts)
      manifest.mutable_record_kinds()->MergeFrom(part.record_kinds());
    manifest.mutable_record_kinds()->set_has_carrier_marks(std::ranges::all_of(
        parts, &proto::RecordKinds::has_carrier_marks, &proto::PartDescription::record_kinds));
    normalize_shift_ranges(*manifest.mutable_record_kinds()->mutable_shift_ranges());
    if (!std::ranges::all_of(parts, &proto::RecordKinds::has_shift_ranges,
                             &proto::PartDescription::record_kinds))
      manifest.mutable_record_kinds()->clear_shift_ranges();
  }
  std::string phases = compact_phases({});
  for (const proto::PartDescription& part : parts) merge_phases(part.sample_phases(), phases);
  set_manifest_phases(std::move(phases), manifest);
  for (const proto::PartDescription& part : parts) {
    manifest.set_profile_version(std::min(manifest.profile_version(), part.profile_version()));
    if (part.has_reference_blocks()) manifest.set_has_reference_blocks(true);
    for (const proto::PloidyCounts& counts : part.ploidy_counts()) {
      // A part that lacks the length of chrX has cut each of its zones into several.
      const proto::Contig& contig = manifest.contigs().at(static_cast<int>(counts.contig_index()));
      const PositionRange zone = PloidyZones(contig.name(), contig.length(), manifest.contigs())
                                     .find_zone(counts.zone_start());
      counts_by_zone[{counts.contig_index(), zone.start}].push_back(&counts);
    }
  }
  if (manifest.has_reference_blocks() &&
      manifest.unlisted_policy() == proto::UNLISTED_POLICY_REFERENCE) {
    log_warning(
        "--unlisted reference has no effect, because the input has reference blocks (END or LEN, "
        "and no ALT allele); its samples are missing outside of them");
  }
  for (auto& [key, zone_counts] : counts_by_zone) {
    const proto::Contig& contig = manifest.contigs().at(key.first);
    const PloidyZones zones(contig.name(), contig.length(), manifest.contigs());
    PloidyTracker tracker(zones, zones.find_zone(key.second), manifest.sample_names_size());
    std::ranges::sort(zone_counts, {}, &proto::PloidyCounts::first_position);
    for (const proto::PloidyCounts* counts : zone_counts) tracker.add_counts(*counts);
    std::optional<proto::PloidyZone> zone = tracker.describe_zone();
    if (!zone) continue;
    zone->set_contig(contig.name());
    *manifest.add_ploidy_zones() = std::move(*zone);
  }
}

}  // namespace fidelis
