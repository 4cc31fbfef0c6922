#include "catalog/reachable_nodes.h"

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "catalog/node_calls.h"
#include "catalog/reply_collector.h"
#include "proto/node.pb.h"

namespace fidelis {
namespace {

/// Exceeds a jumbo frame.
constexpr size_t kEchoBytes = 16 << 10;
constexpr Duration kEchoTimeout = 10s;
/// Exceeds the timeouts of a node's echo and listing.
constexpr Duration kNodeCountTimeout = 25s;
constexpr Duration kNodeCountInactivityTimeout = 2s;
/// Each relay makes the voters call every node once more.
constexpr size_t kMaxRelayCount = 10;

proto::CountReachableNodesResponse request_node_counts(
    const CoordinatorContext& context, const std::vector<std::string>& addresses,
    const proto::CountReachableNodesRequest& request = {}) {
  const Duration timeout =
      request.relayed_addresses().empty() ? kNodeCountTimeout : 2 * kNodeCountTimeout;
  ReplyCollector<proto::CountReachableNodesResponse> replies(
      context.session.get_rpc_client(), addresses, request,
      CallOptions{.timeout = timeout, .inactivity_timeout = kNodeCountInactivityTimeout});
  replies.wait_for_all(timeout);
  proto::CountReachableNodesResponse counts;
  for (const auto& response : replies.get_responses()) counts.MergeFrom(response);
  return counts;
}

/// A silent voter may only lack a link to this coordinator, so others relay the request to it.
proto::CountReachableNodesResponse collect_voter_node_counts(const CoordinatorContext& context) {
  const std::vector<std::string> voter_addresses = context.session.get_coordinator_addresses();
  proto::CountReachableNodesResponse counts = request_node_counts(context, voter_addresses);
  proto::CountReachableNodesRequest request;
  std::set<std::string> excluded_addresses = {context.config.advertise_address};
  for (const std::string& address : voter_addresses) {
    if (!counts.node_counts().contains(address) && excluded_addresses.insert(address).second) {
      request.add_relayed_addresses(address);
    }
  }
  if (request.relayed_addresses().empty()) return counts;
  std::vector<std::string> relay_addresses;
  const SessionConfig& config = context.config.session;
  for (const auto* addresses :
       {&voter_addresses, &config.standby_addresses, &config.coordinator_addresses}) {
    for (const std::string& address : *addresses) {
      if (relay_addresses.size() < kMaxRelayCount && excluded_addresses.insert(address).second) {
        relay_addresses.push_back(address);
      }
    }
  }
  counts.MergeFrom(request_node_counts(context, relay_addresses, request));
  return counts;
}

}  // namespace

RecordReplicas list_recovery_replicas(const CoordinatorContext& context) {
  RpcClient& rpc_client = context.session.get_rpc_client();
  const std::vector<proto::HeartbeatRequest> live_nodes = context.registry.list_live_nodes();
  const Buffer padding = Buffer::copy_from(view_as_bytes(std::string(kEchoBytes, '\0')));
  const auto replies = call_nodes<proto::Empty>(rpc_client, live_nodes, proto::GetRecordRequest(),
                                                {.timeout = kEchoTimeout, .attachment = {padding}});
  std::vector<proto::HeartbeatRequest> nodes;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (replies[index] || !replies[index].get_error().is_retryable()) {
      nodes.push_back(live_nodes[index]);
    }
  }
  return {rpc_client, nodes};
}

Status compare_reachable_nodes(const CoordinatorContext& context, const RecordReplicas& replicas,
                               int min_peer_count) {
  const proto::CountReachableNodesResponse counts = collect_voter_node_counts(context);
  const size_t node_count = replicas.get_nodes().size();
  const auto peer_count = std::ranges::count_if(
      counts.node_counts(), [&](const auto& entry) { return entry.second > node_count; });
  if (peer_count < min_peer_count) return {};
  return make_error(ErrorCode::kUnavailable,
                    "machine={} reaches node_count={}, and coordinator_count={} reach more",
                    context.config.machine, node_count, peer_count);
}

proto::CountReachableNodesResponse count_reachable_nodes(
    const CoordinatorContext& context, const proto::CountReachableNodesRequest& request) {
  if (!request.relayed_addresses().empty()) {
    std::vector<std::string> addresses = context.session.get_coordinator_addresses();
    std::erase_if(addresses, [&](const std::string& address) {
      return std::ranges::count(request.relayed_addresses(), address) == 0;
    });
    return request_node_counts(context, addresses);
  }
  proto::CountReachableNodesResponse response;
  (*response.mutable_node_counts())[context.config.advertise_address] =
      list_recovery_replicas(context).get_nodes().size();
  return response;
}

}  // namespace fidelis
