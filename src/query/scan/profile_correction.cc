#include "query/scan/profile_correction.h"

#include <algorithm>

#include "matrix/ploidy_tracker.h"
#include "model/profile_version.h"
#include "query/scan/region_context.h"

namespace fidelis {
namespace {

/// Nearly every other record of a gVCF is a block.
constexpr uint64_t kProbedSiteCount = 4096;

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
    if (!ranges.empty() && FIDELIS_TRY(find_block(RegionSet(std::move(ranges)), kProbedSiteCount)))
      return true;
    // Only all of the records refute a stored flag.
    if (!manifest_.has_reference_blocks()) return false;
    return find_block(std::nullopt, UINT64_MAX);
  }

  /// Returns null if no zone needs it.
  Result<std::shared_ptr<proto::Manifest>> correct_ploidies() const {
    std::shared_ptr<proto::Manifest> corrected;
    for (int index = 0; index < manifest_.ploidy_zones_size(); ++index) {
      const std::string& contig = manifest_.ploidy_zones(index).contig();
      if (!PloidyZones(contig, 0).is_autosome()) continue;
      if (request_.regions && request_.regions->get_ranges(contig).empty()) continue;
      if (!corrected) corrected = std::make_shared<proto::Manifest>(manifest_);
      FIDELIS_TRY(correct_zone(*corrected->mutable_ploidy_zones(index)));
    }
    return corrected;
  }

 private:
  Result<std::unique_ptr<Scan>> open_scan(ScanRequest request) const {
    request.batch_names = {manifest_.batch_name()};
    request.freeze_name = request_.freeze_name;
    request.memory_limit_bytes = request_.memory_limit_bytes;
    return client_.open_scan(std::move(request));
  }

  Result<bool> find_block(std::optional<RegionSet> regions, uint64_t max_site_count) const {
    const std::unique_ptr<Scan> scan =
        FIDELIS_TRY(open_scan({.regions = std::move(regions),
                               .field_names = std::vector<std::string>(),
                               .site_columns = kSiteAlleles | kSiteStructuralInfo,
                               .loads_sample_names = false}));
    uint64_t site_count = 0;
    bool has_block = false;
    const Status status = scan->consume_blocks([&](const RowBlock& block) -> Status {
      for (uint32_t index = 0; index < block.row_count; ++index) {
        has_block = Record{*block.batches[0].sites, index, schema_}.is_reference_block();
        if (has_block || ++site_count == max_site_count) {
          return make_error(ErrorCode::kCancelled, "the probe is complete");
        }
      }
      return {};
    });
    if (!has_block && site_count < max_site_count) FIDELIS_TRY(status);
    return has_block;
  }

  /// Returns the samples that are not withdrawn, and not diploid in `zone`.
  Result<std::vector<std::string>> list_suspect_samples(const proto::PloidyZone& zone,
                                                        const RegionSet& regions) const {
    const std::unique_ptr<Scan> scan =
        FIDELIS_TRY(open_scan({.regions = regions,
                               .field_names = std::vector<std::string>(),
                               .site_columns = kSiteCore}));
    std::vector<std::string> names;
    for (const ScanBatch& batch : scan->get_snapshot().batches) {
      for (size_t index = 0; index < batch.sample_indexes.size(); ++index) {
        const uint32_t sample_index = batch.sample_indexes[index];
        if (sample_index < zone.ploidies().size() && zone.ploidies()[sample_index] != 2)
          names.emplace_back(batch.sample_names[index]);
      }
    }
    return names;
  }

  Status correct_zone(proto::PloidyZone& zone) const {
    std::string& ploidies = *zone.mutable_ploidies();
    ploidies.resize(batch_.get_stored_sample_count(), ploidies[0]);
    const RegionSet regions(RegionSet::RangesByContig{{zone.contig(), {PositionRange()}}});
    const std::vector<std::string> names = FIDELIS_TRY(list_suspect_samples(zone, regions));
    if (names.empty()) return {};
    std::vector<std::string> field_names;
    for (const FieldId field_id : schema_.fields.list_field_ids())
      field_names.push_back(manifest_.format_keys(field_id).name());
    const std::unique_ptr<Scan> scan = FIDELIS_TRY(open_scan({.regions = regions,
                                                              .sample_names = names,
                                                              .field_names = std::move(field_names),
                                                              .site_columns = kSiteCore}));
    const PloidyZones zones(zone.contig(), 0);
    PloidyTracker tracker(zones, zones.find_zone(0), names.size());
    ScratchArena arena;
    FIDELIS_TRY(scan->consume_blocks([&](const RowBlock& block) {
      const BatchRows& rows = block.batches[0];
      for (uint32_t site = 0; site < block.row_count; ++site)
        tracker.add_record(rows.sites->positions[site], rows.cells, site, schema_.fields, arena);
      return Status();
    }));
    for (const ScanBatch& batch : scan->get_snapshot().batches) {
      for (uint32_t index = 0; const uint32_t sample_index : batch.sample_indexes)
        ploidies.at(sample_index) = static_cast<char>(tracker.choose_ploidy(index++));
    }
    return {};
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
  for (size_t index = 0; index < snapshot.batches.size(); ++index) {
    const proto::Manifest& manifest = *snapshot.batches[index].manifest;
    if (manifest.profile_version() >= kProfileVersion) continue;
    site_request.batch_names.push_back(manifest.batch_name());
    rules_by_name[manifest.batch_name()] = &plan.batches[index];
  }
  if (rules_by_name.empty()) return {};
  if (request.regions) {
    site_request.regions = select_long_ranges(unite_regions(*request.regions, long_spans));
    if (site_request.regions->get_contigs().empty()) return {};
  }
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

Status correct_batch_profile(ScanClient& client, const ScanRequest& request, const ScanBatch& batch,
                             BatchRules& rules) {
  if (batch.manifest->profile_version() >= kProfileVersion) return {};
  const ProfileCorrector corrector(client, request, batch);
  // The gaps between a batch's reference blocks must not become reference.
  const bool lacks_flag =
      !has_batch_profile(*batch.manifest) && rules.may_have_reference_blocks && rules.assumption;
  if (lacks_flag || rules.has_reference_blocks)
    rules.has_reference_blocks = FIDELIS_TRY(corrector.has_reference_blocks());
  if (!rules.assumption || rules.has_reference_blocks) return {};
  if (auto manifest = FIDELIS_TRY(corrector.correct_ploidies())) {
    rules.assumption =
        std::make_shared<ReferenceAssumption>(std::move(manifest), batch.sample_indexes);
  }
  return {};
}

}  // namespace fidelis
