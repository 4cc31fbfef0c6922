#pragma once

#include <condition_variable>
#include <set>
#include <thread>

#include "base/mutex.h"
#include "base/random.h"
#include "executor/session.h"
#include "proto/coordinator.pb.h"
#include "rpc/access_control.h"

namespace fidelis {

/// Sends heartbeats to the coordinators in parallel, so that a dead one delays no other, and
/// applies the access list digests and coordinator addresses in their answers. The coordinators
/// that relay heartbeats to each other take turns in receiving them. Thread-safe.
class HeartbeatSender {
 public:
  /// All configured coordinators are tried while no voter answers. The first heartbeat is sent at
  /// once, and none while `make_request` fails. `session` and `access` must outlive the sender.
  HeartbeatSender(Session& session, AccessControl& access, Duration interval,
                  std::function<Result<proto::HeartbeatRequest>()> make_request);

  /// Sends the next heartbeat without waiting for the interval.
  void trigger_heartbeat();

 private:
  /// Shared with the callbacks of calls, which may outlive the sender.
  struct State {
    Mutex mutex;
    std::condition_variable_any condition;
    std::set<std::string> pending_addresses FIDELIS_GUARDED_BY(mutex);
    std::set<std::string> relaying_addresses FIDELIS_GUARDED_BY(mutex);
    /// Each with the time of its request.
    std::vector<std::pair<proto::HeartbeatResponse, TimePoint>> responses FIDELIS_GUARDED_BY(mutex);
    bool is_triggered FIDELIS_GUARDED_BY(mutex) = false;
  };

  void run_loop(const std::stop_token& stop_token);
  void send_heartbeats();
  /// Removes the relaying ones from `addresses`, and returns the one whose turn it is, or "".
  std::string select_relay(std::vector<std::string>& addresses);
  void send_heartbeat(const std::string& address, const proto::HeartbeatRequest& request);
  void apply_response(const proto::HeartbeatResponse& response, TimePoint request_time);

  Session& session_;
  AccessControl& access_;
  const Duration interval_;
  const std::function<Result<proto::HeartbeatRequest>()> make_request_;
  const std::shared_ptr<State> state_ = std::make_shared<State>();
  /// These are used only by `thread_`.
  TimePoint last_response_time_ = Clock::now();
  uint64_t applied_revision_ = 0;
  uint64_t relay_turn_ = generate_random_id();
  std::string relay_address_;
  std::jthread thread_;
};

}  // namespace fidelis
