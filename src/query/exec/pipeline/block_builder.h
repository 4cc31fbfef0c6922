#pragma once

#include "base/thread_pool.h"
#include "executor/scan_snapshot.h"
#include "matrix/record_schema.h"
#include "matrix/row_block.h"
#include "query/exec/pipeline/batch_plan.h"
#include "query/exec/pipeline/row_queue.h"

namespace fidelis {

/// Decodes the slabs of `slices`, together with any other worker that needs them, and merges
/// the rows. It uses up to `max_thread_count` threads of `thread_pool`, the calling one included,
/// so that a scan of few blocks, such as one variant of 500,000 samples, still uses every core.
/// The block has no row if BlockSlices::kept_sites and `omits_private_rows` omit every site.
/// Errors: kCorruption, which names the batch and the region.
Result<RowBlock> build_row_block(std::span<const BatchPlan> plans,
                                 std::span<const RecordSchema> schemas, BlockSlices slices,
                                 bool omits_private_rows, ThreadPool& thread_pool,
                                 size_t max_thread_count);

}  // namespace fidelis
