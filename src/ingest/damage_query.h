#pragma once

#include <functional>

#include "executor/session.h"
#include "proto/damage.pb.h"

namespace fidelis {

/// Calls `visit_slot` for each slot that the cluster can neither read nor rebuild, and returns the
/// catalog's revision at the start. Needs the ingester role and a maintenance leader.
Result<uint64_t> visit_lost_slots(Session& session, bool includes_sample_names,
                                  const std::function<void(proto::LostSlot&)>& visit_slot);

/// Returns those slots, without sample names.
Result<std::vector<proto::LostSlot>> list_lost_slots(Session& session);

}  // namespace fidelis
