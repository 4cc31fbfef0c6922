#pragma once

#include <span>

#include "query/output/arrays/array.h"
#include "query/output/calls/call_scan.h"

namespace fidelis::python {

/// Returns the buffers of the columns of `fidelis calls` as byte arrays, in the order of Arrow's
/// columnar format. python/fidelis/arrow.py has the schema. Uses no Python object.
/// Errors: kFailedPrecondition for cells that contradict their field's declaration.
Result<ArraySet> make_arrow_buffers(std::span<const CallColumn> columns,
                                    std::span<const CallRun> runs);

}  // namespace fidelis::python
