#include "query/scan/profile_correction.h"

#include <algorithm>

#include "matrix/ploidy_tracker.h"
#include "model/locus_keys.h"
#include "model/profile_version.h"
#include "query/scan/region_context.h"

namespace fidelis {
namespace {

/// Nearly every other record of a gVCF is a block.
constexpr uint64_t kProbedSiteCount = 4096;

/// The records of a contig that confirm a stored ploidy of 2 have this many cells, within a range.
constexpr int64_t kPloidyProbeCellCount = 1 << 24;
constexpr int64_t kMinPloidyProbeSiteCount = 1 << 10;
constexpr int64_t kMaxPloidyProbeSiteCount = 1 << 17;

/// Returns the range of about the first `site_count` records of each autosome in `regions`.
RegionSet select_leading_ranges(const proto::Manifest& manifest,
                                const std::optional<RegionSet>& regions, int64_t site_count) {
  std::map<int, std::vector<const proto::SiteSpan*>> spans_by_contig;
  for (const proto::SiteGroup& group : manifest.site_groups()) {
    for (const proto::SiteSpan& span : group.spans())
      spans_by_contig[static_cast<int>(span.contig_index())].push_back(&span);
  }
  RegionSet::RangesByContig ranges;
  for (auto& [contig_index, spans] : spans_by_contig) {
    const std::string& contig = manifest.contigs().at(contig_index).name();
    if (!PloidyZones(contig, 0).is_autosome()) continue;
    if (regions && regions->get_ranges(contig).empty()) continue;
    std::ranges::sort(spans, {}, &proto::SiteSpan::first_position);
    PositionRange& range = ranges[contig].emplace_back();
    for (int64_t remaining_count = site_count; const proto::SiteSpan* span : spans) {
      if (remaining_count < span->site_count()) {
        const int64_t length = span->last_position() - span->first_position();
        range.end = span->first_position() + (length * remaining_count / span->site_count()) + 1;
        break;
      }
      remaining_count -= span->site_count();
    }
  }
  return RegionSet(std::move(ranges));
}

uint8_t get_stored_ploidy(const proto::PloidyZone& zone, uint32_t sample_index) {
  return zone.ploidies().at(zone.ploidies().size() == 1 ? 0 : sample_index);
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
    if (!ranges.empty() && FIDELIS_TRY(find_block(RegionSet(std::move(ranges)), kProbedSiteCount)))
      return true;
    // Only all of the records refute a stored flag.
    if (!manifest_.has_reference_blocks()) return false;
    return find_block(std::nullopt, UINT64_MAX);
  }

  /// Returns null if no selected sample needs a correction.
  Result<std::shared_ptr<proto::Manifest>> correct_ploidies() const {
    if (!schema_.fields.has_genotypes()) return std::shared_ptr<proto::Manifest>();
    std::map<std::string, const proto::PloidyZone*> stored_zones;
    for (const proto::PloidyZone& zone : manifest_.ploidy_zones())
      stored_zones[zone.contig()] = &zone;
    proto::PloidyZone diploid_zone;
    diploid_zone.set_start(-1);
    diploid_zone.set_ploidies(std::string(1, 2));
    const auto find_zone = [&](const std::string& contig) -> const proto::PloidyZone& {
      return *stored_zones.try_emplace(contig, &diploid_zone).first->second;
    };
    std::map<std::string, proto::PloidyZone> corrected_zones;
    const auto set_ploidy = [&](const std::string& contig, uint32_t sample_index, uint8_t ploidy) {
      if (ploidy == get_stored_ploidy(find_zone(contig), sample_index)) return;
      proto::PloidyZone& zone =
          corrected_zones.try_emplace(contig, find_zone(contig)).first->second;
      zone.set_contig(contig);
      zone.mutable_ploidies()->resize(batch_.get_stored_sample_count(), zone.ploidies()[0]);
      zone.mutable_ploidies()->at(sample_index) = static_cast<char>(ploidy);
    };

    const RegionSet leading_ranges =
        select_leading_ranges(manifest_, request_.regions,
                              std::clamp(kPloidyProbeCellCount / batch_.get_stored_sample_count(),
                                         kMinPloidyProbeSiteCount, kMaxPloidyProbeSiteCount));
    std::map<std::string, std::set<uint32_t>> suspects_by_contig;
    std::set<uint32_t> suspects;
    RegionSet::RangesByContig suspect_ranges;
    FIDELIS_TRY(measure_ploidies(
        leading_ranges, batch_.sample_indexes,
        [&](const std::string& contig, uint32_t sample_index, uint8_t ploidy, bool is_sparse) {
          if (leading_ranges.get_ranges(contig).back().end == PositionRange().end) {
            set_ploidy(contig, sample_index, ploidy);
          } else if (is_sparse || ploidy != 2 ||
                     get_stored_ploidy(find_zone(contig), sample_index) != 2) {
            suspects_by_contig[contig].insert(sample_index);
            suspects.insert(sample_index);
            suspect_ranges[contig].resize(1);
          }
        }));
    FIDELIS_TRY(measure_ploidies(
        RegionSet(std::move(suspect_ranges)), {suspects.begin(), suspects.end()},
        [&](const std::string& contig, uint32_t sample_index, uint8_t ploidy, bool /*is_sparse*/) {
          if (suspects_by_contig[contig].contains(sample_index))
            set_ploidy(contig, sample_index, ploidy);
        }));

    if (corrected_zones.empty()) return std::shared_ptr<proto::Manifest>();
    auto corrected = std::make_shared<proto::Manifest>(manifest_);
    for (proto::PloidyZone& zone : *corrected->mutable_ploidy_zones()) {
      if (auto entry = corrected_zones.extract(zone.contig())) zone = std::move(entry.mapped());
    }
    for (auto& [contig, zone] : corrected_zones) *corrected->add_ploidy_zones() = std::move(zone);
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
    std::vector<int32_t> locus_key_indexes;
    for (const std::string_view name : kLocusKeyNames) {
      if (const auto index = find_dictionary_index(manifest_, "INFO", name))
        locus_key_indexes.push_back(*index);
    }
    ScanRequest request{.regions = std::move(regions),
                        .field_names = std::vector<std::string>(),
                        .site_columns = kSiteAlleles | kSiteStructuralInfo,
                        .loads_sample_names = false};
    if (!locus_key_indexes.empty()) request.add_info_keys(kLocusKeyNames);
    const std::unique_ptr<Scan> scan = FIDELIS_TRY(open_scan(std::move(request)));
    uint64_t site_count = 0;
    bool has_block = false;
    const Status status = scan->consume_blocks([&](const RowBlock& block) -> Status {
      for (uint32_t index = 0; index < block.row_count; ++index) {
        has_block =
            Record{*block.batches[0].sites, index, schema_}.is_coverage_block(locus_key_indexes);
        if (has_block || ++site_count == max_site_count) {
          return make_error(ErrorCode::kCancelled, "the probe is complete");
        }
      }
      return {};
    });
    if (!has_block && site_count < max_site_count) FIDELIS_TRY(status);
    return has_block;
  }

  /// Returns the names of those of the ascending `sample_indexes` that are not withdrawn.
  Result<std::vector<std::string>> list_sample_names(
      const RegionSet& regions, const std::vector<uint32_t>& sample_indexes) const {
    const std::unique_ptr<Scan> scan =
        FIDELIS_TRY(open_scan({.regions = regions,
                               .field_names = std::vector<std::string>(),
                               .site_columns = kSiteCore}));
    std::vector<std::string> names;
    for (const ScanBatch& batch : scan->get_snapshot().batches) {
      for (size_t index = 0; index < batch.sample_indexes.size(); ++index) {
        if (std::ranges::binary_search(sample_indexes, batch.sample_indexes[index]))
          names.emplace_back(batch.sample_names[index]);
      }
    }
    return names;
  }

  /// `is_sparse` means that the sample has a call in fewer than half of the records.
  using PloidyVisitor = std::function<void(const std::string& contig, uint32_t sample_index,
                                           uint8_t ploidy, bool is_sparse)>;

  /// Visits the ploidy that each sample has in each contig of `regions`, which are autosomes.
  Status measure_ploidies(const RegionSet& regions, const std::vector<uint32_t>& sample_indexes,
                          const PloidyVisitor& visit_ploidy) const {
    if (regions.get_contigs().empty()) return {};
    ScanRequest request{.regions = regions,
                        .field_names = std::vector<std::string>(),
                        .site_columns = kSiteCore,
                        .loads_sample_names = false};
    if (!batch_.selects_remaining_samples() || sample_indexes != batch_.sample_indexes) {
      request.sample_names = FIDELIS_TRY(list_sample_names(regions, sample_indexes));
      if (request.sample_names.empty()) return {};
    }
    for (const FieldId field_id : schema_.fields.list_field_ids())
      request.field_names->push_back(manifest_.format_keys(field_id).name());
    const std::unique_ptr<Scan> scan = FIDELIS_TRY(open_scan(std::move(request)));
    const ScanSnapshot& snapshot = scan->get_snapshot();
    std::optional<PloidyTracker> tracker;
    std::string contig;
    const auto finish_contig = [&] {
      if (!tracker) return;
      for (uint32_t index = 0; const uint32_t sample_index : snapshot.batches[0].sample_indexes) {
        visit_ploidy(contig, sample_index, tracker->choose_ploidy(index),
                     tracker->has_sparse_calls(index));
        ++index;
      }
    };
    ScratchArena arena;
    FIDELIS_TRY(scan->consume_blocks([&](const RowBlock& block) {
      const BatchRows& rows = block.batches[0];
      if (contig != snapshot.contigs[block.contig_index].name()) {
        finish_contig();
        contig = snapshot.contigs[block.contig_index].name();
        const PloidyZones zones(contig, 0);
        tracker.emplace(zones, zones.find_zone(0), snapshot.batches[0].sample_indexes.size());
      }
      for (uint32_t site = 0; site < block.row_count; ++site)
        tracker->add_record(rows.sites->positions[site], rows.cells, site, schema_.fields, arena);
      return Status();
    }));
    finish_contig();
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
