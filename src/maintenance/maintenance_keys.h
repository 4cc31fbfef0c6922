#pragma once

#include <algorithm>
#include <string>

#include "catalog/catalog_keys.h"
#include "catalog/catalog_snapshot.h"
#include "etcd/transaction.h"
#include "proto/maintenance.pb.h"

namespace fidelis {

/// Holds a proto::BackupRecord.
inline const std::string kBackupKey = "maintenance/backup";
/// Holds a proto::ScrubClock.
inline const std::string kScrubClockKey = "maintenance/scrub_clock";

inline proto::MaintenanceSettings parse_maintenance_settings(const CatalogSnapshot& snapshot) {
  auto settings = snapshot.parse_value<proto::MaintenanceSettings>(kDrainsKey);
  settings.set_is_paused(snapshot.parse_value<proto::MaintenanceSettings>(kPauseKey).is_paused());
  return settings;
}

inline bool is_machine_drained(const proto::MaintenanceSettings& settings,
                               const std::string& machine) {
  return std::ranges::count(settings.drained_machines(), machine) != 0;
}

/// One coordinator's time as the leader, from its election to the next.
struct LeaderTerm {
  /// The mod revision of kMaintenanceLeaderKey.
  int64_t revision = 0;

  /// Returns a transaction that fails with kConflict once another leader has been elected.
  Transaction make_fenced_transaction() const {
    return Transaction().require_revision(kMaintenanceLeaderKey, revision);
  }
};

}  // namespace fidelis
