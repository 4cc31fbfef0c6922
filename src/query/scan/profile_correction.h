#pragma once

#include "matrix/matrix_plan.h"
#include "query/scan/scan_client.h"

namespace fidelis {

/// For a batch of an earlier Manifest.profile_version, derives from its records what its manifest
/// may lack or have wrong: whether it has reference blocks, and the selected samples' ploidies on
/// the autosomes that `request` reads. Errors: those of ScanClient::open_scan() and
/// Scan::run_scan().
Status correct_batch_profile(ScanClient& client, const ScanRequest& request, const ScanBatch& batch,
                             BatchRules& rules);

/// The manifests of such batches lack the starts of structural alleles that are spelled in bases.
/// Finds those in the regions of `request` and in `long_spans`. Errors: as above.
Status find_structural_starts(ScanClient& client, const ScanRequest& request,
                              const RegionSet& long_spans, const ScanSnapshot& snapshot,
                              MatrixPlan& plan);

}  // namespace fidelis
