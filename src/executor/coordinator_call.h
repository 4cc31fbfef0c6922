#pragma once

#include <functional>
#include <stop_token>
#include <string>
#include <vector>

#include "rpc/method_table.h"
#include "rpc/retry_policy.h"
#include "rpc/rpc_client.h"

namespace fidelis {

/// A request that any coordinator can answer.
struct CoordinatorRequest {
  const MethodInfo& method;
  const google::protobuf::MessageLite& message;
  Duration timeout;
  /// A coordinator that sends nothing for this long counts as failed.
  Duration inactivity_timeout;
  RequestId request_id;
};

struct CoordinatorReply {
  /// Of the coordinator that gave `result`; empty if none did.
  std::string address;
  Result<Reply<Buffer>> result;
};

struct CoordinatorList {
  /// In the order of the attempts.
  std::vector<std::string> addresses;
  /// The first addresses are those of the voters, whose errors explain a failure.
  size_t voter_count = 0;
};

/// Returns the end of a refusal that makes the client try `voter_addresses` too.
std::string format_voter_redirect(const std::vector<std::string>& voter_addresses);

/// Applies `stop_token` to the constructing thread's coordinator calls and scans. After a stop,
/// each fails with kCancelled and sends no further request. The innermost scope counts.
class CoordinatorCallScope {
 public:
  explicit CoordinatorCallScope(std::stop_token stop_token);
  CoordinatorCallScope(const CoordinatorCallScope&) = delete;
  ~CoordinatorCallScope();

  /// Returns that of the calling thread's innermost scope, if it has one.
  static std::stop_token get_stop_token();

 private:
  std::stop_token outer_stop_token_;
};

/// Sends `request` to one coordinator after another until one gives a final answer, by the retry
/// policy of docs/internals/format/wire.md. `list_coordinators` runs before each round. Blocks.
CoordinatorReply call_any_coordinator(RpcClient& rpc_client, RetryBudget& budget,
                                      const std::function<CoordinatorList()>& list_coordinators,
                                      const CoordinatorRequest& request);

}  // namespace fidelis
