#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <deque>
#include <functional>
#include <map>

#include "base/time.h"

namespace fidelis {

/// A server sends this byte, which begins no TLS record, while a connection's handshake is queued.
inline constexpr uint8_t kHandshakeKeepaliveByte = 0;
/// What that byte announces, as a keepalive frame's `call_id` does.
inline constexpr Duration kHandshakeKeepaliveDelay = 2s;

/// Accepted connections of one event loop that wait for their TLS handshake. A step of a handshake
/// takes about a millisecond, so it runs one per few iterations of the loop, and a backlog does not
/// delay the heartbeats and votes of established connections. Handshakes that have begun go first,
/// and then new ones, for each remote IP address in turn. A connection that its client has
/// closed is dropped. Use it only on that loop, which it must outlive.
class HandshakeQueue {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  using StartFunction = std::function<void(HandshakeQueue&, Socket)>;

  HandshakeQueue(boost::asio::io_context& context, StartFunction start_handshake)
      : context_(context), start_handshake_(std::move(start_handshake)) {}

  void submit_socket(Socket socket);
  /// `step` continues a handshake whose client has answered.
  void submit_step(std::function<void()> step);

 private:
  struct Entry {
    Socket socket;
    TimePoint keepalive_time;
  };

  /// Runs the next step after `iteration_count` further iterations of the loop.
  void schedule_step(int iteration_count);
  void run_next_step();
  void start_next_handshake();
  void send_keepalives();

  boost::asio::io_context& context_;
  const StartFunction start_handshake_;
  bool is_step_scheduled_ = false;
  std::deque<std::function<void()>> steps_;
  /// No queue is empty.
  std::map<boost::asio::ip::address, std::deque<Entry>> queues_;
  boost::asio::ip::address last_address_;
  TimePoint next_sweep_time_;
};

}  // namespace fidelis
