#pragma once

#include <algorithm>
#include <string>

#include "catalog/catalog_snapshot.h"
#include "catalog/transaction.h"
#include "proto/maintenance.pb.h"

namespace fidelis {

/// The values are proto::MaintenanceLeader, proto::MaintenanceSettings and proto::ScrubClock.
inline const std::string kMaintenanceLeaderKey = "maintenance/leader";
inline const std::string kMaintenanceSettingsKey = "maintenance/settings";
inline const std::string kScrubClockKey = "maintenance/scrub_clock";

inline proto::MaintenanceSettings parse_maintenance_settings(const CatalogSnapshot& snapshot) {
  return snapshot.parse_value<proto::MaintenanceSettings>(kMaintenanceSettingsKey);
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
