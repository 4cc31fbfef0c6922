#pragma once

#include <atomic>
#include <boost/asio/steady_timer.hpp>
#include <map>
#include <optional>
#include <stop_token>

#include "base/time.h"
#include "rpc/channel.h"
#include "rpc/decaying_peak.h"
#include "rpc/host_resolver.h"

namespace fidelis {

/// The calls to one address. It connects whenever there is a call and no connection. Use it only
/// on its event loop, except for the const methods.
class ClientConnection : public Channel::Listener,
                         public std::enable_shared_from_this<ClientConnection> {
 public:
  using Callback = std::function<void(Result<Reply<Buffer>>)>;

  /// As in CallOptions.
  struct CallSettings {
    TimePoint deadline;
    Duration inactivity_timeout;
    std::stop_token stop_token;
    bool waits_for_slow_server;
    std::function<void(const Error&)> delay_callback;
  };

  ClientConnection(boost::asio::io_context& context, std::shared_ptr<TlsContext> tls,
                   std::shared_ptr<HostResolver> resolver, std::string address,
                   Duration inactivity_timeout, Duration handshake_queue_timeout,
                   bool accepts_revoked_server);

  /// Empties `callback` once the call is pending, which a failed allocation may prevent.
  void start_call(uint64_t call_id, EncodedFrame request, CallSettings settings,
                  Callback& callback);
  /// Starts connecting, unless there is a channel or the connection is stopped.
  void open_channel();
  /// Closes the channel and fails the pending calls.
  void fail_connection(const Error& error);
  /// Fails the pending calls and all later ones.
  void stop_connection();
  bool is_connected() const { return is_connected_; }
  bool has_connect_failed() const { return has_connect_failed_; }
  Duration get_inactivity_duration() const;
  Duration get_inactivity_allowance() const { return inactivity_allowance_; }

  Status check_peer(const PeerIdentity& peer) const override {
    return accepts_revoked_server_ ? Status() : Listener::check_peer(peer);
  }
  Status handle_handshake(const PeerIdentity& peer) override;
  Status handle_handshake_keepalive() override;
  void handle_input() override;
  void handle_frame(Frame frame) override;
  void handle_close(const Error& error) override;

 private:
  struct PendingCall {
    Callback callback;
    boost::asio::steady_timer timer;
    CallSettings settings;
    std::unique_ptr<std::stop_callback<std::function<void()>>> cancellation;
  };

  /// Fails a pending call with `error` and tells the server.
  void cancel_call(uint64_t call_id, const Error& error);
  /// Thread-safe.
  void post_cancellation(uint64_t call_id);
  void connect_after_lookup(const HostResolver::Lookup& lookup, uint16_t port);
  /// Tries `endpoints` in order, and waits for a free descriptor until `descriptor_deadline`.
  void connect_to_endpoints(std::vector<boost::asio::ip::tcp::endpoint> endpoints,
                            TimePoint descriptor_deadline);
  /// Thread-safe.
  bool close_if_idle();
  void restart_inactivity();
  void update_inactivity_allowance();
  bool is_host_responsive() const;
  /// Asks a server whose last call has ended after `inactivity` for a keepalive, which would show
  /// that it is only slow. Returns false if the connection is to be closed instead.
  bool request_keepalive(Duration inactivity);
  void finish_call(uint64_t call_id, Result<Reply<Buffer>> reply);
  void watch_inactivity();
  void check_inactivity();

  boost::asio::io_context& context_;
  const std::shared_ptr<TlsContext> tls_;
  const std::shared_ptr<HostResolver> resolver_;
  const std::string address_;
  const Duration inactivity_timeout_;
  const Duration handshake_queue_timeout_;
  const bool accepts_revoked_server_;
  boost::asio::steady_timer inactivity_timer_;
  std::shared_ptr<Channel> channel_;
  std::map<uint64_t, PendingCall> pending_calls_;
  /// When the server last sent something or a call began to wait; max() when none waits.
  std::atomic<TimePoint> inactivity_start_ = TimePoint::max();
  /// Of the calls that have ended since the server last sent something.
  Duration former_inactivity_{};
  /// Of the periods of inactivity that the server has ended.
  DecayingPeak peak_inactivity_;
  std::atomic<Duration> inactivity_allowance_{};
  /// From when the next inactivity check is overdue; max() when none is scheduled.
  std::atomic<TimePoint> stall_start_ = TimePoint::max();
  /// The server has announced that it may send no keepalive until then.
  TimePoint keepalive_delay_end_;
  /// When the server first reported that it has queued the handshake of `channel_`.
  std::optional<TimePoint> handshake_queue_time_;
  /// Selects the first of a host name's addresses to try, since one may drop all packets.
  size_t failed_connect_count_ = 0;
  std::atomic<bool> is_connected_ = false;
  std::atomic<bool> has_connect_failed_ = false;
  bool is_stopped_ = false;
  /// Of register_connection(), while the socket is connected.
  std::shared_ptr<void> registration_;
};

}  // namespace fidelis
