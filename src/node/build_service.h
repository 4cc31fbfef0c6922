#pragma once

#include "node/node_context.h"

namespace fidelis {

/// Registers the methods that read whole chunks from other nodes: BuildChunkRequest for servers,
/// and VerifyStripeRequest for ingesters and above.
void add_build_methods(const NodeContext& context);

}  // namespace fidelis
