#pragma once

#include "executor/session.h"
#include "node/node_context.h"

namespace fidelis {

/// Registers EraseStripeRequest, for servers. It recounts AC, AN and AF by a scan through
/// `session`, which must outlive the handlers.
/// Its memory is the rewritten chunks, the 3 parity chunks and one source.
void add_erasure_methods(const NodeContext& context, const std::shared_ptr<Session>& session);

}  // namespace fidelis
