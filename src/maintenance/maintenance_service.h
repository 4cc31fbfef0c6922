#pragma once

#include <memory>

#include "base/mutex.h"
#include "catalog/catalog_guard.h"
#include "etcd/etcd_supervisor.h"
#include "maintenance/block_end_erasure.h"
#include "maintenance/catalog_space_monitor.h"
#include "maintenance/etcd_defragmenter.h"
#include "maintenance/leader_election.h"
#include "maintenance/maintenance_config.h"
#include "maintenance/ploidy_migration.h"

namespace fidelis {

/// Takes part in the election, runs maintenance while this coordinator leads, and serves the
/// methods of proto/maintenance.proto: itself as the leader, else by forwarding them.
class MaintenanceService {
 public:
  /// Keeps `is_leader` current, although a replaced leader may not know it yet.
  MaintenanceService(const CoordinatorContext& context, EtcdSupervisor& supervisor,
                     CatalogGuard& guard, MaintenanceConfig config, std::atomic<bool>& is_leader);
  ~MaintenanceService();

 private:
  struct Leader;

  template <typename Request, typename Response>
  void add_leader_method(Access access, Result<Response> (Leader::*method)(const Request&));
  void set_term(std::optional<LeaderTerm> term);
  std::shared_ptr<Leader> get_leader() const;
  /// Zero unless this coordinator leads.
  size_t get_excluded_machine_count() const;

  const CoordinatorContext& context_;
  EtcdSupervisor& supervisor_;
  CatalogGuard& guard_;
  std::atomic<bool>& is_leader_;
  CatalogSpaceMonitor space_monitor_;
  const MaintenanceConfig config_;
  EtcdDefragmenter defragmenter_{context_.catalog, config_.etcd, supervisor_};
  mutable Mutex mutex_;
  /// Null unless this coordinator leads.
  std::shared_ptr<Leader> leader_ FIDELIS_GUARDED_BY(mutex_);
  /// Handlers wait for up to seconds, which must delay neither scan plans nor leader probes.
  ThreadPool pool_;
  LeaderElection election_;
  std::shared_ptr<void> ploidy_migration_ = start_ploidy_migration(context_, is_leader_);
  std::shared_ptr<void> block_end_erasure_ = start_block_end_erasure(context_, is_leader_);
};

}  // namespace fidelis
