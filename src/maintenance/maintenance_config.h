#pragma once

#include "base/config_file.h"
#include "etcd/etcd_config.h"
#include "maintenance/placement/repair_scheduler.h"

namespace fidelis {

/// The [maintenance] table of coordinator.toml (docs/reference/maintenance.md).
struct MaintenanceConfig {
  SchedulerOptions scheduler;
  /// Erasure starts this long after a withdrawal, so that the scans that were running and have
  /// selected the sample can finish.
  Duration erasure_delay = 10s;
  /// Zero disables the periodic scrub.
  Duration scrub_interval = 14 * 24h;
  /// The member whose size and alarms are monitored.
  EtcdConfig etcd;

  static Result<MaintenanceConfig> parse_config(const ConfigFile& file);
};

}  // namespace fidelis
