#include "rpc/client_connection.h"

#include <netinet/tcp.h>

#include <algorithm>
#include <boost/asio/post.hpp>

#include "base/allocation_failure.h"
#include "rpc/descriptor_limit.h"
#include "rpc/handshake_queue.h"
#include "rpc/host_port.h"
#include "rpc/io_threads.h"

namespace fidelis {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kInactivityCheckInterval = 100ms;
/// A check that is later than this shows that the I/O thread has stalled, alone or with its process
/// or machine. It has read nothing meanwhile, so the rest of the delay is not the server's
/// inactivity.
constexpr Duration kMaxCheckDelay = 50ms;
constexpr uint64_t kMaxKeepaliveDelayMilliseconds = 4000;
/// Shorter inactivity is the interval of the keepalives.
constexpr Duration kMinRecordedInactivity = 100ms;
constexpr Duration kInactivityHalfLife = 30s;
constexpr int kInactivityAllowanceFactor = 8;
constexpr Duration kMaxInactivityAllowance = 45s;
/// A connection that has been inactive for this long beyond its allowance is closed.
constexpr Duration kKeepaliveRequestTimeout = 16s;
constexpr Duration kDescriptorPollInterval = 10ms;
constexpr Duration kDescriptorTimeout = 500ms;

Error make_cancellation_error() { return {ErrorCode::kCancelled, "the call was cancelled"}; }

}  // namespace

ClientConnection::ClientConnection(asio::io_context& context, std::shared_ptr<TlsContext> tls,
                                   std::shared_ptr<HostResolver> resolver, std::string address,
                                   Duration inactivity_timeout, Duration handshake_queue_timeout,
                                   bool accepts_revoked_server)
    : context_(context),
      tls_(std::move(tls)),
      resolver_(std::move(resolver)),
      address_(std::move(address)),
      inactivity_timeout_(inactivity_timeout),
      handshake_queue_timeout_(handshake_queue_timeout),
      accepts_revoked_server_(accepts_revoked_server),
      inactivity_timer_(context),
      peak_inactivity_(kInactivityHalfLife) {}

void ClientConnection::start_call(uint64_t call_id, EncodedFrame request, CallSettings settings,
                                  Callback& callback) {
  if (is_stopped_) {
    callback(Error{ErrorCode::kCancelled, "the client is closing"});
    return;
  }
  if (settings.stop_token.stop_requested()) return callback(make_cancellation_error());
  if (pending_calls_.empty()) restart_inactivity();
  asio::steady_timer timer(context_, settings.deadline);
  PendingCall& call =
      pending_calls_.emplace(call_id, PendingCall{nullptr, std::move(timer), std::move(settings)})
          .first->second;
  call.callback.swap(callback);
  call.timer.async_wait([self = shared_from_this(), call_id](error_code error) {
    if (error) return;
    self->cancel_call(call_id, make_error(ErrorCode::kTimeout, "{}: timed out", self->address_));
  });
  if (call.settings.stop_token.stop_possible()) {
    call.cancellation = std::make_unique<std::stop_callback<std::function<void()>>>(
        call.settings.stop_token, [this, call_id] { post_cancellation(call_id); });
  }
  if (stall_start_.load() == TimePoint::max()) watch_inactivity();
  open_channel();
  if (channel_) channel_->send_frame(std::move(request));
}

void ClientConnection::post_cancellation(uint64_t call_id) {
  // Destructors request stops. Without memory for this, the call runs to its end.
  std::ignore = catch_allocation_failure([&] {
    asio::post(context_, [weak_self = weak_from_this(), call_id] {
      if (const auto self = weak_self.lock()) self->cancel_call(call_id, make_cancellation_error());
    });
    return Status();
  });
}

void ClientConnection::cancel_call(uint64_t call_id, const Error& error) {
  if (!pending_calls_.contains(call_id)) return;
  const Duration inactivity = get_inactivity_duration();
  const bool waits_for_slow_server = pending_calls_.at(call_id).settings.waits_for_slow_server;
  // Calls that always end before the inactivity timeout would otherwise keep a dead connection, and
  // its growing queue, for as long as TCP retransmits.
  const bool is_abandoned = pending_calls_.size() == 1 && inactivity > inactivity_timeout_ / 8;
  // An overloaded server then skips the handshake of a hedge that is no longer needed.
  const bool is_handshake_unused = pending_calls_.size() == 1 &&
                                   error.code == ErrorCode::kCancelled &&
                                   !channel_->has_tls_input();
  channel_->send_frame(encode_empty_frame(FrameKind::kCancel, call_id));
  finish_call(call_id, error);
  if (is_handshake_unused ||
      (is_abandoned && !(waits_for_slow_server && request_keepalive(inactivity)))) {
    fail_connection(error);
  }
}

bool ClientConnection::request_keepalive(Duration inactivity) {
  former_inactivity_ += inactivity;
  if (!is_host_responsive() ||
      former_inactivity_ >= get_inactivity_allowance() + kKeepaliveRequestTimeout) {
    peak_inactivity_.clear_durations();
    return false;
  }
  channel_->send_frame(encode_empty_frame(FrameKind::kKeepalive, 0));
  return true;
}

bool ClientConnection::is_host_responsive() const {
  tcp_info info{};
  socklen_t size = sizeof(info);
  return channel_ &&
         getsockopt(channel_->get_socket().native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) ==
             0 &&
         info.tcpi_state == TCP_ESTABLISHED && info.tcpi_retransmits == 0;
}

void ClientConnection::update_inactivity_allowance() {
  const Duration allowance =
      std::min(kInactivityAllowanceFactor * peak_inactivity_.get_duration(Clock::now()),
               kMaxInactivityAllowance);
  inactivity_allowance_ =
      allowance > kMinRecordedInactivity && is_host_responsive() ? allowance : Duration::zero();
}

void ClientConnection::stop_connection() {
  is_stopped_ = true;
  inactivity_timer_.cancel();
  fail_connection({ErrorCode::kCancelled, "the client is closing"});
}

Duration ClientConnection::get_inactivity_duration() const {
  // In this order, a concurrent check_inactivity() can only shorten the result.
  const TimePoint now = Clock::now();
  const TimePoint end = std::min(now, stall_start_.load());
  return end - std::min(end, inactivity_start_.load());
}

Status ClientConnection::handle_handshake(const PeerIdentity& peer) {
  // An overloaded server has yet to verify the certificate of this client.
  if (handshake_queue_time_) keepalive_delay_end_ = Clock::now() + kHandshakeKeepaliveDelay;
  handle_input();
  if (peer.role == Role::kServer) return {};
  return make_error(ErrorCode::kPermissionDenied, "peer \"{}\" has role {}, expected server",
                    peer.name, get_role_name(peer.role));
}

Status ClientConnection::handle_handshake_keepalive() {
  const TimePoint now = Clock::now();
  if (!handshake_queue_time_) handshake_queue_time_ = now;
  keepalive_delay_end_ = now + kHandshakeKeepaliveDelay;
  handle_input();
  if (now - *handshake_queue_time_ < handshake_queue_timeout_) return {};
  return make_error(ErrorCode::kBusy, "the server is overloaded: no handshake for {:.0f} s",
                    convert_to_seconds(handshake_queue_timeout_));
}

void ClientConnection::handle_input() {
  const Duration inactivity = std::exchange(former_inactivity_, {}) + get_inactivity_duration();
  if (inactivity > kMinRecordedInactivity) {
    peak_inactivity_.record_duration(inactivity, Clock::now());
    update_inactivity_allowance();
  }
  if (!pending_calls_.empty()) restart_inactivity();
}

void ClientConnection::restart_inactivity() {
  inactivity_start_ = std::max(Clock::now(), keepalive_delay_end_);
}

void ClientConnection::handle_frame(Frame frame) {
  if (frame.header.kind == FrameKind::kResponse) {
    finish_call(frame.header.call_id, Reply<Buffer>{frame.get_message(), frame.attachment});
  } else if (frame.header.kind == FrameKind::kError) {
    finish_call(frame.header.call_id, frame.get_error());
  } else if (frame.header.kind == FrameKind::kDelay) {
    const auto call = pending_calls_.find(frame.header.call_id);
    if (call == pending_calls_.end()) return;
    const auto& delay_callback = call->second.settings.delay_callback;
    delay_callback ? delay_callback(frame.get_error())
                   : cancel_call(call->first, frame.get_error());
  } else if (frame.header.kind == FrameKind::kKeepalive) {
    keepalive_delay_end_ =
        Clock::now() +
        std::chrono::milliseconds(std::min(frame.header.call_id, kMaxKeepaliveDelayMilliseconds));
    handle_input();
  }
}

void ClientConnection::handle_close(const Error& error) {
  channel_ = nullptr;
  registration_ = nullptr;
  is_connected_ = false;
  keepalive_delay_end_ = {};
  former_inactivity_ = {};
  inactivity_allowance_ = Duration::zero();
  handshake_queue_time_.reset();
  while (!pending_calls_.empty()) {
    finish_call(pending_calls_.begin()->first, error.add_context(address_));
  }
}

void ClientConnection::open_channel() {
  if (channel_ || is_stopped_) return;
  const Result<HostPort> target = parse_host_port(address_);
  if (!target) return handle_close(target.get_error());
  channel_ = std::make_shared<Channel>(tcp::socket(context_), tls_->create_connection());

  error_code error;
  const asio::ip::address numeric_address = asio::ip::make_address(target->host, error);
  if (!error)
    return connect_to_endpoints({{numeric_address, target->port}},
                                Clock::now() + kDescriptorTimeout);
  const Result<HostResolver::Lookup> lookup = resolver_->start_lookup(target->host);
  lookup ? connect_after_lookup(*lookup, target->port) : fail_connection(lookup.get_error());
}

void ClientConnection::connect_after_lookup(const HostResolver::Lookup& lookup, uint16_t port) {
  // The lookup's thread may outlive this event loop, so it cannot post to it.
  auto timer = std::make_shared<asio::steady_timer>(
      context_, std::clamp<Duration>((Clock::now() - lookup.start_time) / 4, 200us, 50ms));
  timer->async_wait([self = shared_from_this(), channel = channel_, timer, lookup,
                     port](error_code) {
    if (self->channel_ != channel) return;
    const std::optional<Result<HostAddresses>> addresses = lookup.poll_result();
    if (!addresses) return self->connect_after_lookup(lookup, port);
    if (!*addresses) return self->fail_connection(addresses->get_error());
    std::vector<tcp::endpoint> endpoints;
    for (const asio::ip::address& address : **addresses) endpoints.emplace_back(address, port);
    std::ranges::rotate(
        endpoints,
        endpoints.begin() + static_cast<ptrdiff_t>(self->failed_connect_count_ % endpoints.size()));
    self->connect_to_endpoints(std::move(endpoints), Clock::now() + kDescriptorTimeout);
  });
}

void ClientConnection::connect_to_endpoints(std::vector<tcp::endpoint> endpoints,
                                            TimePoint descriptor_deadline) {
  const tcp::endpoint endpoint = endpoints.front();
  tcp::socket& socket = channel_->get_socket() = tcp::socket(context_);
  error_code open_error;
  socket.open(endpoint.protocol(), open_error);  // NOLINT(bugprone-unused-return-value)
  keep_descriptors_free(socket.native_handle());
  const bool can_wait = Clock::now() < descriptor_deadline;
  if (open_error == asio::error::no_descriptors ||
      (can_wait && is_reserved_descriptor(socket.native_handle()))) {
    if (!can_wait) return fail_connection(make_descriptor_limit_error());
    socket = tcp::socket(context_);
    auto timer = std::make_shared<asio::steady_timer>(context_, kDescriptorPollInterval);
    return timer->async_wait([self = shared_from_this(), channel = channel_, timer, endpoints,
                              descriptor_deadline](error_code) {
      if (self->channel_ == channel) self->connect_to_endpoints(endpoints, descriptor_deadline);
    });
  }
  endpoints.erase(endpoints.begin());
  // After any other `open_error`, this opens the socket again and reports that error.
  socket.async_connect(endpoint, [self = shared_from_this(), channel = channel_, endpoints,
                                  descriptor_deadline](error_code error) {
    if (self->channel_ != channel) return;
    if (error && !endpoints.empty())
      return self->connect_to_endpoints(endpoints, descriptor_deadline);
    if (error) return self->fail_connection({ErrorCode::kUnavailable, error.message()});
    self->registration_ =
        register_connection([connection = self.get()] { return connection->close_if_idle(); });
    self->is_connected_ = true;
    self->has_connect_failed_ = false;
    channel->start_channel(Channel::Side::kClient, self);
  });
}

bool ClientConnection::close_if_idle() {
  if (inactivity_start_.load() != TimePoint::max()) return false;
  asio::post(context_, [weak_self = weak_from_this()] {
    const auto self = weak_self.lock();
    if (self && self->pending_calls_.empty())
      self->fail_connection({ErrorCode::kCancelled, "idle"});
  });
  return true;
}

void ClientConnection::fail_connection(const Error& error) {
  if (channel_ && !registration_) {
    ++failed_connect_count_;
    has_connect_failed_ = channel_->get_socket().is_open();
  }
  if (const std::shared_ptr<Channel> channel = channel_) channel->close_channel(error);
  // A channel that is still connecting has no listener to notify.
  handle_close(error);
}

void ClientConnection::finish_call(uint64_t call_id, Result<Reply<Buffer>> reply) {
  const auto call = pending_calls_.extract(call_id);
  if (call.empty()) return;
  if (pending_calls_.empty()) inactivity_start_ = TimePoint::max();
  try {
    call.mapped().callback(std::move(reply));
  } catch (const std::bad_alloc&) {
    if (!is_io_thread_recovery_enabled()) throw;
    call.mapped().callback(make_allocation_error());
  }
}

void ClientConnection::watch_inactivity() {
  inactivity_timer_.expires_after(kInactivityCheckInterval);
  try {
    inactivity_timer_.async_wait(
        [self = shared_from_this()](error_code) { self->check_inactivity(); });
  } catch (const std::bad_alloc&) {
    stall_start_ = TimePoint::max();
    throw;
  }
  stall_start_ = inactivity_timer_.expiry() + kMaxCheckDelay;
}

void ClientConnection::check_inactivity() {
  update_inactivity_allowance();
  if (pending_calls_.empty()) {
    stall_start_ = TimePoint::max();
    return;
  }
  const TimePoint now = Clock::now();
  const Duration inactivity = get_inactivity_duration();
  if (now > stall_start_.load())
    inactivity_start_ = std::max(now - inactivity, keepalive_delay_end_);
  watch_inactivity();
  for (auto next = pending_calls_.begin(); next != pending_calls_.end();) {
    const auto& [call_id, call] = *next++;
    const Duration timeout = std::min(call.settings.inactivity_timeout, inactivity_timeout_);
    const Duration allowance =
        call.settings.waits_for_slow_server ? get_inactivity_allowance() : Duration::zero();
    if (inactivity < std::max(timeout, allowance)) continue;
    cancel_call(call_id,
                make_error(allowance > timeout ? ErrorCode::kBusy : ErrorCode::kUnavailable,
                           "{}: no response for {:.1f} s", address_,
                           convert_to_seconds(std::max(timeout, allowance))));
  }
}

}  // namespace fidelis
