#pragma once

#include "node/node_context.h"

namespace fidelis {

/// Registers the methods by which coordinators list, scrub and delete chunks and keep records, and
/// GetNodeStatsRequest. Only a server may delete a chunk or write a record.
void add_inventory_methods(const NodeContext& context);

}  // namespace fidelis
