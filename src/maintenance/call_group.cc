#include "maintenance/call_group.h"

namespace fidelis {

CallGroup::~CallGroup() {
  cancel_calls();
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [&] { return pending_calls_.empty(); });
}

void CallGroup::start_raw_call(const std::string& address,
                               const google::protobuf::MessageLite& request, Duration timeout,
                               std::function<void(Result<Reply<Buffer>>)> callback) {
  std::unique_lock lock(mutex_);
  const uint64_t call_id = call_count_++;
  pending_calls_.try_emplace(call_id);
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
  if (pending != pending_calls_.end())
    pending->second.emplace(stop_source_.get_token(), cancel_call);
}

}  // namespace fidelis
