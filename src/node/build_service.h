#pragma once

#include "node/node_context.h"

namespace fidelis {

/// Registers the methods that read whole chunks from other nodes: BuildChunkRequest and
/// VerifyStripeRequest. Only servers may call them.
void add_build_methods(const NodeContext& context);

}  // namespace fidelis
