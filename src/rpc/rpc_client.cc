#include "rpc/rpc_client.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <unordered_map>

#include "base/allocation_failure.h"
#include "base/mutex.h"
#include "rpc/client_connection.h"
#include "rpc/io_threads.h"

namespace fidelis {

struct RpcClient::State {
  struct Peer {
    std::shared_ptr<boost::asio::io_context> context;
    std::shared_ptr<ClientConnection> connection;
  };

  const Duration inactivity_timeout;
  const Duration handshake_queue_timeout;
  const bool accepts_revoked_servers;
  const std::shared_ptr<TlsContext> tls;
  const std::shared_ptr<HostResolver> resolver = std::make_shared<HostResolver>();
  IoThreads io_threads;
  std::atomic<uint64_t> next_call_id = 1;
  Mutex mutex;
  std::unordered_map<std::string, Peer> peers FIDELIS_GUARDED_BY(mutex);
  bool is_stopping FIDELIS_GUARDED_BY(mutex) = false;

  State(const RpcClientOptions& options, std::shared_ptr<TlsContext> tls_context)
      : inactivity_timeout(options.inactivity_timeout),
        handshake_queue_timeout(options.handshake_queue_timeout),
        accepts_revoked_servers(options.accepts_revoked_servers),
        tls(std::move(tls_context)),
        io_threads(options.io_thread_count, std::bind_front(&State::fail_connections, this)) {}

  /// A handler that ended early may have left any connection of its loop inconsistent.
  void fail_connections(const boost::asio::io_context& context) {
    std::vector<std::shared_ptr<ClientConnection>> connections;
    MutexLock lock(mutex);
    for (const auto& [address, peer] : peers) {
      if (peer.context.get() == &context) connections.push_back(peer.connection);
    }
    lock.unlock();
    for (const auto& connection : connections) connection->fail_connection(make_allocation_error());
  }

  /// Returns null for an address that has not been called.
  const ClientConnection* find_connection(const std::string& address) {
    const MutexLock lock(mutex);
    const auto found = peers.find(address);
    return found == peers.end() ? nullptr : found->second.connection.get();
  }

  /// The reference stays valid: peers are never removed.
  const Peer& get_peer(const std::string& address) {
    const MutexLock lock(mutex);
    if (const auto found = peers.find(address); found != peers.end()) return found->second;
    // Inserted last, because starting a thread can throw.
    Peer peer{.context = io_threads.get_next_context()};
    peer.connection = std::make_shared<ClientConnection>(
        *peer.context, tls, resolver, address, inactivity_timeout, handshake_queue_timeout,
        accepts_revoked_servers);
    if (is_stopping) peer.connection->stop_connection();
    return peers.emplace(address, std::move(peer)).first->second;
  }
};

Result<std::unique_ptr<RpcClient>> RpcClient::create_client(RpcClientOptions options) {
  auto tls = FIDELIS_TRY(TlsContext::create_context(options.tls));
  return std::unique_ptr<RpcClient>(
      new RpcClient(std::make_unique<State>(options, std::move(tls))));
}

RpcClient::RpcClient(std::unique_ptr<State> state) : state_(std::move(state)) {}

RpcClient::~RpcClient() {
  {
    const MutexLock lock(state_->mutex);
    state_->is_stopping = true;
    for (const auto& [address, peer] : state_->peers) {
      boost::asio::post(*peer.context,
                        [connection = peer.connection] { connection->stop_connection(); });
    }
  }
  state_->io_threads.join_threads();
}

void RpcClient::start_raw_call(const std::string& address,
                               const google::protobuf::MessageLite& request, CallOptions options,
                               std::function<void(Result<Reply<Buffer>>)> callback) {
  const State::Peer& peer = state_->get_peer(address);
  const uint64_t call_id = state_->next_call_id++;
  const Duration timeout = std::clamp(options.timeout, Duration::zero(), kMaxCallTimeout);
  const RequestHeader header{std::chrono::ceil<std::chrono::milliseconds>(timeout).count(),
                             options.request_id};
  boost::asio::post(
      *peer.context,
      [connection = peer.connection, call_id, callback = std::move(callback),
       settings = ClientConnection::CallSettings{Clock::now() + timeout, options.inactivity_timeout,
                                                 std::move(options.stop_token),
                                                 options.waits_for_slow_server,
                                                 std::move(options.delay_callback)},
       frame = encode_request_frame(call_id, header, request,
                                    std::move(options.attachment))]() mutable {
        try {
          if (!frame) return callback(frame.get_error());
          connection->start_call(call_id, frame.take_value(), std::move(settings), callback);
        } catch (const std::bad_alloc&) {
          if (callback && is_io_thread_recovery_enabled()) callback(make_allocation_error());
          throw;
        }
      });
}

void RpcClient::open_connection(const std::string& address) {
  const State::Peer& peer = state_->get_peer(address);
  boost::asio::post(*peer.context, [connection = peer.connection] { connection->open_channel(); });
}

bool RpcClient::is_connected(const std::string& address) const {
  const ClientConnection* connection = state_->find_connection(address);
  return connection != nullptr && connection->is_connected();
}

bool RpcClient::has_connect_failed(const std::string& address) const {
  const ClientConnection* connection = state_->find_connection(address);
  return connection != nullptr && connection->has_connect_failed();
}

bool RpcClient::has_called(const std::string& address) const {
  return state_->find_connection(address) != nullptr;
}

Duration RpcClient::get_inactivity_duration(const std::string& address) const {
  const ClientConnection* connection = state_->find_connection(address);
  return connection == nullptr ? Duration::zero() : connection->get_inactivity_duration();
}

Duration RpcClient::get_inactivity_allowance(const std::string& address) const {
  const ClientConnection* connection = state_->find_connection(address);
  return connection == nullptr ? Duration::zero() : connection->get_inactivity_allowance();
}

}  // namespace fidelis
