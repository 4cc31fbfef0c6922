#pragma once

#include <vector>

#include "cluster/topology.h"
#include "proto/maintenance.pb.h"

namespace fidelis {

/// Returns the members with a live and writable node, for the record set and for any successor.
/// Before the first record set, every machine is a member.
std::vector<MachineSet> list_usable_members(const proto::ClusterStatus& status);

/// Returns the size of the smaller group of list_usable_members(), without `stopped_machines`.
size_t count_usable_members(const proto::ClusterStatus& status,
                            const MachineSet& stopped_machines = {});

/// Returns ClusterStatus.record_margin.
int compute_record_margin(const proto::ClusterStatus& status);

}  // namespace fidelis
