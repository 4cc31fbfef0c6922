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
/// Any 4 machines include a fenced one, unless the recovery was forced with more unresponsive
/// machines. So more are asked, and awaited for this long.
constexpr Duration kExtraReplyTimeout = 300ms;
constexpr size_t kLiveMachineCount = 8;
/// A fenced node sends its heartbeats to the new voters, and so looks dead to the former ones.
constexpr size_t kUnresponsiveMachineCount = 4;

/// Returns every node of some machines. The choice is stable, which keeps the connections few.
std::vector<proto::NodeRecord> select_nodes(std::vector<NodeStatus> nodes) {
  std::ranges::sort(nodes, {}, [](const auto& node) { return mix_bits(node.record.node_id()); });
  std::set<std::string> machines;
  for (const bool is_live : {true, false}) {
    const size_t max_count =
        machines.size() + (is_live ? kLiveMachineCount : kUnresponsiveMachineCount);
    for (const NodeStatus& node : nodes) {
      if (node.is_live == is_live && machines.size() < std::max(max_count, kLiveMachineCount)) {
        machines.insert(node.record.machine());
      }
    }
  }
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
  FenceAnswers(const std::vector<proto::NodeRecord>& nodes, const FenceReplies& replies) {
    for (const proto::GetFenceResponse& fence : replies.get_responses()) {
      node_ids.insert(fence.node_id());
      highest_epoch_number = std::max(highest_epoch_number, fence.epoch_number());
    }
    std::set<std::string> machines;
    for (const proto::NodeRecord& node : nodes) {
      if (node_ids.contains(node.node_id()) && machines.insert(node.machine()).second) {
        representatives.push_back(node);
      }
    }
    // Only a sibling may have got a machine's fence.
    for (const proto::NodeRecord& node : nodes) {
      if (!node_ids.contains(node.node_id())) machines.erase(node.machine());
    }
    machine_count = machines.size();
  }

  std::set<uint32_t> node_ids;
  /// One node of each machine that has answered.
  std::vector<proto::NodeRecord> representatives;
  /// Of the machines whose nodes have all answered.
  size_t machine_count = 0;
  uint32_t highest_epoch_number = 0;
};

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
  const auto [probe, has_slow_node] = FIDELIS_TRY(renewal_.get_result());
  if (is_lease_valid(probe, epoch_number, call_time)) return {};
  if (probe.highest_epoch_number > epoch_number) {
    return make_error(ErrorCode::kUnavailable,
                      "a recovery has replaced this catalog: epoch_number={} is behind {}",
                      epoch_number, probe.highest_epoch_number);
  }
  return make_error(has_slow_node ? ErrorCode::kBusy : ErrorCode::kUnavailable,
                    "too few machines' nodes confirm the catalog's epoch: machine_count={} "
                    "required_count={}",
                    probe.machine_count, kToleratedLossCount + 1);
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
  const FenceAnswers answers(nodes, replies);
  return answers.machine_count > kToleratedLossCount &&
         answers.highest_epoch_number <= epoch_number;
}

EpochLease::ProbeOutcome EpochLease::probe_fences() {
  const TimePoint start_time = Clock::now();
  const std::vector<proto::NodeRecord> nodes = select_nodes(registry_.list_nodes());
  FenceReplies replies = request_fences(rpc_client_, nodes);
  replies.wait_for_count(kToleratedLossCount + 1, kProbeTimeout);
  // A few dead disks must not stop the reads, so the coordinators can stand in for them.
  std::optional<uint32_t> coordinator_epoch_number;
  for (bool is_complete = false; !is_complete && !coordinator_epoch_number;) {
    is_complete = replies.wait_for_all(kExtraReplyTimeout);
    const FenceAnswers received(nodes, replies);
    if (received.machine_count > kToleratedLossCount) break;
    if (received.representatives.size() > kToleratedLossCount &&
        2 * received.node_ids.size() >= nodes.size()) {
      coordinator_epoch_number = probe_coordinators_();
    }
  }
  FenceAnswers answers(nodes, replies);
  if (coordinator_epoch_number) {
    answers.machine_count = answers.representatives.size();
    answers.highest_epoch_number =
        std::max(answers.highest_epoch_number, *coordinator_epoch_number);
  }
  if (answers.machine_count <= kToleratedLossCount &&
      answers.representatives.size() > kToleratedLossCount) {
    // Dead disks and retired machines stay registered, but have left the machine list.
    const RecordReplicas replicas(rpc_client_, list_responsive_nodes(registry_, nodes, answers));
    const MachineList expected = replicas.read_machine_list(kMachineListSampleSize);
    if (!expected.empty() && replicas.check_coverage(expected)) {
      answers.machine_count = answers.representatives.size();
    }
    answers.highest_epoch_number =
        std::max(answers.highest_epoch_number, replicas.get_listing().highest_fence.epoch_number);
  }
  const FenceProbe probe{start_time, answers.machine_count, answers.highest_epoch_number};
  const MutexLock lock(mutex_);
  representatives_ = std::move(answers.representatives);
  latest_probe_ = probe;
  return {probe, replies.has_slow_server()};
}

}  // namespace fidelis
