#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <variant>

#include "base/mutex.h"
#include "base/shared_request.h"
#include "catalog/coordinator_context.h"
#include "etcd/etcd_config.h"
#include "etcd/etcd_supervisor.h"
#include "rpc/access_control.h"

namespace fidelis {

/// Applies the catalog's access list to a coordinator and its etcd member, and serves it to the
/// other servers. Thread-safe.
class AccessService {
 public:
  AccessService(const CoordinatorContext& context, const EtcdSupervisor& supervisor,
                EtcdConfig etcd);

  std::shared_ptr<const AccessPolicy> get_policy() const { return control_.get_policy(); }
  auto find_voter_unix_seconds() const { return control_.find_voter_unix_seconds(); }
  int64_t get_voter_unix_seconds() const { return control_.get_voter_unix_seconds(); }
  /// Returns the digest of the list if a quorum has just confirmed it, else "". Does not block.
  std::string get_confirmed_digest() const;

  /// Authorizes `peer` by a confirmed list that has every event of the own cache. The check on
  /// arrival uses the last known one, because an administrator must be able to recover a catalog
  /// that does not serve. Errors: those of RevisionQuorum::read_snapshot() and
  /// AccessControl::authorize_peer(). A read passes its `arrival_time`, and then also accepts the
  /// latest refresh if that began later, however long it took.
  Status confirm_access(const PeerIdentity& peer, TimePoint arrival_time = TimePoint::max());

  /// The same without a catalog, by the revocations that the voters and the nodes have saved. Only
  /// the keys of set-up are accepted unless a majority of the voters answers.
  Status confirm_recovery_access(const PeerIdentity& peer);

  /// Returns once each registered server has applied the present list or has timed out. A server
  /// that misses it learns of it from its next heartbeat or from the catalog. A round makes every
  /// node fetch the list, so callers share any that began after `change_time` or after their call.
  void announce_change(TimePoint change_time = TimePoint::max());
  /// Calls announce_change() unless this coordinator has already announced the present list.
  void ensure_announcement();
  /// EventLog::replicate_events(), which calls every node, shared in the same way.
  Status replicate_events(TimePoint change_time = TimePoint::max());

  /// Of the voters, the standbys and the registered nodes, whose heartbeats need not reach this
  /// coordinator.
  std::vector<std::string> list_server_addresses() const;

 private:
  void run_announcement();
  Result<proto::GetAccessListResponse> read_list(const proto::GetAccessListRequest& request);
  /// Asks the voters.
  Result<proto::GetAccessListResponse> fetch_remote_list(
      const proto::GetAccessListRequest& request) const;
  void refresh_list();
  void rotate_due_keys();
  /// Applies the live nodes' revocations, which every voter may have lost with its data directory.
  /// Errors: kUnavailable unless 4 machines have answered.
  /// Fails with kPermissionDenied if most of them have a passed end date for `user_key`.
  Status apply_node_reports(const std::string& user_key = "");
  /// Calls it while the list is unconfirmed, so that the etcd member refuses revoked hosts too.
  void poll_node_reports();

  const CoordinatorContext& context_;
  const EtcdSupervisor& supervisor_;
  const EtcdConfig etcd_;
  Mutex cache_mutex_;
  proto::GetAccessListResponse cached_response_ FIDELIS_GUARDED_BY(cache_mutex_);
  std::string announced_digest_ FIDELIS_GUARDED_BY(cache_mutex_);
  /// The list has the events up to this revision.
  std::atomic<int64_t> applied_head_revision_ = 0;
  SharedRequest<std::monostate> announcement_;
  SharedRequest<std::monostate> replication_;
  AccessControl control_;
  SharedRequest<std::monostate> refresh_;
  /// Only `task_` uses these. The first two say since when it has seen which grant keys.
  int64_t key_revision_ = 0;
  TimePoint key_time_;
  TimePoint next_remote_time_ = Clock::now() + 2s;
  PeriodicTask task_;
  /// Only `node_report_task_` uses it.
  TimePoint next_node_report_time_ = Clock::now();
  PeriodicTask node_report_task_{1s, [this] { poll_node_reports(); }};
};

}  // namespace fidelis
