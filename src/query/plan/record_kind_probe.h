#pragma once

#include <set>
#include <stop_token>
#include <string>

#include "query/plan/scan_client.h"

namespace fidelis {

/// What the sites of a batch without Manifest.record_kinds show.
struct ProbedRecordKinds {
  bool has_monomorphic_records = false;
  /// The contigs with a record whose calls may have a ploidy above kMaxDerivedPloidy.
  std::set<std::string> high_ploidy_contigs;
  proto::ShiftRanges shift_ranges;
};

/// Reads the batch's sites on each whole contig that `request` overlaps, as run_batch_probe() does.
/// Errors: those of ScanClient::open_scan() and Scan::run_scan().
Result<ProbedRecordKinds> probe_record_kinds(ScanClient& client, const ScanRequest& request,
                                             uint64_t attempt_id, const std::string& batch_name,
                                             const std::stop_token& stop_token = {});

/// Returns those of the manifest, or else of probe_record_kinds(); null for a batch without
/// selected samples.
Result<std::shared_ptr<const proto::ShiftRanges>> fetch_shift_ranges(ScanClient& client,
                                                                     const ScanRequest& request,
                                                                     const ScanBatch& batch);

}  // namespace fidelis
