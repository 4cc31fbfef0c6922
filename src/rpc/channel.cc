#include "rpc/channel.h"

#include <netinet/tcp.h>
#include <openssl/err.h>

#include <boost/asio/post.hpp>

#include "base/allocation_failure.h"
#include "base/byte_io.h"
#include "rpc/handshake_queue.h"
#include "rpc/openssl_scope.h"
#include "rpc/server_trust.h"
#include "rpc/wire_version.h"
#include "rpc/write_queue.h"

namespace fidelis {
namespace {

namespace asio = boost::asio;

/// Ciphertext per send(2): large enough to amortize the call, small enough to stay in cache.
constexpr size_t kSendBatchBytes = 256 << 10;
/// Bytes that one connection moves before the others on its thread get a turn.
constexpr size_t kTurnBytes = WriteQueue::kMaxWriteBytes;
/// More than this waits in the WriteQueue.
constexpr size_t kMaxImmediateWriteBytes = 64 << 10;
/// Far below the limit of one AES-GCM key, which a connection between servers would reach.
constexpr size_t kKeyUpdateBytes = 64 << 20;
constexpr int kKeepaliveIdleSeconds = 60;

/// An idle connection holds no send buffer, so those of one thread pass this one on.
Bytes& get_spare_ciphertext() {
  thread_local Bytes spare;
  return spare;
}

/// A BIO that appends to the Bytes in its data pointer.
const BIO_METHOD* get_append_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "append");
    BIO_meth_set_write(created, [](BIO* bio, const char* data, int size) {
      append_bytes(*static_cast<Bytes*>(BIO_get_data(bio)),
                   view_as_bytes({data, static_cast<size_t>(size)}));
      return size;
    });
    BIO_meth_set_ctrl(created, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return created;
  }();
  return method;
}

/// Whether the peer or this side has rejected a certificate, which a retry cannot change.
bool is_certificate_error(unsigned long code) {
  const int reason = ERR_GET_REASON(code);
  return ERR_GET_LIB(code) == ERR_LIB_SSL &&
         (reason == SSL_R_CERTIFICATE_VERIFY_FAILED || reason >= SSL_AD_REASON_OFFSET) &&
         reason != SSL_R_SSLV3_ALERT_BAD_RECORD_MAC && reason != SSL_R_TLSV1_ALERT_DECODE_ERROR;
}

}  // namespace

Status Channel::Listener::check_peer(const PeerIdentity& peer) const {
  return check_connection_peer(peer);
}

Channel::Channel(asio::ip::tcp::socket socket, SslPointer connection)
    : socket_(std::move(socket)), connection_(std::move(connection)) {}

void Channel::start_channel(Side side, std::shared_ptr<Listener> listener) {
  listener_ = std::move(listener);
  const int descriptor = socket_.native_handle();
  const int enabled = 1;
  fcntl(descriptor, F_SETFL, O_NONBLOCK);
  fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  setsockopt(descriptor, SOL_SOCKET, SO_KEEPALIVE, &enabled, sizeof(enabled));
  setsockopt(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, &kKeepaliveIdleSeconds, sizeof(int));

  const OpenSslScope openssl_scope;
  BIO* output = BIO_new(get_append_method());
  BIO_set_data(output, &ciphertext_);
  BIO_set_init(output, 1);
  SSL_set_bio(connection_.get(), BIO_new(BIO_s_mem()), output);
  if (side == Side::kServer) start_tls_input();
  side == Side::kServer ? SSL_set_accept_state(connection_.get())
                        : SSL_set_connect_state(connection_.get());
  schedule_transfer();
}

void Channel::send_frame(EncodedFrame frame) {
  for (Buffer& part : frame) {
    unsent_bytes_ += part.size();
    if (!part.empty()) plaintext_queue_.push_back(std::move(part));
  }
  schedule_transfer();
}

void Channel::close_channel(const Error& error) {
  boost::system::error_code ignored;
  socket_.close(ignored);  // NOLINT(bugprone-unused-return-value): it repeats `ignored`.
  plaintext_queue_.clear();
  if (const auto listener = std::exchange(listener_, nullptr)) listener->handle_close(error);
}

void Channel::schedule_transfer() {
  if (!listener_ || std::exchange(is_transfer_scheduled_, true)) return;
  asio::post(socket_.get_executor(), [self = shared_from_this()] {
    self->is_transfer_scheduled_ = false;
    self->transfer_bytes();
  });
}

void Channel::transfer_bytes(bool has_write_turn) {
  if (!listener_) return;
  const OpenSslScope openssl_scope;
  Status read_status = is_established_ ? listener_->check_peer(peer_) : advance_handshake();
  if (read_status && is_established_ && !is_waiting_to_read_) {
    read_status = catch_allocation_failure([this] { return read_frames(); });
  }
  if (!listener_) return;
  if (!read_status) plaintext_queue_.clear();
  // Also after an error, so that the peer receives the alert that explains it.
  const Status write_status =
      catch_allocation_failure([&] { return write_frames(has_write_turn); });
  if (!read_status) {
    close_channel(read_status.get_error());
  } else if (!write_status) {
    // A peer that refuses the connection sends its reason and resets it.
    const Status final_status = is_established_ ? read_frames() : Status();
    close_channel((final_status ? write_status : final_status).get_error());
  }
}

Status Channel::read_handshake_keepalives() {
  while (!has_tls_input_) {
    uint8_t byte = 0;
    const ssize_t count = recv(socket_.native_handle(), &byte, 1, MSG_PEEK);
    if (count < 0 && errno == EAGAIN) break;
    if (count < 0) return Error{ErrorCode::kUnavailable, std::generic_category().message(errno)};
    if (count == 0 || byte != kHandshakeKeepaliveByte) {
      start_tls_input();
    } else {
      recv(socket_.native_handle(), &byte, 1, 0);
      FIDELIS_TRY(listener_->handle_handshake_keepalive());
    }
  }
  return {};
}

void Channel::start_tls_input() {
  has_tls_input_ = true;
  SSL_set0_rbio(connection_.get(), BIO_new_socket(socket_.native_handle(), BIO_NOCLOSE));
}

Status Channel::advance_handshake() {
  FIDELIS_TRY(read_handshake_keepalives());
  ERR_clear_error();
  const int result = SSL_do_handshake(connection_.get());
  if (result != 1) return handle_ssl_result(result);
  peer_ = FIDELIS_TRY(get_peer_identity(*connection_));
  FIDELIS_TRY(listener_->check_peer(peer_));
  FIDELIS_TRY(listener_->handle_handshake(peer_));
  if (SSL_is_server(connection_.get()) == 0) FIDELIS_TRY(check_server_wire_version(*connection_));
  is_established_ = true;
  return {};
}

Status Channel::read_frames() {
  const std::shared_ptr<Listener> listener = listener_;
  ERR_clear_error();
  for (size_t turn_bytes = 0; listener_ && listener->is_accepting_frames();) {
    if (turn_bytes >= kTurnBytes) {
      schedule_transfer();
      break;
    }
    const MutableByteSpan space = parser_.get_free_space();
    const int result = SSL_read(connection_.get(), space.data(), static_cast<int>(space.size()));
    if (result <= 0) return handle_ssl_result(result);
    std::optional<Frame> frame = FIDELIS_TRY(parser_.commit_bytes(result));
    if (turn_bytes == 0) listener->handle_input();
    turn_bytes += result;
    if (!frame) continue;
    listener->handle_frame(std::move(*frame));
    // Another recv(2) would most often find nothing.
    if (listener_ && SSL_has_pending(connection_.get()) == 0) {
      wait_for_socket(asio::socket_base::wait_read, &Channel::is_waiting_to_read_);
      break;
    }
  }
  return {};
}

void Channel::request_write_turn() {
  if (is_waiting_for_turn_) return;
  WriteQueue::submit_write(socket_.get_executor(), this, std::min(unsent_bytes_, kTurnBytes),
                           [self = shared_from_this()] {
                             self->is_waiting_for_turn_ = false;
                             self->transfer_bytes(/*has_write_turn=*/true);
                           });
  is_waiting_for_turn_ = true;
}

Status Channel::write_frames(bool has_write_turn) {
  for (size_t turn_bytes = 0; !is_waiting_to_write_;) {
    if (ciphertext_offset_ == ciphertext_.size()) {
      ciphertext_offset_ = 0;
      ciphertext_.clear();
      if (!is_established_ || plaintext_queue_.empty()) {
        if (ciphertext_.capacity() > get_spare_ciphertext().capacity()) {
          ciphertext_.swap(get_spare_ciphertext());
        }
        ciphertext_.shrink_to_fit();
        break;
      }
      if (has_write_turn ? turn_bytes >= kTurnBytes : unsent_bytes_ > kMaxImmediateWriteBytes) {
        request_write_turn();
        break;
      }
      FIDELIS_TRY(encrypt_queued_bytes());
    }
    const ssize_t count = send(socket_.native_handle(), ciphertext_.data() + ciphertext_offset_,
                               ciphertext_.size() - ciphertext_offset_, MSG_NOSIGNAL);
    if (count >= 0) {
      ciphertext_offset_ += count;
      turn_bytes += count;
    } else if (errno == EAGAIN) {
      write_stall_time_ = Clock::now();
      wait_for_socket(asio::socket_base::wait_write, &Channel::is_waiting_to_write_);
    } else if (errno != EINTR) {
      return Error{ErrorCode::kUnavailable, std::generic_category().message(errno)};
    }
  }
  return {};
}

Status Channel::encrypt_queued_bytes() {
  const size_t batch_bytes = std::min(unsent_bytes_, kSendBatchBytes);
  if (ciphertext_.capacity() == 0) ciphertext_.swap(get_spare_ciphertext());
  ciphertext_.reserve(batch_bytes + batch_bytes / 16 + 256);
  while (!plaintext_queue_.empty() && ciphertext_.size() < kSendBatchBytes) {
    Buffer& part = plaintext_queue_.front();
    const size_t size = std::min(part.size(), kSendBatchBytes - ciphertext_.size());
    if (SSL_write(connection_.get(), part.data(), static_cast<int>(size)) <= 0) {
      return Error{ErrorCode::kUnavailable, take_openssl_error()};
    }
    bytes_since_key_update_ += size;
    if (bytes_since_key_update_ >= kKeyUpdateBytes) {
      bytes_since_key_update_ = 0;
      if (SSL_key_update(connection_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1 ||
          SSL_do_handshake(connection_.get()) != 1) {
        return Error{ErrorCode::kUnavailable, take_openssl_error()};
      }
    }
    unsent_bytes_ -= size;
    part = part.get_slice(size, part.size() - size);
    if (part.empty()) plaintext_queue_.pop_front();
  }
  // Reading may have stopped because too much was unsent.
  if (!is_waiting_to_read_) schedule_transfer();
  return {};
}

Status Channel::handle_ssl_result(int result) {
  if (SSL_get_error(connection_.get(), result) == SSL_ERROR_WANT_READ) {
    wait_for_socket(asio::socket_base::wait_read, &Channel::is_waiting_to_read_);
    return {};
  }
  if (!is_certificate_error(ERR_peek_error())) {
    return Error{ErrorCode::kUnavailable, take_openssl_error()};
  }
  const long verify_result = SSL_get_verify_result(connection_.get());
  return make_error(ErrorCode::kPermissionDenied, "TLS refused: {}{}", take_openssl_error(),
                    verify_result == X509_V_OK
                        ? ""
                        : fmt::format(" ({})", X509_verify_cert_error_string(verify_result)));
}

void Channel::wait_for_socket(asio::socket_base::wait_type type, bool Channel::* is_waiting) {
  if (std::exchange(this->*is_waiting, true)) return;
  socket_.async_wait(type, [self = shared_from_this(), is_waiting](boost::system::error_code) {
    self.get()->*is_waiting = false;
    if (self->is_established_ || !self->listener_) return self->transfer_bytes();
    self->listener_->schedule_handshake_step([self] { self->transfer_bytes(); });
  });
}

}  // namespace fidelis
