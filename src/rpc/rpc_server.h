#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>

#include "base/result.h"
#include "base/thread_pool.h"
#include "rpc/identity.h"
#include "rpc/message.h"
#include "rpc/method_table.h"

namespace fidelis {

class TlsContext;

/// One call in progress. Thread-safe. Answer it once, from any thread; releasing the last
/// reference without an answer sends kUnavailable.
class ServerCall {
 public:
  virtual ~ServerCall() = default;

  virtual const PeerIdentity& get_peer() const = 0;
  /// Unique within the server.
  virtual uint64_t get_connection_id() const = 0;
  virtual const Buffer& get_attachment() const = 0;
  virtual const RequestId& get_request_id() const = 0;
  virtual TimePoint get_arrival_time() const = 0;
  /// The caller's timeout, counted from the arrival of the request.
  virtual TimePoint get_deadline() const = 0;
  /// A stop is requested when the caller cancels or disconnects, and soon after the deadline.
  virtual const std::stop_token& get_stop_token() const = 0;
  /// As the token, without its delay after the deadline.
  bool is_cancelled() const {
    return get_stop_token().stop_requested() || Clock::now() >= get_deadline();
  }
  /// A connection whose calls all wait in a RequestQueue sends fewer keepalives.
  virtual void set_queued(bool is_queued) = 0;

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
  using RawHandler = std::function<void(Buffer request, std::shared_ptr<ServerCall> call)>;
  /// Runs `handler`, which fills `response`, or gives the outcome of another copy of the request.
  using WriteExecutor =
      std::function<Status(const RequestId&, google::protobuf::MessageLite& response,
                           const std::function<Status()>& handler)>;
  using Authorizer = std::function<Status(const PeerIdentity&, const MethodInfo&)>;
  using RefusalObserver =
      std::function<void(const PeerIdentity&, std::string_view method_name, const Error&)>;

  /// Binds the address.
  static Result<std::unique_ptr<RpcServer>> create_server(RpcServerOptions options);
  ~RpcServer();

  /// `handler` runs on an I/O thread and must not block.
  template <typename Request>
  void add_async_method(Access access,
                        std::function<void(Request, std::shared_ptr<ServerCall>)> handler) {
    FIDELIS_CHECK(get_method_info<Request>().kind != MethodKind::kWrite);
    add_raw_method(
        get_method_info<Request>(), access,
        [handler = std::move(handler)](const Buffer& bytes, std::shared_ptr<ServerCall> call) {
          Result<Request> request = parse_request<Request>(bytes);
          if (!request) return call->send_error(request.get_error());
          handler(request.take_value(), std::move(call));
        });
  }

  /// `handler` is `Result<Response>(const Request&, ServerCall&)`. It runs on `pool` and may block.
  /// The methods of one pool share a RequestQueue.
  template <typename Request, typename Handler>
  void add_method(Access access, ThreadPool& pool, Handler handler) {
    using Response = decltype(handler(Request(), std::declval<ServerCall&>()).take_value());
    add_blocking_method(get_method_info<Request>(), access, pool, Response::default_instance(),
                        [handler](ByteSpan bytes, ServerCall& call,
                                  google::protobuf::MessageLite& response) -> Status {
                          const Request request = FIDELIS_TRY(parse_request<Request>(bytes));
                          static_cast<Response&>(response) = FIDELIS_TRY(handler(request, call));
                          return {};
                        });
  }

  /// Handles a read of MethodPriority::kScan as if the peer of `call` had sent it to this server.
  /// After an error, `call` has not been answered. Call it on an I/O thread.
  Status dispatch_scan_read(std::string_view method_name, Buffer request,
                            std::shared_ptr<ServerCall> call);

  /// Every call of a MethodKind::kWrite passes through `executor`. Set it before start_serving().
  void set_write_executor(WriteExecutor executor);

  /// `authorizer` runs on an I/O thread before each call, after the role check; its error refuses
  /// the call. Set it before start_serving().
  void set_authorizer(Authorizer authorizer);
  /// `observer` runs on an I/O thread for each call that the role check or the authorizer refuses.
  /// Set it before start_serving().
  void set_refusal_observer(RefusalObserver observer);
  /// `check` runs on an I/O thread before the authorizer; its error refuses the call. Set it
  /// before start_serving().
  void set_admission_check(std::function<Status(const MethodInfo&)> check);
  /// Cancels each open call that the admission check now refuses, and answers it with that error.
  /// Its handler may still take effect. Thread-safe.
  void fail_inadmissible_calls();
  /// Leaves those calls open, and passes the error to their CallOptions::delay_callback.
  /// Thread-safe.
  void report_inadmissible_calls();
  /// Closes each open connection for which `predicate` holds. Thread-safe.
  void close_connections(std::function<bool(const PeerIdentity&)> predicate);

  void start_serving();
  /// Closes all connections and joins the I/O threads. Calls still held may be answered safely.
  void stop_serving();
  uint16_t get_port() const;
  /// Whether the kernel's listen backlog is more than half full. A full one drops new connections.
  /// Thread-safe.
  bool is_backlog_congested() const;
  /// Of the roots that a new connection trusts, the current one first. Thread-safe.
  std::vector<std::string> list_root_fingerprints() const;
  TlsContext& get_tls_context() const;

 private:
  struct State;
  using BlockingHandler = std::function<Status(ByteSpan request, ServerCall& call,
                                               google::protobuf::MessageLite& response)>;

  explicit RpcServer(std::shared_ptr<State> state);

  template <typename Request>
  static Result<Request> parse_request(ByteSpan bytes) {
    Request request;
    if (request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return request;
    return make_error(ErrorCode::kInvalidArgument, "invalid {}", get_method_info<Request>().name);
  }

  void add_raw_method(const MethodInfo& method, Access access, RawHandler handler);
  void add_blocking_method(const MethodInfo& method, Access access, ThreadPool& pool,
                           const google::protobuf::MessageLite& response_prototype,
                           BlockingHandler handler);

  std::shared_ptr<State> state_;
};

}  // namespace fidelis
