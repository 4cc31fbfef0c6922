#pragma once

#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/periodic_task.h"
#include "catalog/coordinator_context.h"
#include "etcd/etcd_admin.h"
#include "etcd/etcd_supervisor.h"
#include "proto/space.pb.h"

namespace fidelis {

/// Measures this machine's etcd database, alarms and disk, exports them as metrics, and collects
/// those of the other voters. It needs no write, so it works at etcd's quota, where no maintenance
/// leader can be elected. Thread-safe; no method blocks.
class CatalogSpaceMonitor {
 public:
  CatalogSpaceMonitor(const CoordinatorContext& context, EtcdConfig config,
                      const EtcdSupervisor& supervisor);

  proto::CatalogSpace get_own_space() const;
  /// Of the voters that answered the latest round, by machine. Empty on a standby.
  std::vector<proto::CatalogSpace> list_voter_spaces() const;

 private:
  void measure_own_space();
  void collect_voter_spaces();

  const CoordinatorContext& context_;
  const EtcdConfig config_;
  const EtcdSupervisor& supervisor_;
  /// For the thread of `task_`.
  const std::unique_ptr<EtcdAdmin> admin_;
  mutable Mutex mutex_;
  proto::CatalogSpace own_space_ FIDELIS_GUARDED_BY(mutex_);
  std::vector<proto::CatalogSpace> voter_spaces_ FIDELIS_GUARDED_BY(mutex_);
  PeriodicTask task_;
};

}  // namespace fidelis
