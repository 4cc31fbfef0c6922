#pragma once

#include <functional>

#include "query/exec/pipeline/row_queue.h"

namespace fidelis {

/// Decodes the deferred pages of `slices`, which are of one batch and have no context, and calls
/// `visit_block` with consecutive blocks of about `block_size_bytes`. Each page is decoded just
/// before its block, so it stays in the worker's cache (journal/single-scan.md).
/// Errors: those of SelectedSites::decode_page and of `visit_block`.
Status split_block(BlockSlices slices, const RowSizeModel& model, uint64_t block_size_bytes,
                   const std::function<Status(BlockSlices)>& visit_block);

}  // namespace fidelis
