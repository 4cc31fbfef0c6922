#include "rpc/access_control.h"

#include <ctime>

#include "proto/stripe.pb.h"

namespace fidelis {

AccessControl::AccessControl(RpcServer& server, AccessControlOptions options)
    : server_(server),
      options_(std::move(options)),
      store_(options_.cluster_id, options_.data_directory, options_.tls),
      announced_refresh_([this]() -> Result<std::monostate> {
        FIDELIS_TRY(refresh_list());
        return std::monostate();
      }),
      task_(1s, [this] { run_background_work(); }) {
  server.set_authorizer([this](const PeerIdentity& peer) { return authorize_peer(peer); });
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
      Access::kAnyRole, [](const auto&, const auto& call) {
        const auto trust = get_server_trust();
        proto::ListRevokedServersResponse response;
        response.mutable_key_fingerprints()->Assign(trust->revoked_fingerprints.begin(),
                                                    trust->revoked_fingerprints.end());
        call->send_response(response);
      });
}

Status AccessControl::authorize_peer(const PeerIdentity& peer) {
  if (peer.role == Role::kServer) return check_connection_peer(peer);
  // In this order, the policy is at least as new as the confirmation.
  const Confirmation confirmation = get_confirmation();
  const Result<int64_t> end_time = get_policy()->find_access_end(peer, std::time(nullptr));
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
  if (options_.lease_duration &&
      Clock::now() > confirmation.lease_time + *options_.lease_duration) {
    request_refresh();
    return Error{ErrorCode::kUnavailable, "no coordinator has confirmed this server's access list"};
  }
  return {};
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
  });
  {
    const MutexLock lock(mutex_);
    confirmation_ = {response.digest(), start_time, start_time};
  }
  if (has_changed) enforce_policy();
  return {};
}

void AccessControl::request_refresh() {
  if (!is_refresh_requested_.exchange(true)) task_.trigger_run();
}

std::string AccessControl::get_confirmed_digest(Duration max_age) const {
  const Confirmation confirmation = get_confirmation();
  return Clock::now() < confirmation.lease_time + max_age ? confirmation.digest : "";
}

void AccessControl::compare_digest(const std::string& digest) {
  if (const MutexLock lock(mutex_); digest == confirmation_.digest) {
    confirmation_.lease_time = Clock::now();
    return;
  }
  request_refresh();
}

AccessControl::Confirmation AccessControl::get_confirmation() const {
  const MutexLock lock(mutex_);
  return confirmation_;
}

void AccessControl::run_background_work() {
  if (store_.reload_setup_list() || std::time(nullptr) >= next_end_unix_seconds_) {
    enforce_policy();
  }
  // After a failure, the next heartbeat or refused call requests it again.
  if (is_refresh_requested_.exchange(false)) static_cast<void>(refresh_list());
}

void AccessControl::enforce_policy() {
  options_.handle_change();
  // The connections that stay open lower it again.
  next_end_unix_seconds_ = std::numeric_limits<int64_t>::max();
  server_.close_connections([this](const PeerIdentity& peer) { return !authorize_peer(peer); });
}

}  // namespace fidelis
