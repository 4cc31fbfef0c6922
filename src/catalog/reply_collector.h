#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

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
    const std::lock_guard lock(state_->mutex);
    for (const std::string& address : addresses) {
      if (address.empty()) continue;
      ++state_->pending_count;
      rpc_client.start_call<Response>(address, request, {.timeout = timeout},
                                      [state = state_](auto reply) {
                                        const std::lock_guard callback_lock(state->mutex);
                                        --state->pending_count;
                                        if (reply)
                                          state->responses.push_back(std::move(reply->message));
                                        if (state->is_decided()) state->condition.notify_all();
                                      });
    }
  }

  /// Waits until there are `count` responses, or cannot be. Returns false after `timeout`.
  bool wait_for_count(size_t count, Duration timeout) {
    std::unique_lock lock(state_->mutex);
    state_->required_count = count;
    return state_->condition.wait_for(lock, timeout, [this] { return state_->is_decided(); });
  }
  /// Waits until every call has ended. Returns false after `timeout`.
  bool wait_for_all(Duration timeout) { return wait_for_count(0, timeout); }

  /// In order of arrival.
  std::vector<Response> get_responses() const {
    const std::lock_guard lock(state_->mutex);
    return state_->responses;
  }

 private:
  struct State {
    bool is_decided() const {
      if (required_count == 0) return pending_count == 0;
      return responses.size() >= required_count ||
             responses.size() + pending_count < required_count;
    }

    std::mutex mutex;
    std::condition_variable condition;
    std::vector<Response> responses;
    size_t pending_count = 0;
    /// Zero for all.
    size_t required_count = 0;
  };

  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace fidelis
