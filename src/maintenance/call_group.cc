#include "maintenance/call_group.h"

namespace fidelis {

CallGroup::~CallGroup() {
  cancel_calls();
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [&] { return pending_calls_.empty(); });
}

void CallGroup::cancel_calls() {
  std::unique_lock lock(mutex_);
  is_cancelled_ = true;
  const std::map<uint64_t, CancelFunction> calls = pending_calls_;
  lock.unlock();
  for (const auto& [call_id, cancel_call] : calls) {
    if (cancel_call) cancel_call();
  }
}

bool CallGroup::is_cancelled() const {
  const std::lock_guard lock(mutex_);
  return is_cancelled_;
}

void CallGroup::start_raw_call(const std::string& address,
                               const google::protobuf::MessageLite& request, Duration timeout,
                               std::function<void(Result<Reply<Buffer>>)> callback) {
  std::unique_lock lock(mutex_);
  const uint64_t call_id = call_count_++;
  pending_calls_[call_id] = nullptr;
  lock.unlock();
  const CancelFunction cancel_call = rpc_client_.start_raw_call(
      address, request, {.timeout = timeout},
      [this, call_id, callback = std::move(callback)](Result<Reply<Buffer>> reply) {
        callback(std::move(reply));
        const std::lock_guard callback_lock(mutex_);
        pending_calls_.erase(call_id);
        condition_.notify_all();
      });
  lock.lock();
  const auto pending = pending_calls_.find(call_id);
  if (pending != pending_calls_.end()) pending->second = cancel_call;
  const bool is_cancelled = is_cancelled_;
  lock.unlock();
  if (is_cancelled) cancel_call();
}

}  // namespace fidelis
