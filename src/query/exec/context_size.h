#pragma once

#include "base/result.h"
#include "executor/scan_resources.h"
#include "query/exec/plan_size.h"
#include "query/exec/scan_plan.h"

namespace fidelis {

/// Returns the peak memory of the context (matrix/row_block.h) of the blocks of `plan`. The
/// manifests show neither the density nor the width of the records, so it reads the site columns.
/// Errors: those of Scan::run_scan().
Result<MemoryTerm> measure_context(ScanResources& resources, const ScanPlan& plan);

}  // namespace fidelis
