#pragma once

#include <atomic>
#include <memory>

#include "catalog/coordinator_context.h"

namespace fidelis {

/// Until the result is destroyed, a thread removes from etcd the bounds of spans that may depend on
/// a withdrawn sample's FORMAT/LEN, and measures new ones in the erased site chunks. It works only
/// while `is_leader` holds and maintenance is not paused. No recovery needs its results, so they
/// have no event.
[[nodiscard]] std::shared_ptr<void> start_block_end_erasure(const CoordinatorContext& context,
                                                            const std::atomic<bool>& is_leader);

}  // namespace fidelis
