#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <deque>
#include <functional>
#include <memory>

#include "base/time.h"
#include "rpc/frame.h"
#include "rpc/tls_context.h"

namespace fidelis {

/// Frames over one TLS connection. Use it only on the thread of its socket's event loop.
///
/// It drives OpenSSL directly, because asio::ssl::stream copies through a BIO pair and makes one
/// system call per 16 KiB record.
class Channel : public std::enable_shared_from_this<Channel> {
 public:
  /// No method is called after handle_close(), and none inside a call to the channel, except
  /// handle_close() inside close_channel().
  class Listener {
   public:
    virtual ~Listener() = default;
    /// Runs after the handshake and before each read. An error closes the channel.
    virtual Status check_peer(const PeerIdentity& peer) const;
    virtual Status handle_handshake(const PeerIdentity& peer) = 0;
    /// The server has queued this client's handshake. An error closes the channel.
    virtual Status handle_handshake_keepalive() { return {}; }
    /// `step` continues the handshake now that the socket is ready. It may run later.
    virtual void schedule_handshake_step(const std::function<void()>& step) { step(); }
    /// The peer has sent bytes.
    virtual void handle_input() = 0;
    virtual void handle_frame(Frame frame) = 0;
    virtual void handle_close(const Error& error) = 0;
    virtual bool is_accepting_frames() const { return true; }
  };

  enum class Side : uint8_t { kClient, kServer };

  Channel(boost::asio::ip::tcp::socket socket, SslPointer connection);

  /// Keeps `listener` until the channel closes.
  void start_channel(Side side, std::shared_ptr<Listener> listener);
  /// Frames wait for the handshake, and are dropped once the channel is closed.
  void send_frame(EncodedFrame frame);
  /// Continues after is_accepting_frames() has become true again.
  void resume_reading() { schedule_transfer(); }
  void close_channel(const Error& error);

  boost::asio::ip::tcp::socket& get_socket() { return socket_; }
  bool has_tls_input() const { return has_tls_input_; }
  size_t get_unsent_bytes() const { return unsent_bytes_; }
  /// Returns for how long the socket has accepted no more bytes.
  Duration get_write_stall_duration() const {
    return is_waiting_to_write_ ? Clock::now() - write_stall_time_ : Duration::zero();
  }
  bool has_partial_frame() const { return parser_.has_partial_frame(); }

 private:
  void schedule_transfer();
  /// A large write waits until the WriteQueue calls this with `has_write_turn`.
  void transfer_bytes(bool has_write_turn = false);
  /// Gives the socket's input to OpenSSL once the server has sent anything else.
  Status read_handshake_keepalives();
  void start_tls_input();
  Status advance_handshake();
  Status read_frames();
  Status write_frames(bool has_write_turn);
  void request_write_turn();
  Status encrypt_queued_bytes();
  /// Waits for input when `result` of an OpenSSL call says so, and otherwise describes it.
  Status handle_ssl_result(int result);
  void wait_for_socket(boost::asio::socket_base::wait_type type, bool Channel::* is_waiting);

  boost::asio::ip::tcp::socket socket_;
  /// Encrypted and not yet sent, from `ciphertext_offset_` on.
  Bytes ciphertext_;
  size_t ciphertext_offset_ = 0;
  SslPointer connection_;
  std::shared_ptr<Listener> listener_;
  PeerIdentity peer_;
  FrameParser parser_;
  std::deque<Buffer> plaintext_queue_;
  size_t unsent_bytes_ = 0;
  size_t bytes_since_key_update_ = 0;
  TimePoint write_stall_time_;
  bool has_tls_input_ = false;
  bool is_established_ = false;
  bool is_transfer_scheduled_ = false;
  bool is_waiting_to_read_ = false;
  bool is_waiting_to_write_ = false;
  bool is_waiting_for_turn_ = false;
};

}  // namespace fidelis
