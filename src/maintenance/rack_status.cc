#include "maintenance/rack_status.h"

#include <algorithm>
#include <map>

#include "cluster/fault_policy.h"
#include "etcd/etcd_config.h"
#include "maintenance/placement/stripe_capacity.h"
#include "maintenance/record_set_status.h"

namespace fidelis {
namespace {

/// Returns the rack losses that leave enough of the quorum's machines live.
int compute_quorum_margin(const proto::ClusterStatus& status, const Quorum& quorum) {
  // By label, or by the name of a machine without one.
  std::map<std::pair<std::string, std::string>, int> member_counts;
  int remaining_count = 0;
  for (const proto::MachineStatus& machine : status.machines()) {
    if (std::ranges::none_of(machine.nodes(), &proto::NodeStatus::is_live) ||
        !quorum.machines.contains(machine.name())) {
      continue;
    }
    ++member_counts[{machine.rack(), machine.rack().empty() ? machine.name() : ""}];
    ++remaining_count;
  }
  int margin = 0;
  for (; !member_counts.empty(); ++margin) {
    const auto largest =
        std::ranges::max_element(member_counts, {}, [](const auto& entry) { return entry.second; });
    remaining_count -= member_counts.extract(largest).mapped();
    if (remaining_count < quorum.required_count) break;
  }
  return margin;
}

}  // namespace

void describe_racks(std::span<const PlacementNode> nodes, proto::ClusterStatus& status) {
  if (std::ranges::all_of(nodes, &std::string::empty, &PlacementNode::rack)) return;
  std::map<std::string_view, std::string> labels;
  for (const PlacementNode& node : nodes) labels[node.machine] = node.rack;
  std::map<std::string, proto::RackStatus> racks;
  for (proto::MachineStatus& machine : *status.mutable_machines()) {
    machine.set_rack(labels[machine.name()]);
    proto::RackStatus& rack = racks[machine.rack()];
    *(machine.is_live() ? rack.add_live_machines() : rack.add_down_machines()) = machine.name();
    for (const proto::NodeStatus& node : machine.nodes()) {
      rack.set_stored_bytes(rack.stored_bytes() + node.stored_bytes());
    }
  }
  const std::set<std::string> oversized_racks = find_oversized_racks(nodes);
  for (auto& [name, rack] : racks) {
    rack.set_name(name);
    rack.set_prevents_balance(oversized_racks.contains(name));
  }
  for (const bool is_live : {false, true}) {
    for (const auto& [name, rack] : racks) {
      if (rack.down_machines().empty() == is_live) *status.add_racks() = rack;
    }
  }
  status.set_rack_count(StripeCapacity::measure_capacity(nodes).labelled_rack_count);
}

int count_required_voters(const proto::ClusterStatus& status) {
  return std::max(kQuorumCount, (status.voter_machines_size() / 2) + 1);
}

int compute_rack_margin(const proto::ClusterStatus& status, const MachineSet& unhealthy_voters) {
  if (status.racks().empty()) return status.stripe_rack_margin();
  MachineSet voters(status.voter_machines().begin(), status.voter_machines().end());
  for (const std::string& machine : unhealthy_voters) voters.erase(machine);
  int margin = compute_quorum_margin(status, {voters, count_required_voters(status)});
  margin = std::min(margin, compute_lease_margin(
                                status, std::bind_front(compute_quorum_margin, std::cref(status))));
  for (const MachineSet& members : list_usable_members(status)) {
    margin = std::min(margin, compute_quorum_margin(status, {members}));
  }
  return std::min(margin, status.stripe_rack_margin());
}

Status check_voter_racks(const proto::ClusterStatus& status) {
  if (status.rack_count() < kMinTolerantRackCount) return {};
  std::map<std::string_view, size_t> voter_counts;
  for (const proto::MachineStatus& machine : status.machines()) {
    if (!machine.rack().empty() &&
        std::ranges::count(status.voter_machines(), machine.name()) != 0 &&
        ++voter_counts[machine.rack()] > kToleratedLossCount) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "rack={} has over {} voters; start or add coordinators in other racks",
                        machine.rack(), kToleratedLossCount);
    }
  }
  return {};
}

}  // namespace fidelis
