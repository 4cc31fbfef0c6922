#pragma once

#include "base/periodic_task.h"
#include "catalog/catalog.h"
#include "etcd/etcd_client.h"
#include "etcd/etcd_supervisor.h"
#include "maintenance/defragmentation_schedule.h"

namespace fidelis {

/// Removes the manifests of withdrawn batches from this machine's etcd database file, which keeps
/// deleted values in its history and then in its free pages. The arguments must outlive it.
class EtcdDefragmenter {
 public:
  EtcdDefragmenter(const Catalog& catalog, const EtcdConfig& config, EtcdSupervisor& supervisor);

 private:
  void run_round();
  Status defragment_member(int64_t revision);
  /// Errors: kResourceExhausted if the disk cannot hold a second copy of the database.
  Status check_free_space();

  const Catalog& catalog_;
  const EtcdConfig& config_;
  EtcdSupervisor& supervisor_;
  EtcdClient client_;
  uint64_t epoch_ = 0;
  DefragmentationSchedule schedule_{config_.history_duration};
  /// Of the requests to defragment since the last success. Each failure restarts the member.
  int failure_count_ = 0;
  PeriodicTask task_;
};

}  // namespace fidelis
