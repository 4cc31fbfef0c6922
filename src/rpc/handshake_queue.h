#pragma once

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

/// Accepted connections of one event loop that wait for their TLS handshake. It starts one per
/// iteration of the loop, for each remote IP address in turn, so a backlog of handshakes does not
/// delay the heartbeats and votes of established connections. A connection that its client has
/// closed is dropped. Use it only on that loop, which it must outlive.
class HandshakeQueue {
 public:
  using Socket = boost::asio::ip::tcp::socket;

  explicit HandshakeQueue(std::function<void(Socket)> start_handshake)
      : start_handshake_(std::move(start_handshake)) {}

  void submit_socket(Socket socket);

 private:
  struct Entry {
    Socket socket;
    TimePoint keepalive_time;
  };

  void start_next_handshake();
  void send_keepalives();

  const std::function<void(Socket)> start_handshake_;
  /// No queue is empty. While there is one, a call of start_next_handshake() is posted.
  std::map<boost::asio::ip::address, std::deque<Entry>> queues_;
  boost::asio::ip::address last_address_;
  TimePoint next_sweep_time_;
};

}  // namespace fidelis
