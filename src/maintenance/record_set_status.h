#pragma once

#include <functional>
#include <vector>

#include "cluster/fault_policy.h"
#include "proto/maintenance.pb.h"

namespace fidelis {

/// The machines that count for a quorum now, and how many of them it needs.
struct Quorum {
  MachineSet machines;
  int required_count = kToleratedLossCount + 1;

  int count_spare_machines() const { return static_cast<int>(machines.size()) - required_count; }
};

/// The epoch lease needs 4 members whose nodes all answer, or else all but 3 of the members.
/// Returns the larger result of `compute_margin` for those two.
int compute_lease_margin(const proto::ClusterStatus& status,
                         const std::function<int(const Quorum&)>& compute_margin);

/// Returns the members with a live and writable node, for the record set and for any successor.
/// Before the first record set, every machine is a member.
std::vector<MachineSet> list_usable_members(const proto::ClusterStatus& status);

/// Returns the size of the smaller group of list_usable_members(), without `stopped_machines`.
size_t count_usable_members(const proto::ClusterStatus& status,
                            const MachineSet& stopped_machines = {});

/// Returns ClusterStatus.record_margin.
int compute_record_margin(const proto::ClusterStatus& status);

}  // namespace fidelis
