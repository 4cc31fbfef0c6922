#include "maintenance/call_group.h"

namespace fidelis {

CallGroup::~CallGroup() {
  cancel_calls();
  const MutexLock lock(mutex_);
  condition_.wait(mutex_, [&]() FIDELIS_REQUIRES(mutex_) { return pending_call_count_ == 0; });
}

void CallGroup::start_raw_call(const std::string& address,
                               const google::protobuf::MessageLite& request, Duration timeout,
                               std::function<void(Result<Reply<Buffer>>)> callback) {
  {
    const MutexLock lock(mutex_);
    ++pending_call_count_;
  }
  rpc_client_.start_raw_call(address, request,
                             {.timeout = timeout, .stop_token = stop_source_.get_token()},
                             [this, callback = std::move(callback)](Result<Reply<Buffer>> reply) {
                               callback(std::move(reply));
                               const MutexLock lock(mutex_);
                               --pending_call_count_;
                               condition_.notify_all();
                             });
}

}  // namespace fidelis
