#include "rpc/server_connection.h"

#include <algorithm>
#include <boost/asio/post.hpp>

#include "base/log.h"
#include "rpc/wire_version.h"

namespace fidelis {
namespace {

namespace asio = boost::asio;

constexpr Duration kHandshakeTimeout = 20s;
constexpr Duration kHandshakeCheckInterval = 1s;
constexpr Duration kKeepaliveInterval = 40ms;
/// An overloaded server would otherwise spend its CPU on keepalives to the clients that wait.
constexpr Duration kFirstQueuedKeepaliveDelay = 1s;
constexpr Duration kLaterQueuedKeepaliveDelay = 4s;
constexpr size_t kMaxOpenCallCount = 1024;
constexpr size_t kMaxOpenCallBytes = 128 << 20;
constexpr size_t kMaxUnsentBytes = 32 << 20;
constexpr Duration kWriteStallTimeout = 5s;

}  // namespace

Result<const HandlerTable::Method*> HandlerTable::authorize_method(const PeerIdentity& peer,
                                                                   std::string_view name) const {
  const auto found = methods.find(name);
  if (found == methods.end()) {
    return make_error(ErrorCode::kUnsupported, "unknown method {}", name);
  }
  if ((static_cast<uint8_t>(found->second.access) & static_cast<uint8_t>(peer.role)) == 0) {
    return make_error(ErrorCode::kPermissionDenied,
                      "permission denied: user \"{}\" with role {} may not send {}", peer.name,
                      get_role_name(peer.role), name);
  }
  // This comes first, because a server that refuses calls may also lose its access lease.
  FIDELIS_TRY(admission_check(*found->second.info));
  if (authorizer) FIDELIS_TRY(authorizer(peer, *found->second.info));
  return &found->second;
}

/// Used on any thread, so it reaches its connection only by posting to the event loop.
class ServerConnection::Call : public ServerCall {
 public:
  Call(ServerConnection& connection, const Frame& request, const OpenCall& open_call)
      : context_(connection.context_),
        connection_(connection.weak_from_this()),
        peer_(connection.peer_),
        connection_id_(connection.connection_id_),
        call_id_(request.header.call_id),
        attachment_(request.attachment),
        request_id_(request.get_request_header().request_id),
        deadline_(open_call.deadline),
        flags_(open_call.flags),
        stop_token_(flags_->stop_source.get_token()) {
    if (peer_->role != Role::kServer && open_call.method->kind == MethodKind::kRead)
      response_budget_ = connection.handler_table_.response_budget;
  }
  ~Call() override {
    if (is_answered_) return;
    send_reply(encode_error_frame(call_id_, {ErrorCode::kUnavailable, "the request was dropped"}));
  }

  const PeerIdentity& get_peer() const override { return *peer_; }
  uint64_t get_connection_id() const override { return connection_id_; }
  const Buffer& get_attachment() const override { return attachment_; }
  const RequestId& get_request_id() const override { return request_id_; }
  TimePoint get_arrival_time() const override { return arrival_time_; }
  TimePoint get_deadline() const override { return deadline_; }
  const std::stop_token& get_stop_token() const override { return stop_token_; }
  void set_queued(bool is_queued) override { flags_->is_queued = is_queued; }

  void send_response(const google::protobuf::MessageLite& response,
                     Attachment attachment) override {
    auto frame = encode_response_frame(call_id_, response, std::move(attachment));
    frame ? send_reply(frame.take_value()) : send_error(frame.get_error());
  }
  void send_error(const Error& error) override { send_reply(encode_error_frame(call_id_, error)); }

 private:
  void send_reply(EncodedFrame reply) {
    const auto context = context_.lock();
    if (is_answered_.exchange(true) || !context) return;
    const Status status =
        response_budget_ ? response_budget_->reserve_frame(peer_->name, reply) : Status();
    if (!status) reply = encode_error_frame(call_id_, status.get_error());
    asio::post(*context, [weak_connection = connection_, call_id = call_id_, is_refused = !status,
                          reply = std::move(reply)]() mutable {
      if (const auto connection = weak_connection.lock()) {
        if (is_refused) connection->handler_table_.response_budget->request_memory();
        connection->finish_call(call_id, std::move(reply));
      }
    });
  }

  const std::weak_ptr<asio::io_context> context_;
  const std::weak_ptr<ServerConnection> connection_;
  const std::shared_ptr<const PeerIdentity> peer_;
  const uint64_t connection_id_;
  const uint64_t call_id_;
  const Buffer attachment_;
  const RequestId request_id_;
  const TimePoint arrival_time_ = Clock::now();
  const TimePoint deadline_;
  const std::shared_ptr<CallFlags> flags_;
  const std::stop_token stop_token_;
  /// Null unless the call is a user's read, which its client can repeat.
  std::shared_ptr<ResponseBudget> response_budget_;
  std::atomic<bool> is_answered_ = false;
};

ServerConnection::ServerConnection(const std::shared_ptr<asio::io_context>& context,
                                   std::shared_ptr<Channel> channel,
                                   HandshakeQueue& handshake_queue,
                                   const HandlerTable& handler_table, uint64_t connection_id,
                                   std::function<void()> on_close)
    : context_(context),
      channel_(std::move(channel)),
      handshake_queue_(handshake_queue),
      handler_table_(handler_table),
      connection_id_(connection_id),
      on_close_(std::move(on_close)),
      timer_(*context) {}

void ServerConnection::start_connection() {
  watch_handshake(kHandshakeTimeout);
  channel_->start_channel(Channel::Side::kServer, shared_from_this());
}

void ServerConnection::watch_handshake(Duration remaining_time) {
  if (peer_ || is_closed_) return;
  if (remaining_time <= Duration::zero()) {
    return close_connection({ErrorCode::kTimeout, "the handshake timed out"});
  }
  timer_.expires_after(kHandshakeCheckInterval);
  timer_.async_wait([self = shared_from_this(), remaining_time](boost::system::error_code) {
    self->watch_handshake(remaining_time - kHandshakeCheckInterval);
  });
}

Status ServerConnection::handle_handshake(const PeerIdentity& peer) {
  peer_ = std::make_shared<const PeerIdentity>(peer);
  timer_.cancel();
  return {};
}

void ServerConnection::handle_frame(Frame frame) {
  const uint64_t call_id = frame.header.call_id;
  const auto existing = open_calls_.find(call_id);
  if (frame.header.kind == FrameKind::kCancel) {
    if (existing != open_calls_.end()) existing->second.flags->stop_source.request_stop();
    return;
  }
  if (frame.header.kind == FrameKind::kKeepalive) {
    return channel_->send_frame(encode_empty_frame(FrameKind::kKeepalive, 0));
  }
  if (frame.header.kind != FrameKind::kRequest || existing != open_calls_.end()) {
    return close_connection({ErrorCode::kInvalidArgument, "unexpected frame"});
  }
  if (const Status status = check_client_wire_version(frame.header.version); !status) {
    // A node of another version repeats its heartbeat, and does not log the answer.
    static std::atomic<TimePoint> next_log_time;
    if (Clock::now() >= next_log_time.load()) {
      next_log_time = Clock::now() + 10s;
      log_warning("refusing peer={}: {}", peer_->name, status.get_error().message);
    }
    return channel_->send_frame(
        encode_error_frame(call_id, status.get_error(), frame.header.version));
  }
  const auto method = handler_table_.authorize_method(*peer_, frame.get_method());
  if (method.has_code(ErrorCode::kPermissionDenied) && handler_table_.refusal_observer) {
    handler_table_.refusal_observer(*peer_, frame.get_method(), method.get_error());
  }
  if (!method) return channel_->send_frame(encode_error_frame(call_id, method.get_error()));

  const OpenCall& open_call = open_calls_[call_id] = {
      (*method)->info, std::make_shared<CallFlags>(), frame.body.size() + frame.attachment.size(),
      Clock::now() + frame.get_request_header().get_timeout()};
  open_call_bytes_ += open_call.size_bytes;
  (*method)->handler(frame.get_message(), std::make_shared<Call>(*this, frame, open_call));
}

void ServerConnection::handle_close(const Error&) {
  is_closed_ = true;
  timer_.cancel();
  for (const auto& [call_id, call] : open_calls_) call.flags->stop_source.request_stop();
  on_close_();
}

bool ServerConnection::is_accepting_frames() const {
  return open_calls_.size() < kMaxOpenCallCount && open_call_bytes_ < kMaxOpenCallBytes &&
         channel_->get_unsent_bytes() < kMaxUnsentBytes;
}

bool ServerConnection::is_stalled() const {
  return peer_ && peer_->role != Role::kServer &&
         channel_->get_write_stall_duration() >= kWriteStallTimeout;
}

void ServerConnection::fail_inadmissible_calls() {
  std::vector<std::pair<uint64_t, Error>> refusals;
  for (const auto& [call_id, call] : open_calls_) {
    const Status status = handler_table_.admission_check(*call.method);
    if (!status) refusals.emplace_back(call_id, status.get_error());
  }
  for (const auto& [call_id, error] : refusals) {
    const std::shared_ptr<CallFlags> flags = open_calls_.at(call_id).flags;
    finish_call(call_id, encode_error_frame(call_id, error));
    flags->stop_source.request_stop();
  }
}

void ServerConnection::report_inadmissible_calls() {
  for (const auto& [call_id, call] : open_calls_) {
    const Status status = handler_table_.admission_check(*call.method);
    if (!status) channel_->send_frame(encode_delay_frame(call_id, status.get_error()));
  }
}

void ServerConnection::finish_call(uint64_t call_id, EncodedFrame reply) {
  const auto call = open_calls_.extract(call_id);
  // fail_inadmissible_calls() has answered it.
  if (call.empty()) return;
  open_call_bytes_ -= call.mapped().size_bytes;
  if (call.mapped().flags->stop_source.stop_requested()) return channel_->resume_reading();
  channel_->send_frame(std::move(reply));
}

void ServerConnection::schedule_keepalive(Duration extra_delay) {
  if (std::exchange(is_keepalive_scheduled_, true)) return;
  timer_.expires_after(kKeepaliveInterval + extra_delay);
  timer_.async_wait([self = shared_from_this(), extra_delay](boost::system::error_code) {
    self->is_keepalive_scheduled_ = false;
    Channel& channel = *self->channel_;
    if (self->is_closed_ || (self->open_calls_.empty() && !channel.has_partial_frame())) return;
    const TimePoint now = Clock::now();
    for (const auto& [call_id, call] : self->open_calls_) {
      if (now >= call.deadline) call.flags->stop_source.request_stop();
    }
    if (channel.get_unsent_bytes() != 0) return self->schedule_keepalive();
    const bool is_queued = !channel.has_partial_frame() &&
                           std::ranges::all_of(self->open_calls_, [](const auto& call) {
                             return call.second.flags->is_queued.load();
                           });
    const Duration queued_delay =
        extra_delay == Duration::zero() ? kFirstQueuedKeepaliveDelay : kLaterQueuedKeepaliveDelay;
    const Duration next_delay = is_queued ? queued_delay : Duration::zero();
    channel.send_frame(encode_empty_frame(FrameKind::kKeepalive, next_delay / 1ms));
    // The timers of an overloaded server are late.
    self->schedule_keepalive(next_delay / 2);
  });
}

}  // namespace fidelis
