#include "catalog/epoch_lease.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "base/random.h"
#include "catalog/record_replicas.h"
#include "catalog/reply_collector.h"
#include "proto/node.pb.h"

namespace fidelis {
namespace {

constexpr Duration kRenewalInterval = 1s;
/// An answer counts however late it is, because it was requested after the read began.
constexpr Duration kProbeTimeout = 20s;
/// For a node that has not been slow.
constexpr Duration kInactivityTimeout = 2s;
/// Any 4 members include a fenced one, unless the recovery was forced with more unresponsive
/// machines. So more are asked, and awaited for this long.
constexpr Duration kExtraReplyTimeout = 300ms;
constexpr size_t kLiveMachineCount = 8;
/// A fenced node sends its heartbeats to the new voters, and so looks dead to the former ones.
constexpr size_t kUnresponsiveMachineCount = 4;

/// Returns every node of the record set and of some other machines, which may know a later set.
/// The choice is stable, which keeps the connections few.
std::vector<proto::NodeRecord> select_nodes(std::vector<NodeStatus> nodes, const RecordSet& set) {
  const MachineSet members = list_set_machines(set);
  std::ranges::sort(nodes, {}, [&](const NodeStatus& node) {
    return std::pair(!members.contains(node.record.machine()), mix_bits(node.record.node_id()));
  });
  MachineSet machines;
  for (const bool is_live : {true, false}) {
    const size_t max_count =
        machines.size() + (is_live ? kLiveMachineCount : kUnresponsiveMachineCount);
    for (const NodeStatus& node : nodes) {
      if (node.is_live == is_live && machines.size() < std::max(max_count, kLiveMachineCount)) {
        machines.insert(node.record.machine());
      }
    }
  }
  machines.insert(members.begin(), members.end());
  std::vector<proto::NodeRecord> records;
  for (NodeStatus& node : nodes) {
    if (machines.contains(node.record.machine())) records.push_back(std::move(node.record));
  }
  return records;
}

using FenceReplies = ReplyCollector<proto::GetFenceResponse>;

FenceReplies request_fences(RpcClient& rpc_client, const std::vector<proto::NodeRecord>& nodes) {
  std::vector<std::string> addresses;
  addresses.reserve(nodes.size());
  for (const proto::NodeRecord& node : nodes) addresses.push_back(node.address());
  return {rpc_client, addresses, proto::GetFenceRequest(),
          CallOptions{.timeout = kProbeTimeout,
                      .inactivity_timeout = kInactivityTimeout,
                      .waits_for_slow_server = true}};
}

/// What some nodes have answered so far.
struct FenceAnswers {
  /// Replaces `set` by any later one in `replies`.
  FenceAnswers(const std::vector<proto::NodeRecord>& nodes, const FenceReplies& replies,
               RecordSet& set) {
    for (const proto::GetFenceResponse& fence : replies.get_responses()) {
      node_ids.insert(fence.node_id());
      highest_epoch_number = std::max(highest_epoch_number, fence.epoch_number());
      adopt_later_set(fence.record_set(), set);
    }
    for (const proto::NodeRecord& node : nodes) {
      if (node_ids.contains(node.node_id())) machines[node.machine()].insert(node.node_id());
    }
    // Only a sibling may have got a machine's fence.
    complete_machines = machines;
    for (const proto::NodeRecord& node : nodes) {
      if (!node_ids.contains(node.node_id())) complete_machines.erase(node.machine());
    }
  }

  std::set<uint32_t> node_ids;
  MachineList machines;
  /// Those whose nodes have all answered.
  MachineList complete_machines;
  uint32_t highest_epoch_number = 0;
};

/// Returns one node of each machine that has answered, if it counts for a write quorum of `set`.
std::vector<proto::NodeRecord> select_representatives(std::vector<proto::NodeRecord> nodes,
                                                      const FenceAnswers& answers,
                                                      const RecordSet& set) {
  MachineSet machines;
  std::erase_if(nodes, [&](const proto::NodeRecord& node) {
    return !answers.node_ids.contains(node.node_id()) ||
           count_witnesses(set, {{node.machine(), {node.node_id()}}}) == 0 ||
           !machines.insert(node.machine()).second;
  });
  return nodes;
}

/// Returns the live nodes, without those of `probed_nodes` that have not answered.
std::vector<proto::HeartbeatRequest> list_responsive_nodes(
    const NodeRegistry& registry, const std::vector<proto::NodeRecord>& probed_nodes,
    const FenceAnswers& answers) {
  std::vector<proto::HeartbeatRequest> nodes = registry.list_live_nodes();
  std::erase_if(nodes, [&](const proto::HeartbeatRequest& node) {
    return !answers.node_ids.contains(node.node_id()) &&
           std::ranges::count(probed_nodes, node.node_id(), &proto::NodeRecord::node_id) != 0;
  });
  return nodes;
}

}  // namespace

EpochLease::EpochLease(const NodeRegistry& registry, RpcClient& rpc_client,
                       CoordinatorProbe probe_coordinators)
    : registry_(registry),
      rpc_client_(rpc_client),
      probe_coordinators_(std::move(probe_coordinators)),
      renewal_task_(kRenewalInterval, [this] { std::ignore = renewal_.get_result(); }) {}

Status EpochLease::check_lease(uint32_t epoch_number) {
  const TimePoint call_time = Clock::now();
  // The clock may have stood still since the latest probe, as during a suspend.
  if (is_lease_valid(get_latest_probe(), epoch_number, call_time) && confirm_epoch(epoch_number)) {
    return {};
  }
  const auto [probe, has_slow_node, witnesses] = FIDELIS_TRY(renewal_.get_result());
  if (is_lease_valid(probe, epoch_number, call_time)) return {};
  if (probe.highest_epoch_number > epoch_number) {
    return make_error(ErrorCode::kUnavailable,
                      "a recovery has replaced this catalog: epoch_number={} is behind {}",
                      epoch_number, probe.highest_epoch_number);
  }
  return make_error(has_slow_node ? ErrorCode::kBusy : ErrorCode::kUnavailable,
                    "too few machines' nodes confirm the catalog's epoch: {}",
                    describe_missing_quorum(*get_record_set(), witnesses));
}

std::shared_ptr<const RecordSet> EpochLease::get_record_set() const {
  const MutexLock lock(mutex_);
  return record_set_;
}

void EpochLease::adopt_record_set(const RecordSet& set) {
  const MutexLock lock(mutex_);
  if (set.version > record_set_->version) record_set_ = std::make_shared<RecordSet>(set);
}

FenceProbe EpochLease::get_latest_probe() const {
  const MutexLock lock(mutex_);
  return latest_probe_;
}

bool EpochLease::confirm_epoch(uint32_t epoch_number) const {
  MutexLock lock(mutex_);
  const std::vector<proto::NodeRecord> nodes = representatives_;
  lock.unlock();
  FenceReplies replies = request_fences(rpc_client_, nodes);
  replies.wait_for_count(kToleratedLossCount + 1, kProbeTimeout);
  RecordSet set = *get_record_set();
  const FenceAnswers answers(nodes, replies, set);
  return has_write_quorum(set, answers.machines) && answers.highest_epoch_number <= epoch_number;
}

EpochLease::ProbeOutcome EpochLease::probe_fences() {
  RecordSet set = *get_record_set();
  while (true) {
    const MachineSet probed_members = list_set_machines(set);
    ProbeOutcome outcome = probe_members(set);
    if (!has_write_quorum(set, outcome.witnesses) && list_set_machines(set) != probed_members) {
      continue;
    }
    adopt_record_set(set);
    const MutexLock lock(mutex_);
    latest_probe_ = outcome.probe;
    return outcome;
  }
}

EpochLease::ProbeOutcome EpochLease::probe_members(RecordSet& set) {
  const TimePoint start_time = Clock::now();
  const std::vector<proto::NodeRecord> nodes = select_nodes(registry_.list_nodes(), set);
  FenceReplies replies = request_fences(rpc_client_, nodes);
  replies.wait_for_count(kToleratedLossCount + 1, kProbeTimeout);
  // A few dead disks must not stop the reads, so the coordinators can stand in for them.
  std::optional<uint32_t> coordinator_epoch_number;
  for (bool is_complete = false; !is_complete && !coordinator_epoch_number;) {
    is_complete = replies.wait_for_all(kExtraReplyTimeout);
    const FenceAnswers received(nodes, replies, set);
    if (has_write_quorum(set, received.complete_machines)) break;
    if (has_write_quorum(set, received.machines) && 2 * received.node_ids.size() >= nodes.size()) {
      coordinator_epoch_number = probe_coordinators_();
    }
  }
  const FenceAnswers answers(nodes, replies, set);
  MachineList witnesses = coordinator_epoch_number ? answers.machines : answers.complete_machines;
  uint32_t highest_epoch_number =
      std::max(answers.highest_epoch_number, coordinator_epoch_number.value_or(0));
  if (!has_write_quorum(set, witnesses) && has_write_quorum(set, answers.machines)) {
    // Dead disks stay registered, but have left the record set.
    const RecordReplicas replicas(rpc_client_, list_responsive_nodes(registry_, nodes, answers));
    const Result<RecordSet> stored = replicas.read_record_set();
    if (stored && !stored->members.empty() &&
        check_read_quorum(*stored, replicas.list_machines())) {
      witnesses = answers.machines;
    }
    highest_epoch_number =
        std::max(highest_epoch_number, replicas.get_listing().highest_fence.epoch_number);
  }
  const MutexLock lock(mutex_);
  representatives_ = select_representatives(nodes, answers, set);
  return {{start_time, count_witnesses(set, witnesses), highest_epoch_number},
          replies.has_slow_server(),
          witnesses};
}

}  // namespace fidelis
