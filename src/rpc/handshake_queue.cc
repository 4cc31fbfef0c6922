#include "rpc/handshake_queue.h"

#include <poll.h>

#include <boost/asio/post.hpp>

#include "base/metrics.h"

namespace fidelis {
namespace {

/// A new connection gets its first keepalive after one to two intervals, before its client hedges.
constexpr Duration kSweepInterval = 10ms;
/// A request takes three iterations from its arrival to its response, so it waits for one step.
constexpr int kIterationsPerStep = 4;

bool has_peer_closed(HandshakeQueue::Socket& socket) {
  pollfd request{socket.native_handle(), POLLRDHUP, 0};
  return poll(&request, 1, 0) > 0;
}

}  // namespace

void HandshakeQueue::submit_socket(Socket socket) {
  boost::system::error_code error;
  const auto address = socket.remote_endpoint(error).address();
  if (error) return;
  queues_[address].push_back({std::move(socket), Clock::now() + kSweepInterval});
  if (!std::exchange(is_step_scheduled_, true)) schedule_step(0);
}

void HandshakeQueue::submit_step(std::function<void()> step) {
  steps_.push_back(std::move(step));
  if (!std::exchange(is_step_scheduled_, true)) schedule_step(0);
}

void HandshakeQueue::schedule_step(int iteration_count) {
  boost::asio::post(context_, [this, iteration_count] {
    iteration_count > 0 ? schedule_step(iteration_count - 1) : run_next_step();
  });
}

void HandshakeQueue::run_next_step() {
  is_step_scheduled_ = !steps_.empty() || !queues_.empty();
  if (!is_step_scheduled_) return;
  if (steps_.empty()) {
    start_next_handshake();
  } else {
    const std::function<void()> step = std::move(steps_.front());
    steps_.pop_front();
    step();
  }
  send_keepalives();
  schedule_step(kIterationsPerStep - 1);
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
  if (has_peer_closed(socket)) return;
  handshake_count.add_value();
  start_handshake_(*this, std::move(socket));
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
