#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/result.h"
#include "base/thread_pool.h"
#include "rpc/identity.h"
#include "rpc/message.h"

namespace fidelis {

/// One call in progress. Thread-safe. Answer it once, from any thread; releasing the last
/// reference without an answer sends kUnavailable.
class ServerCall {
 public:
  virtual ~ServerCall() = default;

  virtual const PeerIdentity& get_peer() const = 0;
  /// Unique within the server.
  virtual uint64_t get_connection_id() const = 0;
  virtual const Buffer& get_attachment() const = 0;
  /// Whether the caller has cancelled, timed out or disconnected.
  virtual bool is_cancelled() const = 0;

  virtual void send_response(const google::protobuf::MessageLite& response,
                             Attachment attachment = {}) = 0;
  virtual void send_error(const Error& error) = 0;
};

struct RpcServerOptions {
  /// "host:port"; port 0 selects a free one.
  std::string listen_address;
  TlsFiles tls;
  unsigned io_thread_count = 1;
};

/// Serves calls over mutual TLS. A connection has a bounded number of unanswered calls and of
/// unsent response bytes; past either bound only that connection's requests wait. Register all
/// methods, then call start_serving(). Call stop_serving() before destroying what handlers use.
class RpcServer {
 public:
  using RawHandler = std::function<void(ByteSpan request, std::shared_ptr<ServerCall> call)>;

  /// Binds the address.
  static Result<std::unique_ptr<RpcServer>> create_server(RpcServerOptions options);
  ~RpcServer();

  /// `handler` runs on an I/O thread and must not block.
  template <typename Request>
  void add_async_method(Access access,
                        std::function<void(Request, std::shared_ptr<ServerCall>)> handler) {
    add_raw_method(
        Request().GetTypeName(), access,
        [handler = std::move(handler)](ByteSpan bytes, std::shared_ptr<ServerCall> call) {
          Request request;
          if (request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
            handler(std::move(request), std::move(call));
          } else {
            call->send_error(
                make_error(ErrorCode::kInvalidArgument, "invalid {}", request.GetTypeName()));
          }
        });
  }

  /// `handler` is `Result<Response>(const Request&, ServerCall&)`. It runs on `pool` and may block.
  template <typename Request, typename Handler>
  void add_method(Access access, ThreadPool& pool, Handler handler) {
    add_async_method<Request>(access, [&pool, handler](Request request, auto call) {
      pool.submit_task([handler, request = std::move(request), call = std::move(call)] {
        if (call->is_cancelled()) return;
        const auto response = handler(request, *call);
        response ? call->send_response(*response) : call->send_error(response.get_error());
      });
    });
  }

  void add_raw_method(std::string name, Access access, RawHandler handler);

  /// `authorizer` runs on an I/O thread before each call, after the role check; its error refuses
  /// the call. Set it before start_serving().
  void set_authorizer(std::function<Status(const PeerIdentity&)> authorizer);
  /// Closes each open connection for which `predicate` holds. Thread-safe.
  void close_connections(std::function<bool(const PeerIdentity&)> predicate);

  void start_serving();
  /// Closes all connections and joins the I/O threads. Calls still held may be answered safely.
  void stop_serving();
  uint16_t get_port() const;

 private:
  struct State;
  explicit RpcServer(std::shared_ptr<State> state);
  std::shared_ptr<State> state_;
};

}  // namespace fidelis
