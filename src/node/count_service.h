#pragma once

#include "node/node_context.h"

namespace fidelis {

/// Registers CountTileRequest, for every role.
void add_count_methods(const NodeContext& context);

}  // namespace fidelis
