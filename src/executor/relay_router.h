#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <unordered_map>

#include "base/mutex.h"
#include "executor/chunk_transfer.h"
#include "rpc/rpc_client.h"

namespace fidelis {

/// The values are explained in journal/cold-lookup.md.
struct RelayOptions {
  /// In a smaller cluster, every call is direct.
  size_t min_node_count = 64;
  /// The nodes whose IDs have the same quotient by this number share a relay.
  uint32_t group_size = 64;
  /// After this many relayed calls to a node, a connection to it is the cheaper option.
  uint32_t max_relayed_call_count = 8;
  /// A relayed call is repeated directly after this time.
  Duration timeout = 1s;
  /// The same when the relay has sent nothing for this long.
  Duration inactivity_timeout = 150ms;
};

/// Sends the first small reads for a node through the first live node of its group
/// (node/relay_service.h), so that a new client reads from hundreds of nodes with a few TLS
/// handshakes. A relayed call that fails in any way is repeated directly, so the caller sees only
/// the errors of direct calls. Thread-safe. Pending calls may outlive the router, but not
/// `rpc_client`.
class RelayRouter {
 public:
  using Callback = std::function<void(Result<Reply<Buffer>>)>;

  explicit RelayRouter(RpcClient& rpc_client, const RelayOptions& options = {})
      : rpc_client_(rpc_client), options_(options) {}

  /// Chooses the relays from the first node list. Nodes that it lacks are called directly. If
  /// `slot_count` reads are likely to need every relay, or every node of a cluster without relays,
  /// it starts connecting to them.
  void assign_relays(const NodeEndpoints& nodes, size_t slot_count = 0);

  /// As RpcClient::start_raw_call(), for a read without an attachment.
  void start_call(const std::string& address, const google::protobuf::MessageLite& request,
                  CallOptions options, Callback callback);

 private:
  class RelayedCall;
  struct Relay {
    std::string address;
    std::atomic<bool> has_failed = false;
  };
  struct Route {
    std::shared_ptr<Relay> relay;
    uint32_t relayed_call_count = 0;
  };

  /// Returns null for a direct call.
  std::shared_ptr<Relay> choose_relay(const std::string& address);

  RpcClient& rpc_client_;
  const RelayOptions options_;
  Mutex mutex_;
  bool has_assigned_relays_ FIDELIS_GUARDED_BY(mutex_) = false;
  /// By the node's address.
  std::unordered_map<std::string, Route> routes_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
