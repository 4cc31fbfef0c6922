#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "rpc/rpc_client.h"

namespace fidelis {

/// Keeps a client's ServerTrust current. Thread-safe.
class RevocationPoller {
 public:
  /// Asks `address` for the revoked servers, unless any server has answered in the last second. It
  /// does not block. Call it before a request to that address, whose answer then arrives second.
  void poll_server(RpcClient& client, const std::string& address);

 private:
  /// Shared with the callbacks of calls.
  const std::shared_ptr<std::atomic<TimePoint>> next_poll_time_ =
      std::make_shared<std::atomic<TimePoint>>(TimePoint::min());
};

}  // namespace fidelis
