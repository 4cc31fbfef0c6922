#pragma once

#include "matrix/record_schema.h"
#include "query/plan/scan_client.h"

/// A batch may have a position-major copy of GT, and define an LGT without one. The position-major
/// layout then serves the regions in which no call comes from LGT.
namespace fidelis {

/// Removes LGT and its alleles from `fields` if the forced layout of `request` lacks one of them
/// but has GT. Returns whether it did.
bool omit_unavailable_local_fields(const ScanRequest& request, const proto::Manifest& manifest,
                                   CallFields& fields);

/// Reads the sites of one batch of `snapshot`, which is that of `request`. Returns whether a record
/// has LGT and no GT. Errors: those of Scan::run_scan().
Result<bool> has_local_calls(ScanClient& client, const ScanRequest& request,
                             const ScanSnapshot& snapshot, size_t batch_index);

}  // namespace fidelis
