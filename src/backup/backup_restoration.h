#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "backup/backup_report.h"
#include "executor/session.h"

namespace fidelis {

struct RestorePlan {
  /// Of the backup.
  std::string cluster_id;
  int64_t unix_seconds = 0;
  /// Describes each batch that is to be written.
  std::vector<std::string> batch_descriptions;
  uint64_t size_bytes = 0;
};

struct RestoreOptions {
  std::filesystem::path directory;
  /// The names or IDs of the only batches to restore, also withdrawn ones. Empty for the whole
  /// snapshot.
  std::vector<std::string> batch_names;
  /// Called before any change. Its error ends the restore. May be empty.
  std::function<Status(const RestorePlan&)> confirm_plan;
  /// Its progress counts bytes.
  BackupObserver observer;
  /// Whether the backup was made since the cluster's last deployment. It counts only where nothing
  /// in a backup of an earlier release shows that.
  std::optional<bool> is_same_deployment;
};

/// Adds what the cluster lacks of the backup's snapshot (docs/reference/backup.md). The report's
/// failures name each batch with a missing or damaged file. Any other batch's failure ends it, so
/// that a repetition keeps the order of the batches. Errors: kPermissionDenied;
/// kFailedPrecondition for a withdrawal that only one side knows; those of BatchImport.
Result<BackupReport> restore_backup(const std::shared_ptr<Session>& session,
                                    const RestoreOptions& options);

}  // namespace fidelis
