#pragma once

#include <map>
#include <optional>
#include <stop_token>
#include <string>

#include "matrix/matrix_plan.h"
#include "query/plan/scan_client.h"

namespace fidelis {

/// For a batch of an earlier Manifest.profile_version, derives from its records what its manifest
/// may lack or have wrong: whether it has reference blocks, and the selected samples' ploidies on
/// the autosomes that `request` reads. For a batch without Manifest.record_kinds, a contig with a
/// ploidy above kMaxDerivedPloidy has no known one. Errors: those of ScanClient::open_scan() and
/// Scan::run_scan().
Status correct_batch_profile(ScanClient& client, const ScanRequest& request, const ScanBatch& batch,
                             BatchRules& rules);

/// By contig. An entry is empty if every sample is diploid there.
using AutosomalZones = std::map<std::string, std::optional<proto::PloidyZone>>;

/// Reads all of the batch's GT on each whole autosome that `request` overlaps and `zones` lacks,
/// and adds its zone. After an error, `zones` has the finished contigs. Errors: as above.
Status measure_autosomal_ploidies(ScanClient& client, const ScanRequest& request,
                                  uint64_t attempt_id, const std::string& batch_name,
                                  const std::stop_token& stop_token, AutosomalZones& zones);

proto::MeasuredPloidies collect_measured_ploidies(const AutosomalZones& zones);

/// The manifests of such batches lack the starts of structural alleles that are spelled in bases.
/// Finds those in the regions of `request` and in `long_spans`. Errors: as above.
Status find_structural_starts(ScanClient& client, const ScanRequest& request,
                              const RegionSet& long_spans, const ScanSnapshot& snapshot,
                              MatrixPlan& plan);

}  // namespace fidelis
