#include "query/scan/profile_correction.h"

#include <algorithm>

#include "matrix/ploidy_tracker.h"
#include "model/profile_version.h"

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

}  // namespace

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
