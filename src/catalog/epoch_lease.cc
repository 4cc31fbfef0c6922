#include "catalog/epoch_lease.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "base/random.h"
#include "catalog/reply_collector.h"
#include "proto/node.pb.h"

namespace fidelis {
namespace {

constexpr Duration kRenewalInterval = 1s;
constexpr Duration kProbeTimeout = 2s;
/// Any 4 machines include a fenced one, unless the recovery was forced with more unresponsive
/// machines. So more are asked, and awaited for this long.
constexpr Duration kExtraReplyTimeout = 300ms;
constexpr size_t kLiveMachineCount = 8;
/// A fenced node sends its heartbeats to the new voters, and so looks dead to the former ones.
constexpr size_t kUnresponsiveMachineCount = 4;

/// Returns one node's address per machine. The choice is stable, which keeps the connections few.
std::vector<std::string> select_addresses(std::vector<NodeStatus> nodes) {
  std::ranges::sort(nodes, {}, [](const auto& node) { return mix_bits(node.record.node_id()); });
  std::vector<std::string> addresses;
  std::set<std::string> machines;
  for (const bool is_live : {true, false}) {
    const size_t max_count =
        addresses.size() + (is_live ? kLiveMachineCount : kUnresponsiveMachineCount);
    for (const NodeStatus& node : nodes) {
      if (node.is_live == is_live && addresses.size() < std::max(max_count, kLiveMachineCount) &&
          machines.insert(node.record.machine()).second) {
        addresses.push_back(node.record.address());
      }
    }
  }
  return addresses;
}

}  // namespace

EpochLease::EpochLease(const NodeRegistry& registry, RpcClient& rpc_client)
    : registry_(registry),
      rpc_client_(rpc_client),
      renewal_task_(kRenewalInterval, [this] { std::ignore = renewal_.get_result(); }) {}

Status EpochLease::check_lease(uint32_t epoch_number) {
  const TimePoint call_time = Clock::now();
  if (is_lease_valid(get_latest_probe(), epoch_number, call_time)) return {};
  const FenceProbe probe = FIDELIS_TRY(renewal_.get_result());
  if (is_lease_valid(probe, epoch_number, call_time)) return {};
  if (probe.highest_epoch_number > epoch_number) {
    return make_error(ErrorCode::kUnavailable,
                      "a recovery has replaced this catalog: epoch_number={} is behind {}",
                      epoch_number, probe.highest_epoch_number);
  }
  return make_error(ErrorCode::kUnavailable,
                    "too few machines' nodes confirm the catalog's epoch: machine_count={} "
                    "required_count={}",
                    probe.machine_count, kToleratedLossCount + 1);
}

FenceProbe EpochLease::get_latest_probe() const {
  const MutexLock lock(mutex_);
  return latest_probe_;
}

FenceProbe EpochLease::probe_fences() {
  FenceProbe probe{.start_time = Clock::now()};
  const std::vector<NodeStatus> nodes = registry_.list_nodes();
  ReplyCollector<proto::GetFenceResponse> replies(rpc_client_, select_addresses(nodes),
                                                  proto::GetFenceRequest(), kProbeTimeout);
  replies.wait_for_count(kToleratedLossCount + 1, kProbeTimeout);
  replies.wait_for_all(kExtraReplyTimeout);
  std::set<std::string> machines;
  for (const proto::GetFenceResponse& fence : replies.get_responses()) {
    for (const NodeStatus& node : nodes) {
      if (node.record.node_id() == fence.node_id()) machines.insert(node.record.machine());
    }
    probe.highest_epoch_number = std::max(probe.highest_epoch_number, fence.epoch_number());
  }
  probe.machine_count = machines.size();
  const MutexLock lock(mutex_);
  return latest_probe_ = probe;
}

}  // namespace fidelis
