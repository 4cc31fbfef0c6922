#pragma once

#include <memory>
#include <set>
#include <string>

#include "base/mutex.h"
#include "executor/session.h"
#include "rpc/rpc_server.h"

namespace fidelis {

namespace proto {
class RelayCallRequest;
}

/// Forwards users' small reads to other nodes over connections that stay open, and serves the reads
/// that other nodes forward. The node that has the data authorizes the user, as for a direct call.
/// The client repeats a call directly after any error (executor/relay_router.h).
class RelayService {
 public:
  /// Bounds what a relay holds for a client that does not receive its responses.
  static constexpr size_t kMaxResponseBytes = 256 << 10;

  /// Runs on an I/O thread before any other server is called.
  using Authorizer = std::function<Status(const PeerIdentity&, const proto::RelayCallRequest&)>;

  /// `server` must stop serving before the service is destroyed. A call to a node that sends
  /// nothing for `inactivity_timeout` fails, so that the client's own failure detection starts.
  static Result<std::unique_ptr<RelayService>> create_service(RpcServer& server,
                                                              std::shared_ptr<Session> session,
                                                              Authorizer authorizer,
                                                              Duration inactivity_timeout = 150ms);

 private:
  RelayService(std::shared_ptr<Session> session, std::unique_ptr<RpcClient> rpc_client,
               Authorizer authorizer, Duration inactivity_timeout)
      : session_(std::move(session)),
        rpc_client_(std::move(rpc_client)),
        authorizer_(std::move(authorizer)),
        inactivity_timeout_(inactivity_timeout) {}

  void handle_request(proto::RelayCallRequest request, std::shared_ptr<ServerCall> call);
  void forward_call(proto::RelayCallRequest request, std::shared_ptr<ServerCall> call);
  bool is_node_address(const std::string& address) const;
  void refresh_addresses();

  const std::shared_ptr<Session> session_;
  /// Its connections are apart from the session's, on which chunk transfers would delay the calls.
  const std::unique_ptr<RpcClient> rpc_client_;
  const Authorizer authorizer_;
  const Duration inactivity_timeout_;
  mutable Mutex mutex_;
  std::set<std::string> node_addresses_ FIDELIS_GUARDED_BY(mutex_);
  /// Only the thread of `refresh_pool_` uses it.
  TimePoint next_refresh_time_;
  ThreadPool refresh_pool_{1};
};

}  // namespace fidelis
