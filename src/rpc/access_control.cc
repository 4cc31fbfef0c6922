#include "rpc/access_control.h"

#include <algorithm>
#include <ctime>

#include "proto/stripe.pb.h"

namespace fidelis {
namespace {

constexpr Duration kReportInterval = 10s;
/// A list that was confirmed within this time needs no reported revocations.
constexpr Duration kMaxListAge = 2s;
/// The wall clock's gain on Clock that counts as a suspend.
constexpr Duration kMinSuspendDuration = 1s;
/// A starved process has not run for this long, and for this part of the time. RunningClock misses
/// short stalls, so it shows only a fifth of the time for a process with 0.6% of a core.
constexpr Duration kMinStarvationDuration = 3s;
constexpr int kStarvationDivisor = 20;
/// Exceeds the timeout of a handshake, which keeps the roots that it began with.
constexpr Duration kRemovedRootRetention = 60s;

proto::AccessList list_machine_keys(const proto::AccessState& state, const std::string& machine) {
  proto::AccessList keys;
  for (const proto::AccessList* list : {&state.former_setup_list(), &state.setup_list()}) {
    for (const proto::ListedKey& key : list->keys()) {
      if (key.name() == machine) *keys.add_keys() = key;
    }
  }
  return keys;
}

}  // namespace

AccessControl::AccessControl(RpcServer& server, AccessControlOptions options)
    : server_(server),
      options_(std::move(options)),
      store_(options_.cluster_id, options_.data_directory, options_.tls),
      announced_refresh_([this]() -> Result<std::monostate> {
        FIDELIS_TRY(refresh_list(options_.fetch_announced_list ? options_.fetch_announced_list
                                                               : options_.fetch_list));
        return std::monostate();
      }),
      task_(1s, [this] { run_background_work(); }) {
  server.set_authorizer(std::bind_front(&AccessControl::authorize_call, this));
  add_methods();
}

void AccessControl::add_methods() {
  server_.add_method<proto::RefreshAccessRequest>(
      Access::kServerOnly, pool_,
      [this](const auto& request, ServerCall& call) -> Result<proto::Empty> {
        const bool has_changed = store_.update_state([&](proto::AccessState& state) {
          state.mutable_revocations()->MergeFrom(request.revocations());
        });
        if (has_changed) enforce_policy();
        // The first error may be that of a fetch which began before this call arrived.
        if (!announced_refresh_.get_result(call.get_arrival_time())) {
          FIDELIS_TRY(announced_refresh_.get_result(call.get_arrival_time()));
        }
        return proto::Empty();
      });
  server_.add_async_method<proto::ListRevokedServersRequest>(
      Access::kAnyRole, [this](const auto&, const auto& call) {
        const auto trust = get_server_trust();
        proto::ListRevokedServersResponse response;
        response.mutable_key_fingerprints()->Assign(trust->revoked_fingerprints.begin(),
                                                    trust->revoked_fingerprints.end());
        if (has_reported_replacements_ && !trust->revoked_machines.empty()) {
          response.mutable_machines()->Assign(trust->revoked_machines.begin(),
                                              trust->revoked_machines.end());
          const std::vector<std::string> roots = server_.list_root_fingerprints();
          response.mutable_root_fingerprints()->Assign(roots.begin(), roots.end());
        }
        response.mutable_replacement_fingerprints()->Assign(trust->replacement_fingerprints.begin(),
                                                            trust->replacement_fingerprints.end());
        call->send_response(response);
      });
  server_.add_async_method<proto::GetAccessReportRequest>(
      Access::kServerOnly, [this](const auto& request, const auto& call) {
        proto::GetAccessReportResponse response;
        *response.mutable_machine_keys() =
            list_machine_keys(get_policy()->get_state(), request.machine());
        const auto trust = get_server_trust();
        response.mutable_replacement_fingerprints()->Assign(trust->replacement_fingerprints.begin(),
                                                            trust->replacement_fingerprints.end());
        *response.mutable_revocations() = get_policy()->get_state().revocations();
        response.set_unix_seconds(std::time(nullptr));
        const auto policy = get_policy();
        response.set_has_user_ended(std::ranges::any_of(
            policy->get_state().catalog_list().keys(), [&](const proto::ListedKey& key) {
              return key.fingerprint() == request.user_key() && key.end_unix_seconds() != 0 &&
                     key.end_unix_seconds() <= response.unix_seconds();
            }));
        response.set_root_fingerprint(server_.list_root_fingerprints().front());
        call->send_response(response);
      });
}

Status AccessControl::authorize_call(const PeerIdentity& peer, const MethodInfo& method) {
  FIDELIS_TRY(authorize_peer(peer));
  const bool needs_lease = peer.role == Role::kServer &&
                           std::ranges::count(options_.leased_server_methods, &method) != 0;
  return needs_lease ? check_server_lease() : Status();
}

Status AccessControl::check_server_lease() {
  if (!options_.lease_duration || has_recent_revocations(*options_.lease_duration)) return {};
  request_refresh();
  return Error{ErrorCode::kUnavailable,
               "too few coordinators have confirmed this server's revocations"};
}

bool AccessControl::has_recent_revocations(Duration max_age) const {
  const TimePoint time = std::max(get_confirmation().lease_time, report_time_.load());
  return time >= detect_resume_time() && Clock::now() < time + max_age;
}

Status AccessControl::refresh_reports() {
  const TimePoint start_time = Clock::now();
  // Otherwise a revoked host may be among the reporters.
  const bool is_list_confirmed = !get_confirmed_digest(kReportInterval).empty();
  const AccessReports reports = options_.fetch_reports();
  if (is_list_confirmed) {
    add_server_trust({.replacement_fingerprints = reports.replacement_fingerprints});
    if (reports.has_majority) has_reported_replacements_ = true;
  }
  apply_reported_revocations(reports.revocations);
  if (!reports.has_majority) {
    return Error{ErrorCode::kUnavailable,
                 "no majority of the coordinators has reported its revocations"};
  }
  report_time_ = start_time;
  const MutexLock lock(mutex_);
  voter_epoch_ = Clock::now() - std::chrono::seconds(reports.unix_seconds);
  return {};
}

void AccessControl::apply_reported_revocations(const proto::AccessList& revocations) {
  const bool has_changed = revocations.ByteSizeLong() != 0 &&
                           get_confirmed_digest(kMaxListAge).empty() &&
                           store_.update_state([&](proto::AccessState& state) {
                             state.mutable_reported_revocations()->MergeFrom(revocations);
                           });
  if (has_changed) enforce_policy();
}

std::optional<int64_t> AccessControl::find_voter_unix_seconds() const {
  const MutexLock lock(mutex_);
  if (!voter_epoch_) return std::nullopt;
  return (Clock::now() - *voter_epoch_) / 1s;
}

int64_t AccessControl::get_voter_unix_seconds() const {
  return find_voter_unix_seconds().value_or(std::time(nullptr));
}

/// Access ends by the later of the two, so that one slow clock admits nobody.
int64_t AccessControl::get_latest_unix_seconds() const {
  return std::max<int64_t>(std::time(nullptr), get_voter_unix_seconds());
}

void AccessControl::close_connections_of_removed_roots() {
  const TimePoint now = Clock::now();
  for (const std::string& root : server_.list_root_fingerprints()) root_times_[root] = now;
  for (const auto& entry : root_times_) {
    if (entry.second == now) continue;
    server_.close_connections(
        [root = entry.first](const PeerIdentity& peer) { return peer.root_fingerprint == root; });
  }
  std::erase_if(root_times_,
                [&](const auto& entry) { return now > entry.second + kRemovedRootRetention; });
}

Status AccessControl::authorize_peer(const PeerIdentity& peer) {
  if (peer.role == Role::kServer) return check_connection_peer(peer);
  // In this order, the policy is at least as new as the confirmation.
  const Confirmation confirmation = get_confirmation();
  const Result<int64_t> end_time = get_policy()->find_access_end(peer, get_latest_unix_seconds());
  if (!end_time) {
    const bool is_final = end_time.has_code(ErrorCode::kPermissionDenied) ||
                          confirmation.fetch_time > peer.handshake_time;
    if (!is_final) request_refresh();
    return Error{is_final ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable,
                 end_time.get_error().message};
  }
  int64_t next_end_time = next_end_unix_seconds_;
  while (*end_time < next_end_time &&
         !next_end_unix_seconds_.compare_exchange_weak(next_end_time, *end_time)) {
  }
  if (!options_.lease_duration) return {};
  const TimePoint now = Clock::now();
  // The heartbeats do not renew the lease while a coordinator's quorum checks are slow.
  if (now > confirmation.lease_time + (*options_.lease_duration / 2)) request_refresh();
  if (now > confirmation.lease_time + *options_.lease_duration) {
    const bool is_busy = options_.are_coordinators_slow() || is_starved(confirmation);
    return Error{is_busy ? ErrorCode::kBusy : ErrorCode::kUnavailable,
                 "no coordinator has confirmed this server's access list"};
  }
  return {};
}

bool AccessControl::is_starved(const Confirmation& confirmation) const {
  return get_stall_duration() - confirmation.stall_duration >
         std::max(kMinStarvationDuration,
                  (Clock::now() - confirmation.renewal_time) / kStarvationDivisor);
}

Status AccessControl::refresh_list(const AccessListSource& fetch_list) {
  const TimePoint start_time = Clock::now();
  proto::GetAccessListRequest request;
  request.set_known_digest(get_confirmation().digest);
  const proto::GetAccessListResponse response = FIDELIS_TRY(fetch_list(request));

  const MutexLock refresh_lock(refresh_mutex_);
  const Confirmation former = get_confirmation();
  if (former.fetch_time > start_time) return {};
  const bool is_new = response.digest() != former.digest;
  if (is_new && !response.has_list()) {
    return Error{ErrorCode::kUnavailable, "the access list changed during its refresh"};
  }
  if (is_new) options_.handle_list(response);
  const bool has_changed = is_new && store_.update_state([&](proto::AccessState& state) {
    *state.mutable_catalog_list() = response.list();
    state.clear_reported_revocations();
  });
  {
    const MutexLock lock(mutex_);
    confirmation_ = {response.digest(), start_time, start_time, Clock::now(), get_stall_duration()};
  }
  if (has_changed) enforce_policy();
  return {};
}

void AccessControl::request_refresh() {
  if (!is_refresh_requested_.exchange(true)) task_.trigger_run();
}

void AccessControl::request_missing_reports() {
  if (options_.lease_duration && !has_recent_revocations(*options_.lease_duration))
    task_.trigger_run();
}

std::string AccessControl::get_confirmed_digest(Duration max_age) const {
  const Confirmation confirmation = get_confirmation();
  return Clock::now() < confirmation.lease_time + max_age ? confirmation.digest : "";
}

void AccessControl::compare_digest(const std::string& digest, TimePoint request_time) {
  if (const MutexLock lock(mutex_); digest == confirmation_.digest) {
    confirmation_.lease_time = std::max(confirmation_.lease_time, request_time);
    confirmation_.renewal_time = Clock::now();
    confirmation_.stall_duration = get_stall_duration();
    return;
  }
  request_refresh();
}

AccessControl::Confirmation AccessControl::get_confirmation() const {
  const TimePoint resume_time = detect_resume_time();
  const MutexLock lock(mutex_);
  Confirmation confirmation = confirmation_;
  if (confirmation.lease_time < resume_time) confirmation.lease_time = TimePoint::min();
  return confirmation;
}

TimePoint AccessControl::detect_resume_time() const {
  const MutexLock lock(mutex_);
  // The readings enclose that of the wall clock, so a preemption between them is no gain.
  const TimePoint start_time = Clock::now();
  const auto wall_time = std::chrono::system_clock::now().time_since_epoch();
  const TimePoint end_time = Clock::now();
  if (wall_time - end_time.time_since_epoch() - kMinSuspendDuration > max_clock_offset_) {
    resume_time_ = end_time;
  }
  max_clock_offset_ = wall_time - start_time.time_since_epoch();
  return resume_time_;
}

void AccessControl::run_background_work() {
  if (store_.reload_setup_list() || get_latest_unix_seconds() >= next_end_unix_seconds_) {
    enforce_policy();
  }
  close_connections_of_removed_roots();
  // After a failure, the next heartbeat or refused call requests it again.
  if (is_refresh_requested_.exchange(false)) static_cast<void>(refresh_list());
  // Their time then ends users' access, and their clocks may have been corrected since.
  const bool are_voters_ahead = get_voter_unix_seconds() > std::time(nullptr) + 1;
  const bool is_report_old = Clock::now() >= report_time_.load() + kReportInterval;
  const bool is_report_due = options_.lease_duration ? !has_recent_revocations(kReportInterval) ||
                                                           (are_voters_ahead && is_report_old)
                                                     : !has_reported_replacements_ || is_report_old;
  if (is_report_due) static_cast<void>(refresh_reports());
}

void AccessControl::enforce_policy() {
  options_.handle_change();
  // The connections that stay open lower it again.
  next_end_unix_seconds_ = std::numeric_limits<int64_t>::max();
  server_.close_connections([this](const PeerIdentity& peer) { return !authorize_peer(peer); });
}

}  // namespace fidelis
