#include "rpc/handshake_queue.h"

#include <poll.h>

#include <boost/asio/post.hpp>

#include "base/metrics.h"

namespace fidelis {
namespace {

/// A new connection gets its first keepalive after one to two intervals, before its client hedges.
constexpr Duration kSweepInterval = 10ms;

bool has_peer_closed(HandshakeQueue::Socket& socket) {
  pollfd request{socket.native_handle(), POLLRDHUP, 0};
  return poll(&request, 1, 0) > 0;
}

}  // namespace

void HandshakeQueue::submit_socket(Socket socket) {
  boost::system::error_code error;
  const auto address = socket.remote_endpoint(error).address();
  if (error) return;
  if (queues_.empty()) boost::asio::post(socket.get_executor(), [this] { start_next_handshake(); });
  queues_[address].push_back({std::move(socket), Clock::now() + kSweepInterval});
}

void HandshakeQueue::start_next_handshake() {
  static Metric& handshake_count =
      get_counter("fidelis_rpc_handshakes_total", "TLS handshakes that this server has started.");
  auto queue = queues_.upper_bound(last_address_);
  if (queue == queues_.end()) queue = queues_.begin();
  last_address_ = queue->first;
  Socket socket = std::move(queue->second.front().socket);
  queue->second.pop_front();
  if (queue->second.empty()) queues_.erase(queue);
  if (!queues_.empty()) {
    send_keepalives();
    boost::asio::post(socket.get_executor(), [this] { start_next_handshake(); });
  }
  if (has_peer_closed(socket)) return;
  handshake_count.add_value();
  start_handshake_(std::move(socket));
}

void HandshakeQueue::send_keepalives() {
  const TimePoint now = Clock::now();
  if (now < next_sweep_time_) return;
  next_sweep_time_ = now + kSweepInterval;
  for (auto& [address, entries] : queues_) {
    for (Entry& entry : entries) {
      if (now < entry.keepalive_time) continue;
      entry.keepalive_time = now + (kHandshakeKeepaliveDelay / 2);
      // After an error, has_peer_closed() is true.
      send(entry.socket.native_handle(), &kHandshakeKeepaliveByte, 1, MSG_DONTWAIT | MSG_NOSIGNAL);
    }
  }
}

}  // namespace fidelis
