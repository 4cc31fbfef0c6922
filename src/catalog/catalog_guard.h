#pragma once

#include <functional>

#include "base/mutex.h"
#include "catalog/coordinator_context.h"
#include "catalog/epoch_lease.h"
#include "catalog/voter_check.h"
#include "etcd/etcd_supervisor.h"

namespace fidelis {

/// Fails unless `replicas` is a read quorum of the latest record set on any of its nodes.
/// For a machine list without node IDs, `snapshot` tells which registered nodes are still in use.
/// Errors: kUnavailable, naming the unresponsive machines and nodes.
Status check_replica_coverage(const CoordinatorContext& context, const RecordReplicas& replicas,
                              const CatalogSnapshot* snapshot = nullptr);

/// Whether the catalog of `snapshot` has been admitted or restored before.
bool has_served(const CatalogSnapshot& snapshot);

/// An empty catalog beside nodes without any record is a new cluster, or a part of one that has
/// lost its disks. Errors: kUnavailable for those, unless the first-start token is unconsumed.
Status check_empty_disks(const EtcdSupervisor& supervisor, const RecordReplicas& replicas,
                         const CatalogSnapshot& snapshot);

/// For a forced recovery. Whether the writable nodes of `replicas` are no write quorum, so that the
/// maintenance leader cannot replace the record set.
bool needs_set_reset(const RecordReplicas& replicas);
/// Replaces the record set by all nodes of `replicas`, without a quorum of its members.
Status reset_record_set(const CatalogSnapshot& snapshot, const RecordReplicas& replicas);

/// Call before admitting the load of `snapshot`. It may be a copy of etcd from just before a
/// publication, so this publishes each pending event that has a record in `replicas`.
/// Errors: kUnavailable; kTimeout.
Status publish_recorded_events(Catalog& catalog, EtcdClient& etcd, uint64_t load_id,
                               const CatalogSnapshot& snapshot, RecordReplicas& replicas);

/// Keeps etcd and the records on the nodes consistent, on a thread of its own.
///
/// After each start of the local member, or of any member without a quorum, it runs the voter
/// check. It then admits the catalog once a voter with the same content is admitted, or a read
/// quorum has listed its records. On the maintenance leader it also repeats the comparison, tops
/// the records up and changes the record set, whenever a node or an event appears or a node is
/// lost. A catalog that is not current (judge_catalog()) gets kRecoveryKey, which stops every
/// coordinator of its epoch.
class CatalogGuard {
 public:
  CatalogGuard(const CoordinatorContext& context, EtcdClient& etcd, EtcdSupervisor& supervisor,
               VoterCheck& voter_check, EpochLease& lease, std::function<bool()> is_leader);

  /// Audits the records now; for the maintenance leader. On success every live node has listed its
  /// records, each is on 7 members (or on all that accept it, and at least 4), and the
  /// record set and the watermark are current. Thread-safe. Errors: kUnavailable; those of a
  /// node's write; kFailedPrecondition for a catalog that needs a recovery.
  /// `down_node_ids` count as not live, although they may send heartbeats.
  Status settle_records(const std::set<uint32_t>& down_node_ids);

  /// Thread-safe. Empty until a lease probe has found an exclusive set.
  std::shared_ptr<const RecordSet> get_record_set() const { return lease_.get_record_set(); }

 private:
  void run_checks();
  Status admit_load();
  Status audit_records(uint64_t load_id, bool is_forced,
                       const std::set<uint32_t>& down_node_ids = {});
  Status update_machine_list(uint64_t load_id, const CatalogSnapshot& snapshot,
                             const RecordReplicas& replicas) FIDELIS_REQUIRES(audit_mutex_);
  /// Returns a snapshot that is newer than `replicas`.
  /// Errors: kUnavailable, also if the leader of `snapshot` is replaced.
  Result<SnapshotPointer> confirm_leader_term(uint64_t load_id, const CatalogSnapshot& snapshot,
                                              const RecordReplicas& replicas);
  /// Returns the position for the lists of the change to `set`. Every later leader's exceeds it.
  Result<CatalogPosition> reserve_change_position(uint64_t load_id, const CatalogSnapshot& snapshot,
                                                  const RecordReplicas& replicas,
                                                  const proto::MachineListRecord& previous,
                                                  const RecordSet& set);
  /// Stores `record`, and then copies every event, abort and the watermark to its successor.
  Status prepare_successor(uint64_t load_id, const CatalogSnapshot& snapshot,
                           const RecordReplicas& replicas, const proto::MachineListRecord& record);
  void update_watermark(CatalogPosition position) FIDELIS_REQUIRES(audit_mutex_);
  /// Returns a snapshot that is newer than `replicas`.
  Result<SnapshotPointer> compare_with_records(uint64_t load_id, const RecordReplicas& replicas);

  const CoordinatorContext& context_;
  EtcdClient& etcd_;
  EtcdSupervisor& supervisor_;
  VoterCheck& voter_check_;
  EpochLease& lease_;
  const std::function<bool()> is_leader_;
  std::string logged_message_;
  TimePoint next_check_time_;
  TimePoint next_audit_time_;

  Mutex audit_mutex_;
  /// Of the load, the last event and the live node processes at the last complete audit.
  uint64_t audited_fingerprint_ FIDELIS_GUARDED_BY(audit_mutex_) = 0;
  TimePoint audit_time_ FIDELIS_GUARDED_BY(audit_mutex_);
  std::set<std::pair<uint32_t, uint64_t>> listed_disks_ FIDELIS_GUARDED_BY(audit_mutex_);
  /// For migrate_name_sizes().
  std::set<uint64_t> migrated_attempt_ids_ FIDELIS_GUARDED_BY(audit_mutex_);
  bool has_other_chunk_holders_ FIDELIS_GUARDED_BY(audit_mutex_) = false;
  CatalogPosition observed_position_ FIDELIS_GUARDED_BY(audit_mutex_);
  CatalogPosition watermark_ FIDELIS_GUARDED_BY(audit_mutex_);
  TimePoint watermark_time_ FIDELIS_GUARDED_BY(audit_mutex_);
  PeriodicTask task_;
};

}  // namespace fidelis
