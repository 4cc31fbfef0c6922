#pragma once

#include <functional>
#include <future>
#include <memory>
#include <stop_token>
#include <string>

#include "base/result.h"
#include "base/time.h"
#include "rpc/identity.h"
#include "rpc/message.h"

namespace fidelis {

struct RpcClientOptions {
  TlsFiles tls;
  /// Threads that connect, encrypt, decrypt and run callbacks. They start on demand.
  unsigned io_thread_count = 1;
  /// A server sends a keepalive every 40 ms while it has pending requests. Pending calls fail with
  /// kUnavailable when it sends nothing for this long, as when it is paused or partitioned.
  Duration inactivity_timeout = 4s;
  /// Keepalives before the handshake are not authenticated, so they hold a call for at most this
  /// long. It then gets kBusy, and loses its turn in the server's queue.
  Duration handshake_queue_timeout = 25s;
  /// Omits check_connection_peer(). Only for requests without secrets, whose replies are ignored.
  bool accepts_revoked_servers = false;
};

struct CallOptions {
  /// Sent with the request, so that the server drops it when the caller no longer waits.
  Duration timeout = 30s;
  Attachment attachment;
  RequestId request_id;
  /// Fails this call earlier than RpcClientOptions::inactivity_timeout, and keeps the connection.
  Duration inactivity_timeout = Duration::max();
  /// A stop cancels the call: its callback gets kCancelled unless it has completed, and the server
  /// is told. It may be requested on any thread, also after the client is destroyed.
  std::stop_token stop_token;
  /// Extends both inactivity timeouts to RpcClient::get_inactivity_allowance(), after which the
  /// error is kBusy. For a caller that does not depend on a failure to try another server.
  bool waits_for_slow_server = false;
  /// Runs on an I/O thread when the server reports why the call may take long. The call stays
  /// pending. Without this callback, it fails with that error.
  std::function<void(const Error&)> delay_callback;
};

/// Calls servers over mutual TLS, with one multiplexed connection per address ("host:port"),
/// opened on first use. Only a peer with the server role is accepted. Calls are never retried.
/// Thread-safe. The destructor fails pending calls with kCancelled and waits for their callbacks,
/// so it must not run inside one.
class RpcClient {
 public:
  static Result<std::unique_ptr<RpcClient>> create_client(RpcClientOptions options);
  ~RpcClient();

  /// `callback` runs exactly once, on an I/O thread, never inside this call; it must not block.
  /// Errors: the server's; kUnavailable; kTimeout; kCancelled; kPermissionDenied from TLS.
  template <typename Response>
  void start_call(const std::string& address, const google::protobuf::MessageLite& request,
                  CallOptions options, std::function<void(Result<Reply<Response>>)> callback) {
    start_raw_call(address, request, std::move(options),
                   [callback = std::move(callback)](Result<Reply<Buffer>> raw) {
                     callback(parse_reply<Response>(std::move(raw)));
                   });
  }

  /// As start_call(), for a caller that starts several calls and then waits.
  template <typename Response>
  std::future<Result<Reply<Response>>> submit_call(const std::string& address,
                                                   const google::protobuf::MessageLite& request,
                                                   CallOptions options = {}) {
    auto promise = std::make_shared<std::promise<Result<Reply<Response>>>>();
    auto future = promise->get_future();
    start_call<Response>(address, request, std::move(options),
                         [promise](auto reply) { promise->set_value(std::move(reply)); });
    return future;
  }

  /// Blocks, and drops the response's attachment. Not for use on an I/O thread.
  template <typename Response>
  Result<Response> call_method(const std::string& address,
                               const google::protobuf::MessageLite& request,
                               CallOptions options = {}) {
    return FIDELIS_TRY(submit_call<Response>(address, request, std::move(options)).get()).message;
  }

  void start_raw_call(const std::string& address, const google::protobuf::MessageLite& request,
                      CallOptions options, std::function<void(Result<Reply<Buffer>>)> callback);

  /// Returns for how long `address` has sent nothing although calls are pending, else zero. A
  /// live peer sends keepalives even while its disk is busy, so this tells paused from slow.
  /// A stall of this process adds at most 150 ms.
  Duration get_inactivity_duration(const std::string& address) const;

  /// Returns for how long `address` may be inactive and still count as slow instead of failed: a
  /// multiple of the periods of inactivity that it has recently ended. Zero while its host does not
  /// acknowledge packets.
  Duration get_inactivity_allowance(const std::string& address) const;

  /// Starts connecting to `address`, for calls that will follow. A failure is not reported.
  void open_connection(const std::string& address);

  /// Whether the host of `address` has accepted the present TCP connection.
  bool is_connected(const std::string& address) const;

  /// Whether the host of `address` has refused or ignored the latest TCP connection. A failed name
  /// lookup or a lack of descriptors does not count.
  bool has_connect_failed(const std::string& address) const;

  /// Whether a call or a connection to `address` has ever been started.
  bool has_called(const std::string& address) const;

  /// Whether this client has made the `error` of a call to `address`, and not that server.
  static bool is_transport_error(const std::string& address, const Error& error) {
    return error.message.starts_with(address + ":");
  }

  template <typename Response>
  static Result<Reply<Response>> parse_reply(Result<Reply<Buffer>> raw) {
    if (!raw) return raw.get_error();
    Reply<Response> reply{.attachment = std::move(raw->attachment)};
    if (!reply.message.ParseFromArray(raw->message.data(), static_cast<int>(raw->message.size()))) {
      return make_error(ErrorCode::kCorruption, "invalid {}", reply.message.GetTypeName());
    }
    return reply;
  }

 private:
  struct State;
  explicit RpcClient(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace fidelis
