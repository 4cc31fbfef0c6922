#pragma once

#include "node/node_context.h"

namespace fidelis {

/// Adds the methods of proto/deletion.proto.
void add_deletion_methods(const NodeContext& context);

}  // namespace fidelis
