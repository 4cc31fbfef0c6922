#include "node/heartbeat_sender.h"

namespace fidelis {
namespace {

/// Includes the time for which this node gets no CPU. A dead coordinator is detected by its
/// inactivity.
constexpr Duration kCallTimeout = 30s;
/// Without an answer for this long, every voter may have been replaced.
constexpr Duration kStandbyDelay = 5s;
/// Used between the start and the first answer, for at most kStandbyDelay.
constexpr Duration kStartupInterval = 250ms;

}  // namespace

HeartbeatSender::HeartbeatSender(Session& session, AccessControl& access, Duration interval,
                                 std::function<Result<proto::HeartbeatRequest>()> make_request)
    : session_(session),
      access_(access),
      interval_(interval),
      make_request_(std::move(make_request)),
      thread_([this](const std::stop_token& stop_token) { run_loop(stop_token); }) {}

void HeartbeatSender::trigger_heartbeat() {
  const MutexLock lock(state_->mutex);
  state_->is_triggered = true;
  state_->condition.notify_all();
}

void HeartbeatSender::run_loop(const std::stop_token& stop_token) {
  TimePoint next_send_time = Clock::now();
  while (true) {
    MutexLock lock(state_->mutex);
    state_->condition.wait_until(state_->mutex, stop_token, next_send_time,
                                 [&]() FIDELIS_REQUIRES(state_->mutex) {
                                   return state_->is_triggered || !state_->responses.empty();
                                 });
    if (stop_token.stop_requested()) return;
    const bool is_due =
        std::exchange(state_->is_triggered, false) || Clock::now() >= next_send_time;
    const auto responses = std::exchange(state_->responses, {});
    lock.unlock();

    for (const auto& [response, request_time] : responses) apply_response(response, request_time);
    if (!is_due) continue;
    send_heartbeats();
    const bool is_starting =
        applied_revision_ == 0 && Clock::now() < last_response_time_ + kStandbyDelay;
    next_send_time =
        Clock::now() + (is_starting ? std::min(kStartupInterval, interval_) : interval_);
  }
}

void HeartbeatSender::send_heartbeats() {
  Result<proto::HeartbeatRequest> request = make_request_();
  if (!request) return;
  std::vector<std::string> addresses = session_.get_coordinator_addresses();
  if (Clock::now() > last_response_time_ + kStandbyDelay + interval_) {
    // The initial voters may have become standbys too.
    const SessionConfig& config = session_.get_config();
    for (const auto* fallback : {&config.coordinator_addresses, &config.standby_addresses}) {
      for (const std::string& address : *fallback) {
        if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
      }
    }
  }
  relay_address_ = select_relay(addresses);
  for (const std::string& address : addresses) send_heartbeat(address, *request);
  if (relay_address_.empty()) return;
  request->set_needs_relay(true);
  send_heartbeat(relay_address_, *request);
}

std::string HeartbeatSender::select_relay(std::vector<std::string>& addresses) {
  const MutexLock lock(state_->mutex);
  std::set<std::string>& relaying_addresses = state_->relaying_addresses;
  // The last heartbeat may have reached nobody, and the next relay may have failed with that one.
  if (!relay_address_.empty() && !relaying_addresses.contains(relay_address_)) {
    relaying_addresses.clear();
  }
  std::vector<std::string> relays;
  std::erase_if(addresses, [&](const std::string& address) FIDELIS_REQUIRES(state_->mutex) {
    if (relaying_addresses.contains(address)) relays.push_back(address);
    return relaying_addresses.contains(address);
  });
  return relays.empty() ? "" : relays[relay_turn_++ % relays.size()];
}

void HeartbeatSender::send_heartbeat(const std::string& address,
                                     const proto::HeartbeatRequest& request) {
  {
    const MutexLock lock(state_->mutex);
    if (!state_->pending_addresses.insert(address).second) return;
    state_->relaying_addresses.erase(address);
  }
  session_.get_rpc_client().start_call<proto::HeartbeatResponse>(
      address, request, {.timeout = kCallTimeout, .waits_for_slow_server = true},
      [state = state_, address, request_time = Clock::now()](auto reply) {
        const MutexLock lock(state->mutex);
        state->pending_addresses.erase(address);
        if (!reply) return;
        if (reply->message.is_relaying()) state->relaying_addresses.insert(address);
        state->responses.emplace_back(std::move(reply->message), request_time);
        state->condition.notify_all();
      });
}

void HeartbeatSender::apply_response(const proto::HeartbeatResponse& response,
                                     TimePoint request_time) {
  if (!response.access_list_digest().empty()) {
    access_.compare_digest(response.access_list_digest(), request_time);
  }
  // A coordinator that knows this node is about to store records on it.
  access_.request_missing_reports();

  // A partitioned coordinator answers with an old list of voters. A catalog that was recovered
  // starts at a low revision, which is accepted once no other has answered for a while.
  const bool is_current = response.revision() >= applied_revision_ ||
                          Clock::now() > last_response_time_ + kStandbyDelay;
  const auto& addresses = response.coordinator_addresses();
  if (!is_current || addresses.empty()) return;
  session_.set_coordinator_addresses({addresses.begin(), addresses.end()});
  applied_revision_ = response.revision();
  last_response_time_ = Clock::now();
}

}  // namespace fidelis
