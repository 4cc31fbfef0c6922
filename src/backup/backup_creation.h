#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "backup/backup_report.h"
#include "executor/session.h"

namespace fidelis {

struct CreationOptions {
  std::filesystem::path directory;
  /// The names or IDs of withdrawn or omitted batches whose files are to be deleted.
  std::vector<std::string> pruned_batch_names;
  /// How long to wait without progress for an erasure, or for machines that are down.
  Duration timeout = 120s;
  /// Its progress counts chunks.
  BackupObserver observer;
};

/// Brings the backup in `options.directory` up to date (docs/reference/backup.md). A report means
/// that a new snapshot is committed; an error, that the previous one still applies, perhaps without
/// the pruned batches, or that obsolete files remain. Errors: kPermissionDenied; kBusy;
/// kFailedPrecondition for a foreign directory; those of the directory and the coordinators.
Result<BackupReport> create_backup(Session& session, const CreationOptions& options);

}  // namespace fidelis
