#pragma once

#include <optional>

#include "base/periodic_task.h"
#include "catalog/catalog.h"
#include "etcd/etcd_client.h"
#include "etcd/etcd_supervisor.h"

namespace fidelis {

/// Removes the manifests of withdrawn batches from this machine's etcd database file, which keeps
/// deleted values in its history and then in its free pages. The arguments must outlive it.
class EtcdDefragmenter {
 public:
  EtcdDefragmenter(const Catalog& catalog, const EtcdConfig& config, EtcdSupervisor& supervisor);

 private:
  struct ScheduledRun {
    uint64_t epoch = 0;
    /// The run covers the withdrawals up to this revision.
    int64_t revision = 0;
    /// Empty once it has succeeded.
    std::optional<TimePoint> start_time;
    /// Of the requests to defragment. Each failure restarts the member.
    int failure_count = 0;
  };

  void run_round();
  Status defragment_member(int64_t revision);
  /// Errors: kResourceExhausted if the disk cannot hold a second copy of the database.
  Status check_free_space();

  const Catalog& catalog_;
  const EtcdConfig& config_;
  EtcdSupervisor& supervisor_;
  EtcdClient client_;
  ScheduledRun run_;
  PeriodicTask task_;
};

}  // namespace fidelis
