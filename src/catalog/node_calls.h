#pragma once

#include <future>
#include <span>
#include <vector>

#include "proto/coordinator.pb.h"
#include "rpc/rpc_client.h"

namespace fidelis {

/// Sends one request to all of `nodes` at once, and returns their replies in the same order. If
/// it has a `node_id`, each copy names its node, so that no other node answers at that address.
template <typename Response, typename Request>
std::vector<Result<Reply<Response>>> call_nodes(RpcClient& rpc_client,
                                                std::span<const proto::HeartbeatRequest> nodes,
                                                Request request, const CallOptions& options) {
  std::vector<std::future<Result<Reply<Response>>>> calls;
  calls.reserve(nodes.size());
  for (const proto::HeartbeatRequest& node : nodes) {
    if constexpr (requires { request.node_id(); }) request.set_node_id(node.node_id());
    calls.push_back(rpc_client.submit_call<Response>(node.address(), request, options));
  }
  std::vector<Result<Reply<Response>>> replies;
  replies.reserve(calls.size());
  for (auto& call : calls) replies.push_back(call.get());
  return replies;
}

}  // namespace fidelis
