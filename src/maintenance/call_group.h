#pragma once

#include <stop_token>

#include "base/mutex.h"
#include "rpc/rpc_client.h"

namespace fidelis {

/// Calls that can be cancelled together. Thread-safe. The destructor cancels them and waits for
/// their callbacks, so declare it after the members that those use.
class CallGroup {
 public:
  explicit CallGroup(RpcClient& rpc_client) : rpc_client_(rpc_client) {}
  ~CallGroup();

  /// As RpcClient::start_call().
  template <typename Response>
  void start_call(const std::string& address, const google::protobuf::MessageLite& request,
                  Duration timeout, std::function<void(Result<Response>)> callback) {
    start_raw_call(address, request, timeout, [callback = std::move(callback)](auto raw_reply) {
      auto reply = RpcClient::parse_reply<Response>(std::move(raw_reply));
      callback(reply ? Result<Response>(std::move(reply->message)) : reply.get_error());
    });
  }

  template <typename Response>
  std::future<Result<Response>> submit_call(const std::string& address,
                                            const google::protobuf::MessageLite& request,
                                            Duration timeout) {
    auto promise = std::make_shared<std::promise<Result<Response>>>();
    auto future = promise->get_future();
    start_call<Response>(address, request, timeout,
                         [promise](auto response) { promise->set_value(std::move(response)); });
    return future;
  }

  /// Cancels the pending calls, and every later one as soon as it starts.
  void cancel_calls() { stop_source_.request_stop(); }
  std::stop_token get_stop_token() const { return stop_source_.get_token(); }
  bool is_cancelled() const { return stop_source_.stop_requested(); }

 private:
  void start_raw_call(const std::string& address, const google::protobuf::MessageLite& request,
                      Duration timeout, std::function<void(Result<Reply<Buffer>>)> callback);

  RpcClient& rpc_client_;
  Mutex mutex_;
  ConditionVariable condition_;
  size_t pending_call_count_ FIDELIS_GUARDED_BY(mutex_) = 0;
  std::stop_source stop_source_;
};

}  // namespace fidelis
