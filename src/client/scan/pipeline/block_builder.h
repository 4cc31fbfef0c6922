#pragma once

#include "base/result.h"
#include "client/scan/pipeline/row_queue.h"
#include "client/scan/row_block.h"
#include "client/scan/scan_snapshot.h"

namespace fidelis {

/// Decodes the segments of `slices`, together with any other worker that needs them, and merges
/// the rows. Errors: kCorruption, which names the batch and the region.
Result<RowBlock> build_row_block(const ScanSnapshot& snapshot, const BlockSlices& slices);

}  // namespace fidelis
