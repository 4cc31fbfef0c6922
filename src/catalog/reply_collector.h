#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "rpc/rpc_client.h"

namespace fidelis {

/// Collects the successful replies to one request, for a caller that needs only some of them. The
/// calls outlive it.
template <typename Response>
class ReplyCollector {
 public:
  /// Skips empty addresses.
  ReplyCollector(RpcClient& rpc_client, const std::vector<std::string>& addresses,
                 const google::protobuf::MessageLite& request, const CallOptions& options) {
    const MutexLock lock(state_->mutex);
    for (const std::string& address : addresses) {
      if (address.empty()) continue;
      state_->pending_addresses.push_back(address);
      rpc_client.start_call<Response>(address, request, options,
                                      std::bind_front(&State::record_reply, state_, address));
    }
  }
  ReplyCollector(RpcClient& rpc_client, const std::vector<std::string>& addresses,
                 const google::protobuf::MessageLite& request, Duration timeout)
      : ReplyCollector(rpc_client, addresses, request, CallOptions{.timeout = timeout}) {}

  /// Waits until there are `count` responses, or cannot be. Returns false after `timeout`.
  bool wait_for_count(size_t count, Duration timeout) {
    const MutexLock lock(state_->mutex);
    state_->required_count = count;
    return state_->condition.wait_for(
        state_->mutex, timeout,
        [this]() FIDELIS_REQUIRES(state_->mutex) { return state_->is_decided(); });
  }
  /// Waits until every call has ended. Returns false after `timeout`.
  bool wait_for_all(Duration timeout) { return wait_for_count(0, timeout); }

  /// In order of arrival.
  std::vector<Response> get_responses() const {
    const MutexLock lock(state_->mutex);
    return state_->responses;
  }

  std::vector<std::string> list_pending_addresses() const {
    const MutexLock lock(state_->mutex);
    return state_->pending_addresses;
  }

  /// Counts the responses, and the errors that a server has sent.
  size_t count_answers() const {
    const MutexLock lock(state_->mutex);
    return state_->answer_count;
  }

  /// Whether a call has ended with kBusy or kTimeout.
  bool has_slow_server() const {
    const MutexLock lock(state_->mutex);
    return state_->has_slow_server;
  }

 private:
  struct State {
    void record_reply(const std::string& address, Result<Reply<Response>> reply) {
      const MutexLock lock(mutex);
      pending_addresses.erase(std::ranges::find(pending_addresses, address));
      answer_count += reply || !RpcClient::is_transport_error(address, reply.get_error());
      has_slow_server |= reply.has_code(ErrorCode::kBusy) || reply.has_code(ErrorCode::kTimeout);
      if (reply) responses.push_back(std::move(reply->message));
      if (is_decided()) condition.notify_all();
    }

    bool is_decided() const FIDELIS_REQUIRES(mutex) {
      if (required_count == 0) return pending_addresses.empty();
      return responses.size() >= required_count ||
             responses.size() + pending_addresses.size() < required_count;
    }

    Mutex mutex;
    ConditionVariable condition;
    std::vector<Response> responses FIDELIS_GUARDED_BY(mutex);
    std::vector<std::string> pending_addresses FIDELIS_GUARDED_BY(mutex);
    size_t answer_count FIDELIS_GUARDED_BY(mutex) = 0;
    bool has_slow_server FIDELIS_GUARDED_BY(mutex) = false;
    /// Zero for all.
    size_t required_count FIDELIS_GUARDED_BY(mutex) = 0;
  };

  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace fidelis
