#pragma once

#include <memory>

#include "base/mutex.h"
#include "etcd/etcd_supervisor.h"
#include "maintenance/catalog_space_monitor.h"
#include "maintenance/leader_election.h"
#include "maintenance/maintenance_config.h"

namespace fidelis {

/// Takes part in the election, runs maintenance while this coordinator leads, and serves the
/// methods of proto/maintenance.proto: itself as the leader, else by forwarding them.
class MaintenanceService {
 public:
  MaintenanceService(const CoordinatorContext& context, EtcdSupervisor& supervisor,
                     MaintenanceConfig config);
  ~MaintenanceService();

  /// Does not block. A replaced leader may not know it yet.
  bool is_leader() const { return get_leader() != nullptr; }

 private:
  struct Leader;

  template <typename Request, typename Response>
  void add_leader_method(Access access, Result<Response> (Leader::*method)(const Request&));
  void set_term(std::optional<LeaderTerm> term);
  std::shared_ptr<Leader> get_leader() const;

  const CoordinatorContext& context_;
  EtcdSupervisor& supervisor_;
  CatalogSpaceMonitor space_monitor_;
  const MaintenanceConfig config_;
  mutable Mutex mutex_;
  /// Null unless this coordinator leads.
  std::shared_ptr<Leader> leader_ FIDELIS_GUARDED_BY(mutex_);
  /// Handlers wait for up to seconds, which must delay neither scan plans nor leader probes.
  ThreadPool pool_;
  LeaderElection election_;
};

}  // namespace fidelis
