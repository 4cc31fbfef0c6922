#include "coordinator/operations/access_service.h"

#include <algorithm>
#include <set>
#include <vector>

#include "base/log.h"
#include "base/metrics.h"
#include "catalog/catalog_guard.h"
#include "catalog/catalog_keys.h"
#include "catalog/pending_events.h"
#include "catalog/withdrawal.h"
#include "coordinator/add_method.h"
#include "coordinator/operations/announcement.h"
#include "coordinator/operations/grant_keys.h"
#include "coordinator/operations/user_records.h"
#include "etcd/revocation_file.h"
#include "maintenance/status_report.h"

namespace fidelis {
namespace {

/// Also how long a confirmation holds, so a coordinator that has missed an announcement asks the
/// quorum before it serves again.
constexpr Duration kAnnouncementTimeout = 2s;
constexpr Duration kBusyAnnouncementTimeout = 10s;
/// A coordinator without a catalog, such as a standby, asks the others this often.
constexpr Duration kRemoteInterval = 10s;
constexpr Duration kRemoteTimeout = 500ms;
constexpr Duration kNodeReportInterval = 10s;

/// Returns the digest that read_list() gives for `snapshot`, or none if that fails.
std::string compute_published_digest(const SnapshotPointer& snapshot) {
  const Result<SnapshotPointer> published = revert_pending_events(snapshot);
  return published ? compute_access_digest(**published).serialize_bytes() : "";
}

}  // namespace

AccessService::AccessService(const CoordinatorContext& context, const EtcdSupervisor& supervisor,
                             EtcdConfig etcd)
    : context_(context),
      supervisor_(supervisor),
      etcd_(std::move(etcd)),
      announcement_([this] {
        run_announcement();
        return std::monostate();
      }),
      replication_([this]() -> Result<std::monostate> {
        FIDELIS_TRY(context_.event_log.replicate_events());
        return std::monostate();
      }),
      control_(context.server,
               {.cluster_id = context.config.cluster_id,
                .data_directory = context.config.data_directory,
                .tls = context.config.session.tls,
                .fetch_list = [this](const auto& request) { return read_list(request); },
                .fetch_announced_list =
                    [this](const auto& request) {
                      const bool is_standby =
                          std::ranges::count(supervisor_.get_coordinator_addresses(),
                                             context_.config.advertise_address) == 0;
                      return is_standby ? fetch_remote_list(request) : read_list(request);
                    },
                .fetch_reports =
                    [&session = context.session] {
                      return fetch_access_reports(session.get_rpc_client(),
                                                  session.get_coordinator_addresses());
                    },
                .handle_change = [this] { static_cast<void>(update_revocation_file(etcd_)); }}),
      refresh_([this]() -> Result<std::monostate> {
        FIDELIS_TRY(control_.refresh_list());
        return std::monostate();
      }),
      task_(1s, [this] {
        refresh_list();
        rotate_due_keys();
      }) {
  add_method(context, Access::kServerOnly, Audit::kOmitted, *this, &AccessService::read_list);
}

std::string AccessService::get_confirmed_digest() const {
  return control_.get_confirmed_digest(kAnnouncementTimeout);
}

Status AccessService::confirm_access(const PeerIdentity& peer, TimePoint arrival_time) {
  if (peer.role == Role::kServer) return {};
  const int64_t head_revision = context_.catalog.get_snapshot()->get_mod_revision(kHeadKey);
  if (head_revision != applied_head_revision_) {
    FIDELIS_TRY(control_.refresh_list());
    applied_head_revision_ = head_revision;
  } else if (get_confirmed_digest().empty()) {
    FIDELIS_TRY(refresh_.get_result(arrival_time));
  }
  return control_.authorize_peer(peer);
}

Status AccessService::confirm_recovery_access(const PeerIdentity& peer) {
  const Status majority_status = control_.refresh_reports();
  FIDELIS_TRY(control_.authorize_peer(peer));
  if (peer.signer == Signer::kIssuer) FIDELIS_TRY(majority_status);
  if (!get_confirmed_digest().empty()) return {};
  FIDELIS_TRY(context_.registry.check_first_contact());
  Status node_status = apply_node_reports(peer.key_fingerprint);
  FIDELIS_TRY(control_.authorize_peer(peer));
  if (node_status.has_code(ErrorCode::kPermissionDenied)) return node_status;
  // This error names the missing machines.
  if (!node_status)
    FIDELIS_TRY(check_replica_coverage(context_, context_.event_log.list_replicas()));
  return node_status;
}

Status AccessService::apply_node_reports(const std::string& user_key) {
  const std::vector<proto::HeartbeatRequest> nodes = context_.registry.list_live_nodes();
  std::vector<std::string> addresses(nodes.size());
  std::ranges::transform(nodes, addresses.begin(), &proto::HeartbeatRequest::address);
  const AccessReports reports =
      fetch_access_reports(context_.session.get_rpc_client(), addresses, "", user_key);
  control_.apply_reported_revocations(reports.revocations);
  // An end date can be moved, so a few nodes with old lists or wrong clocks do not decide.
  if (2 * reports.ended_user_count > reports.reporter_addresses.size()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the access has ended, as node_count={} report; ask another admin",
                      reports.ended_user_count);
  }
  std::set<std::string> machines;
  for (const proto::HeartbeatRequest& node : nodes) {
    if (reports.reporter_addresses.contains(node.address())) machines.insert(node.machine());
  }
  if (has_coverage(machines.size(), 0)) return {};
  return make_error(ErrorCode::kUnavailable,
                    "too few machines have reported their revocations: machine_count={}",
                    machines.size());
}

void AccessService::poll_node_reports() {
  if (Clock::now() < next_node_report_time_ ||
      !control_.get_confirmed_digest(kNodeReportInterval).empty() ||
      !context_.registry.check_first_contact() || context_.registry.list_live_nodes().empty()) {
    return;
  }
  next_node_report_time_ = Clock::now() + kNodeReportInterval;
  // In this order, no node is asked that the voters know to be revoked.
  if (control_.refresh_reports()) static_cast<void>(apply_node_reports());
}

void AccessService::announce_change(TimePoint change_time) {
  static_cast<void>(announcement_.get_result(change_time));
}

Status AccessService::replicate_events(TimePoint change_time) {
  FIDELIS_TRY(replication_.get_result(change_time));
  return {};
}

std::vector<std::string> AccessService::list_server_addresses() const {
  std::vector<std::string> addresses = context_.session.get_coordinator_addresses();
  for (std::string& address : supervisor_.list_reachable_coordinators()) {
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(std::move(address));
  }
  const SnapshotPointer snapshot = context_.catalog.get_snapshot();
  for (const auto& [node_id, node] : snapshot->get_nodes())
    addresses.push_back(node.record.address());
  return addresses;
}

void AccessService::run_announcement() {
  get_counter("fidelis_access_announcements_total",
              "Rounds in which this coordinator has announced the access list to all servers.")
      .add_value();
  const SnapshotPointer snapshot = context_.catalog.get_snapshot();
  proto::AccessState state;
  *state.mutable_catalog_list() = build_access_list(*snapshot);
  proto::RefreshAccessRequest request;
  *request.mutable_revocations() = AccessPolicy(std::move(state)).get_state().revocations();
  // Until then, a server may fetch the list from a voter that lacks the change.
  const Status confirmation = context_.quorum.confirm_revision(get_event_revision(*snapshot));
  send_announcement(context_.session.get_rpc_client(), list_server_addresses(), request,
                    kAnnouncementTimeout, kBusyAnnouncementTimeout);
  if (!confirmation) return;
  std::string digest = compute_published_digest(snapshot);
  const MutexLock lock(cache_mutex_);
  announced_digest_ = std::move(digest);
}

void AccessService::ensure_announcement() {
  const std::string digest = compute_published_digest(context_.catalog.get_snapshot());
  if (const MutexLock lock(cache_mutex_); digest == announced_digest_) return;
  announce_change();
}

Result<proto::GetAccessListResponse> AccessService::read_list(
    const proto::GetAccessListRequest& request) {
  SnapshotPointer snapshot = FIDELIS_TRY(context_.quorum.read_snapshot());
  // So that no node serves users without the keys. A full catalog must not keep back the list.
  if (snapshot->find_value(kGrantKeysKey) == nullptr) {
    static_cast<void>(commit_key_rotation(context_.catalog, *snapshot));
    snapshot = FIDELIS_TRY(context_.quorum.read_snapshot());
  }
  proto::GetAccessListResponse response;
  response.set_digest(compute_access_digest(*snapshot).serialize_bytes());
  if (response.digest() == request.known_digest()) return response;
  const MutexLock lock(cache_mutex_);
  if (cached_response_.digest() != response.digest()) {
    *response.mutable_list() = build_access_list(*snapshot);
    *response.mutable_grant_keys() = read_grant_keys(*snapshot);
    response.set_withdrawal_revision(find_withdrawal_revision(*snapshot));
    *response.mutable_withdrawals() = list_batch_withdrawals(*snapshot);
    cached_response_ = std::move(response);
  }
  return cached_response_;
}

Result<proto::GetAccessListResponse> AccessService::fetch_remote_list(
    const proto::GetAccessListRequest& request) const {
  return context_.session.call_coordinator<proto::GetAccessListResponse>(request, kRemoteTimeout);
}

void AccessService::rotate_due_keys() {
  const SnapshotPointer snapshot = context_.catalog.get_snapshot();
  const int64_t revision = snapshot->get_mod_revision(kGrantKeysKey);
  if (std::exchange(key_revision_, revision) != revision) key_time_ = Clock::now();
  if (revision != 0 && Clock::now() >= key_time_ + context_.config.grant_key_interval) {
    // After a failure, this or another coordinator tries again.
    static_cast<void>(commit_key_rotation(context_.catalog, *snapshot));
  }
}

void AccessService::refresh_list() {
  if (!refresh_.get_result() && Clock::now() >= next_remote_time_) {
    next_remote_time_ = Clock::now() + kRemoteInterval;
    static_cast<void>(
        control_.refresh_list(std::bind_front(&AccessService::fetch_remote_list, this)));
  }
  if (const Status status = update_revocation_file(etcd_); !status) {
    log_warning("cannot update etcd's revocation list: {}", status.get_error().message);
  }
}

}  // namespace fidelis
