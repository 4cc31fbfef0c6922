#pragma once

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
                 const google::protobuf::MessageLite& request, Duration timeout) {
    const MutexLock lock(state_->mutex);
    for (const std::string& address : addresses) {
      if (address.empty()) continue;
      ++state_->pending_count;
      rpc_client.start_call<Response>(address, request, {.timeout = timeout},
                                      [state = state_](auto reply) {
                                        const MutexLock callback_lock(state->mutex);
                                        --state->pending_count;
                                        if (reply)
                                          state->responses.push_back(std::move(reply->message));
                                        if (state->is_decided()) state->condition.notify_all();
                                      });
    }
  }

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

 private:
  struct State {
    bool is_decided() const FIDELIS_REQUIRES(mutex) {
      if (required_count == 0) return pending_count == 0;
      return responses.size() >= required_count ||
             responses.size() + pending_count < required_count;
    }

    Mutex mutex;
    ConditionVariable condition;
    std::vector<Response> responses FIDELIS_GUARDED_BY(mutex);
    size_t pending_count FIDELIS_GUARDED_BY(mutex) = 0;
    /// Zero for all.
    size_t required_count FIDELIS_GUARDED_BY(mutex) = 0;
  };

  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace fidelis
