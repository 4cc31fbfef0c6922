#include "rpc/rpc_server.h"

#include <netinet/tcp.h>

#include <boost/asio/post.hpp>

#include "base/byte_budget.h"
#include "base/log.h"
#include "base/mutex.h"
#include "rpc/handshake_queue.h"
#include "rpc/host_port.h"
#include "rpc/io_threads.h"
#include "rpc/parsed_size.h"
#include "rpc/request_queue.h"
#include "rpc/server_connection.h"
#include "rpc/server_trust.h"

namespace fidelis {

namespace asio = boost::asio;
using asio::ip::tcp;

namespace {

/// Of all users' large requests together, once they are parsed.
constexpr uint64_t kRequestMemoryLimitBytes = 512 << 20;
/// Smaller requests are not charged, so that large ones cannot keep them out.
constexpr uint64_t kMinChargedBytes = 2 << 20;

/// Returns `call`, which then holds the memory of a user's large `request` in `budget`.
Result<std::shared_ptr<ServerCall>> reserve_request_memory(
    const std::shared_ptr<ByteBudget>& budget, const MethodInfo& method, ByteSpan request,
    const std::shared_ptr<ServerCall>& call) {
  if (call->get_peer().role == Role::kServer ||
      request.size() * kMaxParsedBytesPerByte < kMinChargedBytes) {
    return call;
  }
  const uint64_t size_bytes = estimate_parsed_size(method.name, request);
  if (size_bytes < kMinChargedBytes) return call;
  if (size_bytes > kRequestMemoryLimitBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is too large: size_bytes={} parsed_size_bytes={} (limit {})", method.name,
                      request.size(), size_bytes, kRequestMemoryLimitBytes);
  }
  struct ChargedCall {
    std::shared_ptr<ServerCall> call;
    std::shared_ptr<ByteBudget> budget;
    ByteBudget::Reservation reservation;
  };
  const auto charged = std::make_shared<ChargedCall>(
      ChargedCall{call, budget, budget->try_reserve_bytes(size_bytes)});
  if (charged->reservation) return std::shared_ptr<ServerCall>(charged, call.get());
  return make_error(ErrorCode::kBusy, "other requests hold the memory for parsed_size_bytes={}",
                    size_bytes);
}

}  // namespace

struct RpcServer::State {
  static constexpr int kMaxAcceptBatchCount = 256;

  struct Entry {
    std::shared_ptr<asio::io_context> context;
    std::shared_ptr<ServerConnection> connection;
  };

  const std::shared_ptr<TlsContext> tls;
  IoThreads io_threads;
  const std::shared_ptr<asio::io_context> accept_context = io_threads.get_next_context();
  tcp::acceptor acceptor{*accept_context};
  asio::steady_timer accept_retry_timer{*accept_context};
  /// Keeps its turn when accept_backlog() finds no connection for it.
  std::shared_ptr<asio::io_context> backlog_context;
  uint16_t port = 0;
  HandlerTable handler_table;
  const std::shared_ptr<ByteBudget> request_memory =
      std::make_shared<ByteBudget>(kRequestMemoryLimitBytes);
  const std::shared_ptr<WriteExecutor> write_executor = std::make_shared<WriteExecutor>();
  std::map<ThreadPool*, std::shared_ptr<RequestQueue>> queues;
  /// Only the loop of `accept_context` uses the map.
  std::map<asio::io_context*, HandshakeQueue> handshake_queues;
  Mutex mutex;
  bool is_stopping FIDELIS_GUARDED_BY(mutex) = false;
  std::map<uint64_t, Entry> connections FIDELIS_GUARDED_BY(mutex);
  uint64_t next_connection_id FIDELIS_GUARDED_BY(mutex) = 1;

  State(std::shared_ptr<TlsContext> tls_context, unsigned io_thread_count)
      : tls(std::move(tls_context)), io_threads(io_thread_count) {
    handler_table.response_budget = std::make_shared<ResponseBudget>(
        [this] { close_connections(&ServerConnection::is_stalled); });
  }

  Status bind_address(const std::string& address) {
    const HostPort target = FIDELIS_TRY(parse_host_port(address));
    try {
      const tcp::endpoint endpoint =
          *tcp::resolver(*accept_context).resolve(target.host, std::to_string(target.port)).begin();
      acceptor.open(endpoint.protocol());
      fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
      acceptor.set_option(tcp::acceptor::reuse_address(true));
      acceptor.bind(endpoint);
      acceptor.listen();
      acceptor.non_blocking(true);
      port = acceptor.local_endpoint().port();
    } catch (const boost::system::system_error& error) {
      return make_error(ErrorCode::kIoError, "cannot listen on {}: {}", address,
                        error.code().message());
    }
    return {};
  }

  void accept_next() {
    auto context = io_threads.get_next_context();
    acceptor.async_accept(
        *context, [this, context](boost::system::error_code error, tcp::socket socket) {
          if (!acceptor.is_open()) return;
          if (!error) {
            queue_handshake(context, std::move(socket));
            accept_backlog();
            return accept_next();
          }
          log_warning("cannot accept a connection: {}", error.message());
          accept_retry_timer.expires_after(100ms);
          accept_retry_timer.async_wait([this](boost::system::error_code) { accept_next(); });
        });
  }

  /// A connection in the kernel's backlog gets no keepalive, so its client would call other
  /// servers.
  void accept_backlog() {
    for (int count = 0; count < kMaxAcceptBatchCount; ++count) {
      if (!backlog_context) backlog_context = io_threads.get_next_context();
      boost::system::error_code error;
      tcp::socket socket = acceptor.accept(*backlog_context, error);
      if (error) return;
      queue_handshake(std::exchange(backlog_context, nullptr), std::move(socket));
    }
  }

  void queue_handshake(const std::shared_ptr<asio::io_context>& context, tcp::socket socket) {
    HandshakeQueue& queue = handshake_queues
                                .try_emplace(context.get(), *context,
                                             std::bind_front(&State::add_connection, this, context))
                                .first->second;
    asio::post(*context, [&queue, socket = std::move(socket)]() mutable {
      queue.submit_socket(std::move(socket));
    });
  }

  void add_connection(const std::shared_ptr<asio::io_context>& context, HandshakeQueue& queue,
                      tcp::socket socket) {
    auto channel = std::make_shared<Channel>(std::move(socket), tls->create_connection());
    const MutexLock lock(mutex);
    if (is_stopping) return;
    const uint64_t id = next_connection_id++;
    auto connection = std::make_shared<ServerConnection>(context, std::move(channel), queue,
                                                         handler_table, id, [this, id] {
                                                           const MutexLock lock(mutex);
                                                           connections.erase(id);
                                                         });
    connections[id] = {context, connection};
    asio::post(*context, [connection] { connection->start_connection(); });
  }

  /// Calls `visit` on each connection's event loop.
  void visit_connections(const std::function<void(ServerConnection&)>& visit) {
    const MutexLock lock(mutex);
    for (const auto& [id, entry] : connections) {
      asio::post(*entry.context, [connection = entry.connection, visit] { visit(*connection); });
    }
  }

  void close_connections(const std::function<bool(const ServerConnection&)>& predicate) {
    visit_connections([predicate](ServerConnection& connection) {
      if (predicate(connection)) connection.close_connection({ErrorCode::kCancelled, "closed"});
    });
  }
};

Result<std::unique_ptr<RpcServer>> RpcServer::create_server(RpcServerOptions options) {
  auto state = std::make_shared<State>(FIDELIS_TRY(TlsContext::create_context(options.tls)),
                                       options.io_thread_count);
  std::unique_ptr<RpcServer> server(new RpcServer(state));
  FIDELIS_TRY(state->bind_address(options.listen_address));
  return server;
}

RpcServer::RpcServer(std::shared_ptr<State> state) : state_(std::move(state)) {}

RpcServer::~RpcServer() { stop_serving(); }

void RpcServer::add_raw_method(const MethodInfo& method, Access access, RawHandler handler) {
  const auto handle_call = [&method, budget = state_->request_memory, handler = std::move(handler)](
                               Buffer request, const std::shared_ptr<ServerCall>& call) {
    auto charged_call = reserve_request_memory(budget, method, request, call);
    if (!charged_call) return call->send_error(charged_call.get_error());
    handler(std::move(request), charged_call.take_value());
  };
  const bool is_new = state_->handler_table.methods
                          .emplace(method.name, HandlerTable::Method{&method, access, handle_call})
                          .second;
  FIDELIS_CHECK(is_new);
}

void RpcServer::add_blocking_method(const MethodInfo& method, Access access, ThreadPool& pool,
                                    const google::protobuf::MessageLite& response_prototype,
                                    BlockingHandler handler) {
  const auto answer_call = [&method, &response_prototype, handler = std::move(handler),
                            write_executor = state_->write_executor](
                               const Buffer& request, const std::shared_ptr<ServerCall>& call) {
    const std::unique_ptr<google::protobuf::MessageLite> response(response_prototype.New());
    const auto run_handler = [&] { return handler(request, *call, *response); };
    const Status status = method.kind == MethodKind::kWrite
                              ? (*write_executor)(call->get_request_id(), *response, run_handler)
                              : run_handler();
    status ? call->send_response(*response) : call->send_error(status.get_error());
  };
  std::shared_ptr<RequestQueue>& queue = state_->queues[&pool];
  if (!queue) queue = std::make_shared<RequestQueue>(pool);
  add_raw_method(method, access,
                 [&method, queue, answer_call](const Buffer& request,
                                               const std::shared_ptr<ServerCall>& call) {
                   queue->submit_call(method.priority, call,
                                      request.size() + call->get_attachment().size(),
                                      std::bind_front(answer_call, request, call));
                 });
}

Status RpcServer::dispatch_scan_read(std::string_view method_name, Buffer request,
                                     std::shared_ptr<ServerCall> call) {
  FIDELIS_TRY(check_connection_peer(call->get_peer()));
  const auto* method =
      FIDELIS_TRY(state_->handler_table.authorize_method(call->get_peer(), method_name));
  if (method->info->kind != MethodKind::kRead || method->info->priority != MethodPriority::kScan) {
    return make_error(ErrorCode::kPermissionDenied, "{} is not a read of a scan", method_name);
  }
  method->handler(std::move(request), std::move(call));
  return {};
}

void RpcServer::set_write_executor(WriteExecutor executor) {
  *state_->write_executor = std::move(executor);
}

void RpcServer::set_authorizer(Authorizer authorizer) {
  state_->handler_table.authorizer = std::move(authorizer);
}

void RpcServer::set_refusal_observer(RefusalObserver observer) {
  state_->handler_table.refusal_observer = std::move(observer);
}

void RpcServer::set_admission_check(std::function<Status(const MethodInfo&)> check) {
  state_->handler_table.admission_check = std::move(check);
}

void RpcServer::fail_inadmissible_calls() {
  state_->visit_connections(&ServerConnection::fail_inadmissible_calls);
}

void RpcServer::report_inadmissible_calls() {
  state_->visit_connections(&ServerConnection::report_inadmissible_calls);
}

void RpcServer::close_connections(std::function<bool(const PeerIdentity&)> predicate) {
  state_->close_connections([predicate = std::move(predicate)](const ServerConnection& connection) {
    return connection.get_peer() != nullptr && predicate(*connection.get_peer());
  });
}

void RpcServer::start_serving() {
  asio::post(*state_->accept_context, [state = state_.get()] { state->accept_next(); });
}

void RpcServer::stop_serving() {
  asio::post(*state_->accept_context, [state = state_.get()] {
    {
      const MutexLock lock(state->mutex);
      state->is_stopping = true;
    }
    state->acceptor.close();
    state->close_connections([](const ServerConnection&) { return true; });
  });
  state_->io_threads.join_threads();
}

std::vector<std::string> RpcServer::list_root_fingerprints() const {
  return state_->tls->list_root_fingerprints();
}

TlsContext& RpcServer::get_tls_context() const { return *state_->tls; }

uint16_t RpcServer::get_port() const { return state_->port; }

bool RpcServer::is_backlog_congested() const {
  tcp_info info{};
  socklen_t size = sizeof(info);
  const MutexLock lock(state_->mutex);
  // For a listener, these fields hold the length of the backlog and its limit.
  return !state_->is_stopping &&
         getsockopt(state_->acceptor.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         info.tcpi_unacked > info.tcpi_sacked / 2;
}

}  // namespace fidelis
