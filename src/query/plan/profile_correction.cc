#include "query/plan/profile_correction.h"

#include <algorithm>

#include "executor/snapshot_token.h"
#include "matrix/ploidy_tracker.h"
#include "model/locus_keys.h"
#include "model/profile_version.h"
#include "query/plan/batch_probe.h"
#include "query/plan/record_kind_probe.h"
#include "query/plan/region_context.h"

namespace fidelis {
namespace {

/// Nearly every other record of a gVCF is a block.
constexpr uint64_t kProbedSiteCount = 4096;

bool is_autosome(const proto::Manifest& manifest, const std::string& contig) {
  return PloidyZones(contig, 0, manifest.contigs()).is_autosome();
}

/// Returns the whole of each autosome in `regions` that has records and is not in `zones`.
RegionSet select_unmeasured_autosomes(const proto::Manifest& manifest,
                                      const std::optional<RegionSet>& regions,
                                      const AutosomalZones& zones) {
  std::set<uint32_t> contig_indexes;
  for (const proto::SiteGroup& group : manifest.site_groups()) {
    for (const proto::SiteSpan& span : group.spans()) contig_indexes.insert(span.contig_index());
  }
  RegionSet::RangesByContig ranges;
  for (const uint32_t contig_index : contig_indexes) {
    const std::string& contig = manifest.contigs().at(static_cast<int>(contig_index)).name();
    if (!is_autosome(manifest, contig) || zones.contains(contig)) continue;
    if (!regions || !regions->get_ranges(contig).empty()) ranges[contig].emplace_back();
  }
  return RegionSet(std::move(ranges));
}

/// Returns null if both `manifest` and `measured` have only diploid autosomes.
std::shared_ptr<proto::Manifest> replace_autosomal_zones(const proto::Manifest& manifest,
                                                         const proto::MeasuredPloidies& measured) {
  if (measured.zones().empty() &&
      std::ranges::none_of(manifest.ploidy_zones(),
                           std::bind_front(is_autosome, std::cref(manifest)),
                           &proto::PloidyZone::contig)) {
    return nullptr;
  }
  auto corrected = std::make_shared<proto::Manifest>(manifest);
  *corrected->mutable_ploidy_zones() = measured.zones();
  for (const proto::PloidyZone& zone : manifest.ploidy_zones()) {
    if (!is_autosome(manifest, zone.contig())) *corrected->add_ploidy_zones() = zone;
  }
  return corrected;
}

std::shared_ptr<proto::Manifest> make_ploidies_unknown(const proto::Manifest& manifest,
                                                       const std::set<std::string>& contigs) {
  auto corrected = std::make_shared<proto::Manifest>(manifest);
  corrected->clear_ploidy_zones();
  for (const proto::PloidyZone& zone : manifest.ploidy_zones()) {
    if (!contigs.contains(zone.contig())) *corrected->add_ploidy_zones() = zone;
  }
  for (const proto::Contig& contig : manifest.contigs()) {
    if (!contigs.contains(contig.name())) continue;
    const PloidyZones zones(contig.name(), contig.length(), manifest.contigs());
    for (PositionRange range = zones.find_zone(0);; range = zones.find_zone(range.end)) {
      proto::PloidyZone& zone = *corrected->add_ploidy_zones();
      zone.set_contig(contig.name());
      zone.set_start(range.start);
      zone.set_ploidies(std::string(1, kUnknownPloidy));
      if (range.end == PositionRange().end) break;
    }
  }
  return corrected;
}

class ProfileCorrector {
 public:
  ProfileCorrector(ScanClient& client, const ScanRequest& request, const ScanBatch& batch)
      : client_(client),
        request_(request),
        batch_(batch),
        manifest_(*batch.manifest),
        schema_(make_record_schema(manifest_)) {}

  Result<bool> has_reference_blocks() const {
    if (manifest_.site_groups().empty()) return false;
    RegionSet::RangesByContig ranges;
    for (const proto::SiteSpan& span : manifest_.site_groups(0).spans()) {
      ranges[manifest_.contigs(static_cast<int>(span.contig_index())).name()].push_back(
          {span.first_position(), span.last_position() + 1});
    }
    if (!ranges.empty()) {
      Result<bool> has_block = find_block(RegionSet(std::move(ranges)), kProbedSiteCount);
      if (has_block.has_code(ErrorCode::kCorruption))
        has_block = find_block(std::nullopt, kProbedSiteCount);
      if (!has_block || *has_block) return has_block;
    }
    // Only all of the records refute a stored flag.
    if (!manifest_.has_reference_blocks()) return false;
    return find_block(std::nullopt, UINT64_MAX);
  }

  /// Whether one of the first records is a block with <NON_REF> or <*>.
  Result<bool> has_symbolic_block() const {
    return find_block(std::nullopt, kProbedSiteCount, /*needs_block_allele=*/true);
  }

  Status measure_ploidies(const std::stop_token& stop_token, AutosomalZones& zones) const {
    const RegionSet regions = select_unmeasured_autosomes(manifest_, request_.regions, zones);
    if (!schema_.fields.has_genotypes() || regions.get_contigs().empty()) return {};
    ScanRequest request = FIDELIS_TRY(make_genotype_request(regions));
    const auto open_genotype_scan = [&](const std::optional<RegionSet>& scanned_regions) {
      request.regions = scanned_regions;
      return open_scan(request);
    };
    const auto consume_scan = [&](Scan& scan, const std::set<std::string>& incomplete_contigs) {
      scan.set_stop_token(stop_token);
      return track_ploidies(scan, incomplete_contigs, zones);
    };
    return run_batch_probe({regions, open_genotype_scan, consume_scan}, request_);
  }

 private:
  Status track_ploidies(Scan& scan, const std::set<std::string>& incomplete_contigs,
                        AutosomalZones& zones) const {
    const ScanSnapshot& snapshot = scan.get_snapshot();
    std::optional<PloidyTracker> tracker;
    std::string contig;
    const auto finish_contig = [&]() -> Status {
      if (!tracker) return {};
      if (incomplete_contigs.contains(contig)) {
        for (uint32_t index = 0; index < batch_.sample_indexes.size(); ++index) {
          if (tracker->count_calls(index) == 0)
            return make_error(ErrorCode::kCorruption, "only lost records may have a sample's call");
        }
      }
      zones[contig] = describe_zone(contig, *tracker);
      return {};
    };
    ScratchArena arena;
    FIDELIS_TRY(scan.consume_blocks([&](const RowBlock& block) -> Status {
      const BatchRows& rows = block.batches[0];
      if (contig != snapshot.contigs[block.contig_index].name()) {
        FIDELIS_TRY(finish_contig());
        contig = snapshot.contigs[block.contig_index].name();
        const PloidyZones borders(contig, 0, manifest_.contigs());
        tracker.emplace(borders, borders.find_zone(0), batch_.sample_indexes.size());
      }
      for (uint32_t site = 0; site < block.row_count; ++site)
        tracker->add_record(rows.sites->positions[site], rows.cells, site, schema_.fields, arena);
      return Status();
    }));
    return finish_contig();
  }

  Result<std::unique_ptr<Scan>> open_scan(ScanRequest request) const {
    request.batch_names = {manifest_.batch_name()};
    request.freeze_name = request_.freeze_name;
    request.memory_limit_bytes = request_.memory_limit_bytes;
    request.traffic_class = request_.traffic_class;
    if (!request.snapshot_token)
      request.snapshot_token = make_batch_token(manifest_.attempt_id(), manifest_.batch_name());
    return client_.open_scan(std::move(request));
  }

  Result<bool> find_block(std::optional<RegionSet> regions, uint64_t max_site_count,
                          bool needs_block_allele = false) const {
    std::vector<int32_t> locus_key_indexes;
    for (const std::string_view name : kLocusKeyNames) {
      if (const auto index = find_dictionary_index(manifest_, "INFO", name))
        locus_key_indexes.push_back(*index);
    }
    ScanRequest request{.field_names = std::vector<std::string>(),
                        .site_columns = kSiteAlleles | kSiteStructuralInfo,
                        .loads_sample_names = false};
    if (!locus_key_indexes.empty()) request.add_info_keys(kLocusKeyNames);
    const auto open_site_scan = [&](const std::optional<RegionSet>& scanned_regions) {
      request.regions = scanned_regions;
      return open_scan(request);
    };
    bool has_block = false;
    const auto consume_scan = [&](Scan& scan,
                                  const std::set<std::string>& incomplete_contigs) -> Status {
      uint64_t site_count = 0;
      const Status status = scan.consume_blocks([&](const RowBlock& block) -> Status {
        for (uint32_t index = 0; index < block.row_count; ++index) {
          const SiteBlock& sites = *block.batches[0].sites;
          has_block = Record{sites, index, schema_}.is_coverage_block(locus_key_indexes) &&
                      (!needs_block_allele || sites.allele_counts[index] > 1);
          if (has_block || ++site_count == max_site_count) {
            return make_error(ErrorCode::kCancelled, "the probe is complete");
          }
        }
        return {};
      });
      if (has_block || site_count == max_site_count) return {};
      FIDELIS_TRY(status);
      if (incomplete_contigs.empty()) return {};
      return make_error(ErrorCode::kCorruption, "only lost records may be blocks");
    };
    FIDELIS_TRY(run_batch_probe({std::move(regions), open_site_scan, consume_scan}, request_));
    return has_block;
  }

  /// Returns the names of the selected samples that are not withdrawn.
  Result<std::vector<std::string>> list_sample_names(const RegionSet& regions) const {
    const std::unique_ptr<Scan> scan =
        FIDELIS_TRY(open_scan({.regions = regions,
                               .field_names = std::vector<std::string>(),
                               .site_columns = kSiteCore}));
    std::vector<std::string> names;
    for (const ScanBatch& batch : scan->get_snapshot().batches) {
      for (size_t index = 0; index < batch.sample_indexes.size(); ++index) {
        if (std::ranges::binary_search(batch_.sample_indexes, batch.sample_indexes[index]))
          names.emplace_back(batch.sample_names[index]);
      }
    }
    return names;
  }

  /// The request has exactly the samples of `batch_`.
  Result<ScanRequest> make_genotype_request(const RegionSet& regions) const {
    ScanRequest request{.field_names = std::vector<std::string>(),
                        .site_columns = kSiteCore,
                        .loads_sample_names = false};
    if (!batch_.selects_remaining_samples())
      request.sample_names = FIDELIS_TRY(list_sample_names(regions));
    for (const FieldId field_id : schema_.fields.list_field_ids())
      request.field_names->push_back(manifest_.format_keys(field_id).name());
    request.snapshot_token = make_sample_token(batch_, /*needs_all_samples=*/true);
    return request;
  }

  /// `tracker` has the selected samples. The others get the ploidy of the first one.
  std::optional<proto::PloidyZone> describe_zone(const std::string& contig,
                                                 const PloidyTracker& tracker) const {
    const uint8_t default_ploidy =
        PloidyZones(contig, 0, manifest_.contigs()).get_default_ploidy(tracker.get_zone());
    proto::PloidyZone zone;
    zone.set_contig(contig);
    zone.set_start(tracker.get_zone().start);
    std::string& ploidies = *zone.mutable_ploidies();
    ploidies.assign(batch_.get_stored_sample_count(), static_cast<char>(tracker.choose_ploidy(0)));
    for (uint32_t index = 0; const uint32_t sample_index : batch_.sample_indexes)
      ploidies.at(sample_index) = static_cast<char>(tracker.choose_ploidy(index++));
    return compact_zone(std::move(zone), default_ploidy);
  }

  ScanClient& client_;
  const ScanRequest& request_;
  const ScanBatch& batch_;
  const proto::Manifest& manifest_;
  /// Without the query's masks.
  const RecordSchema schema_;
};

/// Returns the ranges of `regions` that may hold an allele that is longer than its context.
RegionSet select_long_ranges(const RegionSet& regions) {
  RegionSet::RangesByContig selected;
  for (const auto& [contig, ranges] : regions.get_contigs()) {
    for (const PositionRange range : ranges) {
      if (get_context_end(range.start, range.end) < range.end) selected[contig].push_back(range);
    }
  }
  return RegionSet(std::move(selected));
}

void add_structural_starts(const SiteBlock& sites, const std::string& contig, BatchRules& rules) {
  std::vector<NormalizedAllele> alleles;
  for (uint32_t index = 0; index < sites.get_site_count(); ++index) {
    if (std::ssize(sites.alleles.get_value(index)) <= kMinStructuralLength) continue;
    Record{sites, index, rules.schema}.normalize_alleles(alleles);
    if (std::ranges::any_of(alleles, &NormalizedAllele::is_structural))
      rules.scanned_structural_starts[contig].insert(sites.positions[index]);
  }
}

}  // namespace

Status find_structural_starts(ScanClient& client, const ScanRequest& request,
                              const RegionSet& long_spans, const ScanSnapshot& snapshot,
                              MatrixPlan& plan) {
  ScanRequest site_request{.freeze_name = request.freeze_name,
                           .field_names = std::vector<std::string>(),
                           .site_columns = kSiteAlleles | kSiteStructuralInfo,
                           .loads_sample_names = false,
                           .memory_limit_bytes = request.memory_limit_bytes};
  std::map<std::string, BatchRules*> rules_by_name;
  proto::CheckSnapshotRequest dependencies;
  for (size_t index = 0; index < snapshot.batches.size(); ++index) {
    const proto::Manifest& manifest = *snapshot.batches[index].manifest;
    if (manifest.profile_version() >= kExactProfileVersion) continue;
    site_request.batch_names.push_back(manifest.batch_name());
    add_batch_dependency(manifest.attempt_id(), manifest.batch_name(), dependencies);
    rules_by_name[manifest.batch_name()] = &plan.batches[index];
  }
  if (rules_by_name.empty()) return {};
  if (request.regions) {
    site_request.regions = select_long_ranges(unite_regions(*request.regions, long_spans));
    if (site_request.regions->get_contigs().empty()) return {};
  }
  site_request.snapshot_token = std::make_shared<SnapshotToken>(std::move(dependencies));
  const std::unique_ptr<Scan> scan = FIDELIS_TRY(client.open_scan(std::move(site_request)));
  const ScanSnapshot& scanned = scan->get_snapshot();
  return scan->consume_blocks([&](const RowBlock& block) {
    for (size_t index = 0; index < scanned.batches.size(); ++index) {
      add_structural_starts(*block.batches[index].sites, scanned.contigs[block.contig_index].name(),
                            *rules_by_name.at(scanned.batches[index].manifest->batch_name()));
    }
    return Status();
  });
}

Status measure_autosomal_ploidies(ScanClient& client, const ScanRequest& request,
                                  uint64_t attempt_id, const std::string& batch_name,
                                  const std::stop_token& stop_token, AutosomalZones& zones) {
  Status status;
  std::optional<uint32_t> withdrawn_sample_count;
  while (true) {
    const ScanSnapshot snapshot = FIDELIS_TRY(
        client.fetch_snapshot({.batch_names = {batch_name},
                               .freeze_name = request.freeze_name,
                               .snapshot_token = make_batch_token(attempt_id, batch_name),
                               .field_names = std::vector<std::string>(),
                               .site_columns = kSiteCore,
                               .loads_sample_names = false}));
    // The snapshot lacks the batch if all of its samples are withdrawn.
    if (snapshot.batches.empty()) return {};
    const ScanBatch& batch = snapshot.batches[0];
    // Each retry needs a new withdrawal, which bounds their number.
    if (withdrawn_sample_count >= batch.withdrawn_sample_count) return status;
    withdrawn_sample_count = batch.withdrawn_sample_count;
    status = ProfileCorrector(client, request, batch).measure_ploidies(stop_token, zones);
    if (!status.has_code(ErrorCode::kConflict)) return status;
  }
}

proto::MeasuredPloidies collect_measured_ploidies(const AutosomalZones& zones) {
  proto::MeasuredPloidies measured;
  for (const auto& [contig, zone] : zones) {
    if (zone) *measured.add_zones() = *zone;
  }
  return measured;
}

namespace {

/// An earlier ingest ignored each record with a ploidy above kMaxDerivedPloidy, for all samples.
Status discard_untracked_ploidies(ScanClient& client, const ScanRequest& request,
                                  const ScanBatch& batch, BatchRules& rules) {
  const proto::Manifest& stored = *batch.manifest;
  if (!rules.assumption || rules.has_reference_blocks ||
      (stored.has_record_kinds() && !stored.record_kinds().has_untracked_ploidies()))
    return {};
  const std::set<std::string> contigs =
      FIDELIS_TRY(probe_record_kinds(client, request, stored.attempt_id(), stored.batch_name()))
          .high_ploidy_contigs;
  if (contigs.empty()) return {};
  rules.assumption = std::make_shared<ReferenceAssumption>(
      make_ploidies_unknown(rules.assumption->get_manifest(), contigs), batch.sample_indexes);
  return {};
}

Status correct_blocks_and_ploidies(ScanClient& client, const ScanRequest& request,
                                   const ScanBatch& batch, BatchRules& rules) {
  const bool has_exact_profile = batch.manifest->profile_version() >= kExactProfileVersion;
  if (has_exact_profile && !(rules.assumption && rules.has_reference_blocks)) return {};
  const ProfileCorrector corrector(client, request, batch);
  // The flag decides what a batch's variant records and the gaps between its blocks cover.
  const bool lacks_flag = !has_batch_profile(*batch.manifest) && rules.may_have_reference_blocks;
  if (!has_exact_profile && (lacks_flag || rules.has_reference_blocks))
    rules.has_reference_blocks = FIDELIS_TRY(corrector.has_reference_blocks());
  rules.is_block_flag_known = true;
  if (!rules.assumption) return {};
  if (rules.has_reference_blocks) {
    const bool is_gvcf = rules.schema.fields.block_length || rules.declares_block_allele() ||
                         FIDELIS_TRY(corrector.has_symbolic_block());
    rules.has_ambiguous_blocks = !is_gvcf;
    return {};
  }
  std::shared_ptr<proto::Manifest> manifest;
  if (batch.manifest->has_measured_ploidies()) {
    manifest = replace_autosomal_zones(*batch.manifest, batch.manifest->measured_ploidies());
  } else {
    AutosomalZones zones;
    FIDELIS_TRY(corrector.measure_ploidies({}, zones));
    // An absent cell also depends on whether any unselected sample has a known ploidy.
    const auto is_unknown = [](const AutosomalZones::value_type& entry) {
      return entry.second && entry.second->ploidies() == std::string(1, kUnknownPloidy);
    };
    if (!batch.selects_remaining_samples() && std::erase_if(zones, is_unknown) > 0) {
      FIDELIS_TRY(measure_autosomal_ploidies(client, request, batch.manifest->attempt_id(),
                                             batch.manifest->batch_name(), {}, zones));
    }
    manifest = replace_autosomal_zones(*batch.manifest, collect_measured_ploidies(zones));
  }
  if (manifest) {
    rules.assumption =
        std::make_shared<ReferenceAssumption>(std::move(manifest), batch.sample_indexes);
  }
  return {};
}

}  // namespace

Status correct_batch_profile(ScanClient& client, const ScanRequest& request, const ScanBatch& batch,
                             BatchRules& rules) {
  FIDELIS_TRY(correct_blocks_and_ploidies(client, request, batch, rules));
  return discard_untracked_ploidies(client, request, batch, rules);
}

}  // namespace fidelis
