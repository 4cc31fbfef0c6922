#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>

#include "base/periodic_task.h"
#include "catalog/node_registry.h"
#include "rpc/rpc_client.h"

/// Every node stores the list of registered nodes. So a recovered catalog also knows the nodes that
/// are down, whose disks may still hold withdrawn samples.
namespace fidelis {

inline constexpr const char* kNodeListName = "nodes";

/// Writes the list to each live node when the list has changed or the node has restarted. The
/// maintenance leader runs one.
class NodeListWriter {
 public:
  NodeListWriter(const NodeRegistry& registry, RpcClient& rpc_client);

 private:
  void write_missing_copies();

  const NodeRegistry& registry_;
  RpcClient& rpc_client_;
  std::string serialized_list_;
  /// The node processes that have stored `serialized_list_`.
  std::set<uint64_t> written_incarnation_ids_;
  PeriodicTask task_;
};

/// Returns, by node ID, `live_nodes` and every node that one of them lists.
std::map<uint32_t, proto::NodeRecord> recover_node_list(
    RpcClient& rpc_client, std::span<const proto::HeartbeatRequest> live_nodes);

}  // namespace fidelis
