#pragma once

#include "catalog/coordinator_context.h"

namespace fidelis {

/// Asks the nodes now whether they hold every primary of the attempt intact. The catalog keeps a
/// stripe's primaries on distinct machines, so success means k+3 distinct live machines.
/// Errors: kUnavailable, naming the first missing chunk.
Status confirm_primaries(const CoordinatorContext& context, const Batch& batch);

}  // namespace fidelis
