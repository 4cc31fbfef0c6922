#pragma once

#include "node/node_context.h"

namespace fidelis {

/// Succeeds if this process can answer for the disk of `node_id`, where 0 stands for any node.
/// Errors: kInvalidArgument when the sender's address of `node_id` leads to another node; those of
/// ChunkStore::check_directory().
inline Status check_node_identity(const NodeContext& context, uint32_t node_id) {
  if (node_id == 0 || node_id == context.node_id) return context.store.check_directory();
  return make_error(ErrorCode::kInvalidArgument, "the address of node_id={} reaches node_id={}",
                    node_id, context.node_id);
}

}  // namespace fidelis
