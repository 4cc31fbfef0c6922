#pragma once

#include <functional>

#include "catalog/coordinator_context.h"
#include "etcd/etcd_supervisor.h"

namespace fidelis {

/// Fails unless all but 3 of the machines that may hold the latest record are in `survey`.
/// Errors: kUnavailable, naming the silent machines.
Status check_survey_coverage(const RecordSurvey& survey, const CatalogSnapshot& snapshot,
                             const NodeRegistry& registry);

/// Keeps etcd and the records on the nodes consistent, on a thread of its own.
///
/// After each start of the local member, or of any member without a quorum, it admits the catalog
/// once another coordinator serves it or all but 3 machines have listed their records. On the
/// maintenance leader it also repeats the comparison, and tops the records up, whenever a node or
/// an event appears or a node is lost. A record or a watermark that is ahead of etcd sets
/// kRecoveryKey, which stops every coordinator.
class CatalogGuard {
 public:
  CatalogGuard(const CoordinatorContext& context, EtcdClient& etcd, EtcdSupervisor& supervisor,
               std::function<bool()> is_leader);

 private:
  void run_checks();
  Status admit_epoch(uint64_t epoch);
  bool is_served_by_peer() const;
  Status audit_records(uint64_t epoch);
  void update_watermark(CatalogPosition position);
  /// Returns a snapshot that is newer than `survey`.
  Result<SnapshotPointer> compare_with_records(uint64_t epoch, const RecordSurvey& survey);

  const CoordinatorContext& context_;
  EtcdClient& etcd_;
  EtcdSupervisor& supervisor_;
  const std::function<bool()> is_leader_;
  /// An admission holds until the supervisor's cold start ID differs from this one.
  std::atomic<uint64_t> cold_start_id_ = 0;
  std::string logged_message_;
  TimePoint next_check_time_;
  TimePoint next_audit_time_;
  /// Of the epoch, the last event and the live node processes at the last complete audit.
  uint64_t audited_fingerprint_ = 0;
  TimePoint audit_time_;
  std::set<std::pair<uint32_t, uint64_t>> listed_disks_;
  /// Of that audit.
  std::optional<RecordSurvey> survey_;
  CatalogPosition observed_position_;
  CatalogPosition watermark_;
  TimePoint watermark_time_;
  PeriodicTask task_;
};

}  // namespace fidelis
