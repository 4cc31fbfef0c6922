#pragma once

#include "node/node_context.h"

namespace fidelis {

/// Serves the methods of proto/sparse_build.proto. Parts are encoded on `part_pool`, which waits
/// for no other pool's task, so builds on different nodes cannot deadlock.
void add_sparse_build_methods(const NodeContext& context, ThreadPool& part_pool);

}  // namespace fidelis
