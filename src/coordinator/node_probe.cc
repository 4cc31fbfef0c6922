#include "coordinator/node_probe.h"

#include <ranges>

#include "proto/node.pb.h"

namespace fidelis {

void probe_overdue_nodes(NodeRegistry& registry, CallGroup& calls, Duration timeout) {
  // A probe may need a handshake, and a failed relay makes many nodes overdue.
  constexpr size_t kMaxProbeCount = 8;
  const std::vector<proto::HeartbeatRequest> nodes = registry.list_overdue_nodes();
  for (const proto::HeartbeatRequest& node : nodes | std::views::take(kMaxProbeCount)) {
    calls.start_call<proto::ReadChunksResponse>(
        node.address(), proto::ReadChunksRequest(), timeout,
        [&registry, node_id = node.node_id()](const auto& response) {
          if (!response) registry.record_failed_probe(node_id);
        });
  }
}

}  // namespace fidelis
