#include "query/plan/record_kind_probe.h"

#include "executor/snapshot_token.h"
#include "matrix/derivation.h"
#include "matrix/record.h"
#include "matrix/shift_ranges.h"
#include "query/plan/batch_probe.h"

namespace fidelis {
namespace {

bool may_have_high_ploidy(const RecordFormat& format, const CallFields& fields) {
  const auto get_width = [&](std::optional<FieldId> field_id) {
    return field_id ? find_field_shape(format, *field_id).value_count : 0;
  };
  // LGT is text, with a separator after each allele but the last.
  return get_width(fields.genotype) > kMaxDerivedPloidy ||
         get_width(fields.local_genotype) > 2 * kMaxDerivedPloidy;
}

RegionSet select_whole_contigs(const RegionSet& regions) {
  RegionSet::RangesByContig ranges;
  for (const auto& [contig, contig_ranges] : regions.get_contigs()) ranges[contig].emplace_back();
  return RegionSet(std::move(ranges));
}

Status add_record_kinds(Scan& scan, ProbedRecordKinds& kinds) {
  const ScanSnapshot& snapshot = scan.get_snapshot();
  // The snapshot lacks the batch if all of its samples are withdrawn.
  if (snapshot.batches.empty()) return {};
  const RecordSchema schema = make_record_schema(*snapshot.batches[0].manifest);
  ShiftRangeTracker shifts;
  FIDELIS_TRY(scan.consume_blocks([&](const RowBlock& block) {
    const SiteBlock& sites = *block.batches[0].sites;
    const std::string& contig = snapshot.contigs[block.contig_index].name();
    for (uint32_t index = 0; index < block.row_count; ++index) {
      kinds.has_monomorphic_records |= !has_specified_allele(sites, index);
      if (may_have_high_ploidy(sites.get_format(index), schema.fields))
        kinds.high_ploidy_contigs.insert(contig);
      shifts.add_record(contig, {sites, index, schema});
    }
    return Status();
  }));
  kinds.shift_ranges = shifts.make_ranges();
  return {};
}

}  // namespace

Result<ProbedRecordKinds> probe_record_kinds(ScanClient& client, const ScanRequest& request,
                                             uint64_t attempt_id, const std::string& batch_name,
                                             const std::stop_token& stop_token) {
  ScanRequest site_request{.batch_names = {batch_name},
                           .freeze_name = request.freeze_name,
                           .snapshot_token = make_batch_token(attempt_id, batch_name),
                           .field_names = std::vector<std::string>(),
                           .site_columns = kSiteAlleles,
                           .loads_sample_names = false,
                           .memory_limit_bytes = request.memory_limit_bytes,
                           .traffic_class = request.traffic_class};
  BatchProbe probe;
  if (request.regions) probe.regions = select_whole_contigs(*request.regions);
  probe.open_scan = [&](const std::optional<RegionSet>& regions) {
    site_request.regions = regions;
    return client.open_scan(site_request);
  };
  ProbedRecordKinds kinds;
  probe.consume_scan = [&](Scan& scan, const std::set<std::string>&) {
    scan.set_stop_token(stop_token);
    return add_record_kinds(scan, kinds);
  };
  FIDELIS_TRY(run_batch_probe(probe, request));
  return kinds;
}

Result<std::shared_ptr<const proto::ShiftRanges>> fetch_shift_ranges(ScanClient& client,
                                                                     const ScanRequest& request,
                                                                     const ScanBatch& batch) {
  using RangesPointer = std::shared_ptr<const proto::ShiftRanges>;
  const proto::Manifest& manifest = *batch.manifest;
  if (batch.sample_indexes.empty()) return RangesPointer();
  if (manifest.record_kinds().has_shift_ranges())
    return RangesPointer(batch.manifest, &manifest.record_kinds().shift_ranges());
  ProbedRecordKinds kinds = FIDELIS_TRY(
      probe_record_kinds(client, request, manifest.attempt_id(), manifest.batch_name()));
  return std::make_shared<const proto::ShiftRanges>(std::move(kinds.shift_ranges));
}

}  // namespace fidelis
