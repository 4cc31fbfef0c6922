#include "executor/coordinator_call.h"

#include <fmt/format.h>

#include <algorithm>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <span>

#include "base/log.h"
#include "base/mutex.h"
#include "base/random.h"
#include "base/text.h"
#include "executor/tuning.h"
#include "proto/access.pb.h"
#include "reed_solomon/reed_solomon.h"
#include "rpc/descriptor_limit.h"

namespace fidelis {
namespace {

/// No wait of a CoordinatorCall lasts over 1 s.
constexpr Duration kMinPauseDuration = 4s;
/// Each extension leaves twice as much time as the slow call had.
constexpr int kTimeoutExtensionFactor = 3;
constexpr Duration kMinSlowCallDuration = 1s;
/// A kBusy that takes this long has waited in a queue.
constexpr Duration kMinQueueDuration = 2500ms;
constexpr Duration kMaxExtendedTimeout = 10min;
/// From the start of a scan's request, for voters that accept its connections and send nothing.
constexpr Duration kSilentVoterTimeout = 5min;
constexpr Duration kMinSilenceDuration = 1s;
constexpr Duration kSilenceWarningDelay = 30s;
constexpr Duration kHostProbeInterval = 10ms;
constexpr Duration kMinHostProbeWait = 250ms;
constexpr Duration kMaxHostProbeWait = 4s;

thread_local std::stop_token scope_stop_token;

constexpr std::string_view kRedirectPrefix = "; voter_addresses=";

/// The calls of one request, at most one per coordinator at a time. Their callbacks share it.
struct Attempts {
  struct PendingCall {
    size_t call_index;
    std::stop_source stop_source;
    TimePoint start_time = Clock::now();
  };

  Mutex mutex;
  ConditionVariable condition;
  std::map<std::string, PendingCall> pending_calls FIDELIS_GUARDED_BY(mutex);
  /// Those whose coordinators have reported a delay. They hold back no other call, but their
  /// replies count: every coordinator may be as slow.
  std::map<std::string, PendingCall> delayed_calls FIDELIS_GUARDED_BY(mutex);
  std::optional<CoordinatorReply> final_reply FIDELIS_GUARDED_BY(mutex);
  /// Of the latest call that has ended.
  Duration latency{};
  /// The latest error of each coordinator.
  std::map<std::string, Error> errors FIDELIS_GUARDED_BY(mutex);
  /// Reachable, although they have refused a probe and closed its connection.
  std::set<std::string> refusing_addresses FIDELIS_GUARDED_BY(mutex);
  /// Their hosts have accepted a connection on which nothing has arrived, nor any reply since.
  std::set<std::string> silent_addresses FIDELIS_GUARDED_BY(mutex);
  TimePoint last_busy_time FIDELIS_GUARDED_BY(mutex) = TimePoint::min();
  /// Of the latest kBusy that followed a wait. A coordinator with a hung disk refuses at once.
  TimePoint last_queue_refusal_time FIDELIS_GUARDED_BY(mutex) = TimePoint::min();

  void record_reply(const std::string& address, size_t call_index, Result<Reply<Buffer>> reply) {
    const MutexLock lock(mutex);
    auto& calls = delayed_calls.contains(address) ? delayed_calls : pending_calls;
    const auto call = calls.find(address);
    if (final_reply || call == calls.end() || call->second.call_index != call_index) return;
    latency = Clock::now() - call->second.start_time;
    calls.erase(call);
    if (reply.has_code(ErrorCode::kBusy) && latency >= kMinQueueDuration) {
      last_queue_refusal_time = Clock::now();
    }
    if (reply || !may_be_server_fault(reply.get_error())) {
      final_reply = {address, std::move(reply)};
    } else {
      record_error(address, reply.get_error());
    }
    condition.notify_all();
  }

  void record_probe(const std::string& address, const Result<Reply<Buffer>>& reply) {
    const MutexLock lock(mutex);
    if (reply.has_code(ErrorCode::kPermissionDenied)) refusing_addresses.insert(address);
  }

  void record_delay(const std::string& address, size_t call_index, const Error& reason) {
    const MutexLock lock(mutex);
    const auto call = pending_calls.find(address);
    if (final_reply || call == pending_calls.end() || call->second.call_index != call_index) return;
    delayed_calls.insert(pending_calls.extract(call));
    record_error(address, reason);
    condition.notify_all();
  }

  void record_error(const std::string& address, const Error& error) FIDELIS_REQUIRES(mutex) {
    // The last call of a request times out whatever its coordinator would have answered.
    if (error.code == ErrorCode::kTimeout && errors.contains(address) &&
        errors.at(address).is_retryable())
      return;
    errors.insert_or_assign(address, error);
    if (!RpcClient::is_transport_error(address, error)) silent_addresses.erase(address);
    if (error.code == ErrorCode::kBusy) last_busy_time = Clock::now();
    if (is_common_refusal(error, /*counts_transport_errors=*/false)) final_reply = {address, error};
  }

  /// Whether more coordinators than may be faulty at once have the permanent `error`'s code.
  bool is_common_refusal(const Error& error, bool counts_transport_errors) const
      FIDELIS_REQUIRES(mutex) {
    const size_t agreeing_count = std::ranges::count_if(errors, [&](const auto& entry) {
      return entry.second.code == error.code &&
             (counts_transport_errors || !RpcClient::is_transport_error(entry.first, entry.second));
    });
    return !error.is_retryable() && agreeing_count > kParitySlotCount;
  }

  bool may_succeed() const FIDELIS_REQUIRES(mutex) {
    return !pending_calls.empty() || std::ranges::any_of(errors, [](const auto& entry) {
      return entry.second.is_retryable();
    });
  }

  /// Puts the voters first that refusals name and `list` lacks.
  void add_named_voters(CoordinatorList& list) const FIDELIS_REQUIRES(mutex) {
    size_t added_count = 0;
    for (const auto& [address, error] : errors) {
      const std::string_view message = error.message;
      const size_t start = message.rfind(kRedirectPrefix);
      if (error.code != ErrorCode::kUnavailable || start == std::string_view::npos) continue;
      for (const std::string_view voter :
           split_text(message.substr(start + kRedirectPrefix.size()), ',')) {
        if (voter.empty() || std::ranges::count(list.addresses, voter) != 0) continue;
        list.addresses.emplace(list.addresses.begin(), voter);
        // Otherwise every redirected client would call the same one.
        std::swap(list.addresses.front(), list.addresses[generate_random_id() % ++added_count]);
        ++list.voter_count;
      }
    }
  }

  /// Returns the reply that most voters share, or else a transport error.
  Error select_error(const CoordinatorList& list) const FIDELIS_REQUIRES(mutex) {
    Error selected_error{ErrorCode::kTimeout, "no reply"};
    int max_count = -1;
    std::map<std::string, int> counts;
    for (const std::string& address : std::span(list.addresses).first(list.voter_count)) {
      const auto error = errors.find(address);
      if (error == errors.end()) continue;
      const std::string& message = error->second.message;
      const int count =
          RpcClient::is_transport_error(address, error->second) ? 0 : ++counts[message];
      if (count > max_count) {
        max_count = count;
        selected_error = error->second;
      }
    }
    if (selected_error.code == ErrorCode::kBusy) selected_error.code = ErrorCode::kUnavailable;
    return selected_error;
  }

  void cancel_request() {
    const MutexLock lock(mutex);
    if (!final_reply) final_reply = {"", Error{ErrorCode::kCancelled, "cancelled"}};
    cancel_calls();
    condition.notify_all();
  }

  void cancel_calls() FIDELIS_REQUIRES(mutex) {
    pending_calls.merge(delayed_calls);
    cancel_pending_calls();
  }

  void cancel_pending_calls() FIDELIS_REQUIRES(mutex) {
    for (const auto& [address, call] : std::exchange(pending_calls, {}))
      call.stop_source.request_stop();
  }
};

/// Decides when the next coordinator is called. It holds the lock of `attempts_` except while it
/// waits.
class CoordinatorCall {
 public:
  CoordinatorCall(RpcClient& rpc_client, RetryBudget& budget, const CoordinatorRequest& request)
      : rpc_client_(rpc_client), budget_(budget), request_(request) {}
  ~CoordinatorCall() {
    for (const Probe& probe : probes_) probe.stop_source.request_stop();
    const MutexLock lock(attempts_->mutex);
    attempts_->cancel_calls();
  }

  CoordinatorReply run_rounds(const std::function<CoordinatorList()>& list_coordinators) {
    const std::stop_callback cancellation(scope_stop_token,
                                          [this] { attempts_->cancel_request(); });
    const MutexLock lock(attempts_->mutex);
    for (Backoff backoff;;) {
      CoordinatorList list = list_coordinators();
      attempts_->add_named_voters(list);
      voter_addresses_.assign(list.addresses.begin(),
                              list.addresses.begin() + static_cast<ptrdiff_t>(list.voter_count));
      has_cancelled_hedge_ = false;
      run_round(list.addresses);
      if (!attempts_->final_reply && !attempts_->may_succeed() && !has_cancelled_hedge_) {
        return {"", attempts_->select_error(list)};
      }
      if (std::optional<Error> refusal = find_tls_refusal()) return {"", std::move(*refusal)};
      wait_for_final_reply(backoff.take_delay());
      if (attempts_->final_reply) {
        if (is_scan_) budget_.record_latency(attempts_->latency);
        return *attempts_->final_reply;
      }
      if (has_ended()) {
        return {"", attempts_->select_error(list).add_context(
                        fmt::format("no coordinator completed the request within {:.0f} s",
                                    convert_to_seconds(timeout_ + silence_duration_)))};
      }
      // All coordinators may be slow, and each abandoned write has wasted their time.
      inactivity_timeout_ = std::min(2 * inactivity_timeout_, request_.timeout);
    }
  }

 private:
  struct Probe {
    std::stop_source stop_source;
    TimePoint start_time = Clock::now();
  };

  /// The timeout of a scan restarts whenever a coordinator reports that it is only busy or its
  /// quorum needs silent voters, and grows while one is slow. That of any read restarts after a
  /// pause of this process. That of any request restarts when a coordinator's queue gives it back.
  Duration get_remaining_time() FIDELIS_REQUIRES(attempts_->mutex) {
    const TimePoint now = Clock::now();
    const bool was_paused = now - std::exchange(check_time_, now) > kMinPauseDuration;
    if (was_paused && request_.method.kind == MethodKind::kRead) start_time_ = now;
    if (is_scan_ && now - creation_time_ < kSilentVoterTimeout && needs_silent_voters()) {
      const Duration previous_duration = std::exchange(silence_duration_, now - creation_time_);
      if (previous_duration < kSilenceWarningDelay && silence_duration_ >= kSilenceWarningDelay) {
        log_warning("waiting up to {:.0f} s for coordinators that are paused or overloaded: [{}]",
                    convert_to_seconds(kSilentVoterTimeout),
                    fmt::join(attempts_->silent_addresses, ", "));
      }
      start_time_ = now;
    }
    if (is_needed_by_scans_ && kTimeoutExtensionFactor * timeout_ <= kMaxExtendedTimeout &&
        (was_paused || has_slow_call(now))) {
      timeout_ *= kTimeoutExtensionFactor;
    }
    const TimePoint start = std::max(
        start_time_, is_scan_ ? attempts_->last_busy_time : attempts_->last_queue_refusal_time);
    return timeout_ - (now - start);
  }

  /// Whether the voters that reply lack a quorum, and may have one with the silent ones. A
  /// coordinator that is short of CPU earns an allowance only with its first bytes.
  bool needs_silent_voters() FIDELIS_REQUIRES(attempts_->mutex) {
    for (const auto& [address, call] : attempts_->pending_calls) {
      if (rpc_client_.get_inactivity_duration(address) >= kMinSilenceDuration &&
          rpc_client_.is_connected(address)) {
        attempts_->silent_addresses.insert(address);
      }
    }
    std::erase_if(attempts_->silent_addresses, [&](const std::string& address) {
      return rpc_client_.has_connect_failed(address);
    });
    if (attempts_->silent_addresses.empty()) return false;
    // The list may lack voters, and have standbys in their place.
    size_t replying_count = 0;
    std::set<std::string_view> failed_addresses(voter_addresses_.begin(), voter_addresses_.end());
    for (const std::string& address : attempts_->silent_addresses) failed_addresses.erase(address);
    for (const auto& [address, error] : attempts_->errors) {
      if (RpcClient::is_transport_error(address, error)) continue;
      failed_addresses.erase(address);
      replying_count += !attempts_->silent_addresses.contains(address) &&
                        error.message.find(kRedirectPrefix) == std::string::npos;
    }
    const size_t silent_count = attempts_->silent_addresses.size();
    return replying_count <= kParitySlotCount &&
           (replying_count + silent_count > kParitySlotCount ||
            failed_addresses.size() <= kParitySlotCount);
  }

  /// Whether a call has taken half of the timeout, although its coordinator is live.
  bool has_slow_call(TimePoint now) const FIDELIS_REQUIRES(attempts_->mutex) {
    const auto is_slow = [&](const auto& entry) {
      return now - entry.second.start_time > std::max(timeout_ / 2, kMinSlowCallDuration) &&
             rpc_client_.get_inactivity_duration(entry.first) <
                 std::max(timeout_ / 4, rpc_client_.get_inactivity_allowance(entry.first));
    };
    return std::ranges::any_of(attempts_->pending_calls, is_slow) ||
           std::ranges::any_of(attempts_->delayed_calls, is_slow);
  }

  bool has_ended() FIDELIS_REQUIRES(attempts_->mutex) {
    return attempts_->final_reply || get_remaining_time() <= Duration::zero();
  }

  bool has_connected_call() const FIDELIS_REQUIRES(attempts_->mutex) {
    return std::ranges::any_of(attempts_->pending_calls, [&](const auto& entry) {
      return rpc_client_.is_connected(entry.first);
    });
  }

  /// Any number of retired hosts may fail the handshake, so that ends a request only after a round
  /// in which no coordinator has shown that it may yet serve it.
  std::optional<Error> find_tls_refusal() const FIDELIS_REQUIRES(attempts_->mutex) {
    if (attempts_->final_reply || has_connected_call()) return std::nullopt;
    std::optional<Error> refusal;
    for (const auto& [address, error] : attempts_->errors) {
      if (error.is_retryable() && !RpcClient::is_transport_error(address, error))
        return std::nullopt;
      if (attempts_->is_common_refusal(error, /*counts_transport_errors=*/true)) refusal = error;
    }
    return refusal;
  }

  /// Returns whether another probe may take a descriptor, for which it may cancel the oldest.
  bool free_probe_descriptor() {
    if (probes_.size() < get_max_probe_count()) return true;
    if (Clock::now() - probes_.front().start_time < kMinHostProbeWait) return false;
    probes_.front().stop_source.request_stop();
    probes_.pop_front();
    return true;
  }

  /// Connects to `addresses` in quick succession, and moves the first whose host accepts to the
  /// front. Returns false if none does. Any number of them may be retired and switched off.
  bool select_reachable_host(std::span<std::string> addresses) FIDELIS_REQUIRES(attempts_->mutex) {
    TimePoint deadline = TimePoint::max();
    for (size_t probe_count = 0; !has_ended() && Clock::now() < deadline;) {
      if (probe_count < addresses.size() && free_probe_descriptor()) {
        // Unlike open_connection(), a call ends a connection attempt that gets no answer.
        const std::string& address = addresses[probe_count++];
        probes_.push_back({});
        rpc_client_.start_raw_call(address, proto::ListRevokedServersRequest(),
                                   {.stop_token = probes_.back().stop_source.get_token()},
                                   std::bind_front(&Attempts::record_probe, attempts_, address));
        deadline = Clock::now() + std::min(inactivity_timeout_, kMaxHostProbeWait);
      }
      const std::span probed_addresses = addresses.first(probe_count);
      const auto found = std::ranges::find_if(
          probed_addresses, [&](const std::string& address) FIDELIS_REQUIRES(attempts_->mutex) {
            return rpc_client_.is_connected(address) ||
                   attempts_->refusing_addresses.contains(address);
          });
      if (found != probed_addresses.end()) {
        std::rotate(probed_addresses.begin(), found, found + 1);
        return true;
      }
      wait_for_final_reply(kHostProbeInterval);
    }
    return false;
  }

  void run_round(std::vector<std::string> addresses) FIDELIS_REQUIRES(attempts_->mutex) {
    for (size_t index = 0; index < addresses.size(); ++index) {
      if (has_unreachable_host_ && !select_reachable_host(std::span(addresses).subspan(index)))
        return;
      const std::string& address = addresses[index];
      if (attempts_->pending_calls.contains(address) ||
          attempts_->delayed_calls.contains(address)) {
        continue;
      }
      if (attempts_->pending_calls.empty() && index != 0 &&
          !budget_.take_tokens(RetryBudget::kRetryCost)) {
        wait_for_final_reply(Backoff().take_delay());
      }
      if (has_ended()) return;
      start_call(address);
      wait_for_pending_calls();
      if (has_ended()) return;
    }
  }

  void start_call(const std::string& address) FIDELIS_REQUIRES(attempts_->mutex) {
    const size_t call_index = call_count_++;
    Attempts::PendingCall& call = attempts_->pending_calls[address] = {call_index};
    rpc_client_.start_raw_call(
        address, request_.message,
        {.timeout = get_remaining_time(),
         .request_id = request_.request_id,
         .stop_token = call.stop_source.get_token(),
         .waits_for_slow_server = is_needed_by_scans_,
         .delay_callback =
             std::bind_front(&Attempts::record_delay, attempts_, address, call_index)},
        std::bind_front(&Attempts::record_reply, attempts_, address, call_index));
  }

  /// Returns when the request has ended or the next coordinator is to be called.
  void wait_for_pending_calls() FIDELIS_REQUIRES(attempts_->mutex) {
    const bool is_read = request_.method.kind == MethodKind::kRead;
    // The second and third hedges start together, so 3 paused coordinators cost two delays.
    const Duration delay = is_scan_ ? tuning::kPlanHedgeDelay : tuning::kCoordinatorHedgeDelay;
    const Duration hedge_delay =
        attempts_->pending_calls.size() == kParitySlotCount
            ? Duration::zero()
            : std::max(recent_latency_, draw_duration(delay, delay * 5 / 4));
    while (!has_ended() && !attempts_->pending_calls.empty()) {
      const std::optional<size_t> queued_call_index = find_queued_call(delay);
      if (queued_call_index) cancel_later_calls(*queued_call_index);
      const Duration inactivity = get_inactivity();
      if (is_read && inactivity >= hedge_delay && budget_.take_tokens(RetryBudget::kHedgeCost)) {
        return;
      }
      if (inactivity >= inactivity_timeout_) {
        has_unreachable_host_ |= !has_connected_call();
        if (!is_read) abandon_calls();
        return;
      }
      Duration timeout = inactivity < hedge_delay ? hedge_delay - inactivity : delay;
      // A redundant hedge is to be cancelled before its handshake.
      if (attempts_->pending_calls.size() > 1) timeout = std::min(timeout, delay);
      if (queued_call_index && attempts_->pending_calls.size() == 1)
        timeout = tuning::kQueuedPollInterval;
      // The inactivity does not grow while the I/O thread is stalled.
      const TimePoint wait_start_time = Clock::now();
      attempts_->condition.wait_for(attempts_->mutex, std::clamp<Duration>(timeout, 2ms, 1s));
      if (is_scan_ && queued_call_index) start_time_ += Clock::now() - wait_start_time;
    }
  }

  /// Returns the first call that its coordinator has announced as queued, or whose handshake is. A
  /// call younger than `min_age` may not have begun to wait.
  std::optional<size_t> find_queued_call(Duration min_age) const
      FIDELIS_REQUIRES(attempts_->mutex) {
    std::optional<size_t> queued_call_index;
    for (const auto& [address, call] : attempts_->pending_calls) {
      if (Clock::now() - call.start_time >= min_age &&
          rpc_client_.get_inactivity_duration(address) == Duration::zero()) {
        queued_call_index = std::min(queued_call_index.value_or(SIZE_MAX), call.call_index);
      }
    }
    return queued_call_index;
  }

  /// The coordinator of a queued call is live, so its hedges would only multiply the load.
  void cancel_later_calls(size_t queued_call_index) FIDELIS_REQUIRES(attempts_->mutex) {
    std::erase_if(attempts_->pending_calls, [&](const auto& entry) {
      const bool is_redundant = entry.second.call_index > queued_call_index;
      if (is_redundant) entry.second.stop_source.request_stop();
      has_cancelled_hedge_ |= is_redundant;
      return is_redundant;
    });
  }

  /// Returns the time since any coordinator with a pending call has sent something.
  Duration get_inactivity() const FIDELIS_REQUIRES(attempts_->mutex) {
    Duration inactivity = Duration::max();
    for (const auto& [address, call] : attempts_->pending_calls) {
      inactivity = std::min(inactivity, rpc_client_.get_inactivity_duration(address));
    }
    return inactivity;
  }

  void abandon_calls() FIDELIS_REQUIRES(attempts_->mutex) {
    for (const auto& [address, call] : attempts_->pending_calls) {
      attempts_->record_error(
          address, make_error(ErrorCode::kUnavailable, "{}: no response for {:.1f} s", address,
                              convert_to_seconds(inactivity_timeout_)));
    }
    attempts_->cancel_pending_calls();
  }

  void wait_for_final_reply(Duration timeout) FIDELIS_REQUIRES(attempts_->mutex) {
    attempts_->condition.wait_for(
        attempts_->mutex, std::min(timeout, get_remaining_time()),
        [this]() FIDELIS_REQUIRES(attempts_->mutex) { return attempts_->final_reply.has_value(); });
  }

  RpcClient& rpc_client_;
  RetryBudget& budget_;
  const CoordinatorRequest& request_;
  const bool is_scan_ = request_.method.priority == MethodPriority::kScan;
  /// Includes the fetch of the access list, without which a node serves no scan.
  const bool is_needed_by_scans_ = request_.method.kind == MethodKind::kRead &&
                                   request_.method.priority != MethodPriority::kNormal;
  Duration timeout_ = request_.timeout;
  /// Advances while a scan is queued, so that time does not count towards its timeout.
  TimePoint start_time_ = Clock::now();
  TimePoint check_time_ = start_time_;
  const TimePoint creation_time_ = start_time_;
  /// From `creation_time_` to the latest restart of the timeout for silent voters.
  Duration silence_duration_{};
  /// Of the current round.
  std::vector<std::string> voter_addresses_;
  const std::shared_ptr<Attempts> attempts_ = std::make_shared<Attempts>();
  /// A needless hedge costs an overloaded cluster a handshake, which is as much as 8 plans.
  const Duration recent_latency_ = budget_.get_recent_latency();
  Duration inactivity_timeout_ = std::max(request_.inactivity_timeout, recent_latency_);
  size_t call_count_ = 0;
  bool has_unreachable_host_ = false;
  /// A coordinator has had no chance to answer in this round.
  bool has_cancelled_hedge_ = false;
  std::list<Probe> probes_;
};

}  // namespace

CoordinatorCallScope::CoordinatorCallScope(std::stop_token stop_token)
    : outer_stop_token_(std::exchange(scope_stop_token, std::move(stop_token))) {}

CoordinatorCallScope::~CoordinatorCallScope() { scope_stop_token = std::move(outer_stop_token_); }

std::stop_token CoordinatorCallScope::get_stop_token() { return scope_stop_token; }

std::string format_voter_redirect(const std::vector<std::string>& voter_addresses) {
  return fmt::format("{}{}", kRedirectPrefix, fmt::join(voter_addresses, ","));
}

CoordinatorReply call_any_coordinator(RpcClient& rpc_client, RetryBudget& budget,
                                      const std::function<CoordinatorList()>& list_coordinators,
                                      const CoordinatorRequest& request) {
  CoordinatorReply reply =
      CoordinatorCall(rpc_client, budget, request).run_rounds(list_coordinators);
  if (reply.result) budget.record_success();
  return reply;
}

}  // namespace fidelis
