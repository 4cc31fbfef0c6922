#pragma once

#include "catalog/coordinator_context.h"

namespace fidelis {

/// Errors: kFailedPrecondition when a committed stripe is unreadable because nodes have returned
/// with other disks. They may be running on bare mount points, where the mounts would hide a new
/// batch.
Status check_replaced_disks(const CoordinatorContext& context);

/// Asks the nodes now whether they hold every primary of the attempt intact. The catalog keeps a
/// stripe's primaries on distinct machines, so success means k+3 distinct live machines. With 7
/// racks it also means at most 3 of them in each rack, or for a wider stripe than the racks can
/// hold, a second layout with which it survives one of them.
/// Errors: kUnavailable, naming the first missing chunk, whose repair then needs no grace period;
/// those of check_replaced_disks(). If too few machines remain for that repair, also for the
/// maintenance leader, `is_commit_of_parts` gives kResourceExhausted: only that request can be
/// repeated later without writing the chunks again.
Status confirm_primaries(const CoordinatorContext& context, const Batch& batch,
                         bool is_commit_of_parts = false);

}  // namespace fidelis
