#pragma once

#include <atomic>
#include <boost/asio/steady_timer.hpp>
#include <map>

#include "base/time.h"
#include "rpc/channel.h"
#include "rpc/handshake_queue.h"
#include "rpc/response_budget.h"
#include "rpc/rpc_server.h"

namespace fidelis {

/// Immutable while the server runs.
struct HandlerTable {
  struct Method {
    const MethodInfo* info;
    Access access;
    RpcServer::RawHandler handler;
  };

  /// Returns the method if `peer` may call it. Errors: kUnsupported; kPermissionDenied; those of
  /// `authorizer` and `admission_check`.
  Result<const Method*> authorize_method(const PeerIdentity& peer, std::string_view name) const;

  std::map<std::string, Method, std::less<>> methods;
  RpcServer::Authorizer authorizer;
  std::function<Status(const MethodInfo&)> admission_check = [](const MethodInfo&) {
    return Status();
  };
  RpcServer::RefusalObserver refusal_observer;
  std::shared_ptr<ResponseBudget> response_budget;
};

/// Dispatches the requests of one accepted connection. Use it only on its event loop.
class ServerConnection : public Channel::Listener,
                         public std::enable_shared_from_this<ServerConnection> {
 public:
  ServerConnection(const std::shared_ptr<boost::asio::io_context>& context,
                   std::shared_ptr<Channel> channel, HandshakeQueue& handshake_queue,
                   const HandlerTable& handler_table, uint64_t connection_id,
                   std::function<void()> on_close);

  void start_connection();
  void close_connection(const Error& error) { channel_->close_channel(error); }
  void fail_inadmissible_calls();
  void report_inadmissible_calls();
  /// Null until the handshake is complete.
  const PeerIdentity* get_peer() const { return peer_.get(); }
  /// Whether this is a user who has stopped receiving its responses.
  bool is_stalled() const;

  Status handle_handshake(const PeerIdentity& peer) override;
  void schedule_handshake_step(const std::function<void()>& step) override {
    handshake_queue_.submit_step(step);
  }
  void handle_input() override { schedule_keepalive(); }
  void handle_frame(Frame frame) override;
  void handle_close(const Error& error) override;
  bool is_accepting_frames() const override;

 private:
  class Call;
  /// Shared with the Call.
  struct CallFlags {
    std::stop_source stop_source;
    std::atomic<bool> is_queued = false;
  };
  struct OpenCall {
    const MethodInfo* method;
    std::shared_ptr<CallFlags> flags;
    size_t size_bytes;
    TimePoint deadline;
  };

  /// Counts intervals, which leaves out the time for which this process gets no CPU.
  void watch_handshake(Duration remaining_time);
  void finish_call(uint64_t call_id, EncodedFrame reply);
  void schedule_keepalive(Duration extra_delay = {});

  const std::weak_ptr<boost::asio::io_context> context_;
  const std::shared_ptr<Channel> channel_;
  HandshakeQueue& handshake_queue_;
  const HandlerTable& handler_table_;
  const uint64_t connection_id_;
  const std::function<void()> on_close_;
  /// Limits the handshake, and then paces the keepalives.
  boost::asio::steady_timer timer_;
  std::shared_ptr<const PeerIdentity> peer_;
  std::map<uint64_t, OpenCall> open_calls_;
  size_t open_call_bytes_ = 0;
  bool is_keepalive_scheduled_ = false;
  bool is_closed_ = false;
};

}  // namespace fidelis
