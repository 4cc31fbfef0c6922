#pragma once

#include <functional>

#include "query/output/arrays/array.h"
#include "query/output/arrays/row_index.h"
#include "query/output/view/view.h"

/// Views as arrays with a row per variant. The errors are those of Scan::run_scan() and
/// write_block_arrays().
namespace fidelis {

/// Runs the scan and returns all rows. The decoded blocks are held until the largest shapes are
/// known, and `pool` then converts them. The arrays are at least as wide as `minimum`.
Result<ArraySet> read_arrays(const View& view, ThreadPool& pool, const NamedExtents& minimum = {});

/// Runs the scan in bounded memory, and calls `consume` in order for each block that has a row.
/// Each block has the integer widths and vector lengths that its own rows need.
Status scan_arrays(const View& view, const std::function<Status(ArraySet)>& consume);

}  // namespace fidelis
