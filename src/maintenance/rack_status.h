#pragma once

#include <span>

#include "base/result.h"
#include "cluster/topology.h"
#include "maintenance/placement/placement_node.h"
#include "proto/maintenance.pb.h"

namespace fidelis {

/// Fills in `racks`, and the rack of each of `status.machines()`.
void describe_racks(std::span<const PlacementNode> nodes, proto::ClusterStatus& status);

/// Returns `stripe_rack_margin`, or the rack losses that leave a quorum of the voters and of the
/// record set on live machines if they are fewer. Without labels, it is `stripe_rack_margin`.
/// `unhealthy_voters` count as down, even if their nodes are live.
int compute_rack_margin(const proto::ClusterStatus& status,
                        const MachineSet& unhealthy_voters = {});

/// Errors: kFailedPrecondition if the voters' quorum depends on one of 7 or more racks.
Status check_voter_racks(const proto::ClusterStatus& status);

/// A majority of the voters, of which there are 8 while one is replaced.
int count_required_voters(const proto::ClusterStatus& status);

}  // namespace fidelis
