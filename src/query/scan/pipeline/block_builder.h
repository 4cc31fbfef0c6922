#pragma once

#include "base/thread_pool.h"
#include "executor/scan_snapshot.h"
#include "query/scan/pipeline/row_queue.h"
#include "query/scan/row_block.h"

namespace fidelis {

/// Decodes the segments of `slices`, together with any other worker that needs them, and merges
/// the rows. It uses up to `max_thread_count` threads of `thread_pool`, the calling one included,
/// so that a scan of few blocks, such as one variant of 500,000 samples, still uses every core.
/// Errors: kCorruption, which names the batch and the region.
Result<RowBlock> build_row_block(const ScanSnapshot& snapshot, const BlockSlices& slices,
                                 ThreadPool& thread_pool, size_t max_thread_count);

}  // namespace fidelis
