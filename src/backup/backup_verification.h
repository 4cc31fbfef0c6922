#pragma once

#include "backup/backup_directory.h"
#include "backup/backup_report.h"

namespace fidelis {

/// Reads every file of the latest snapshot. The report's failures name each damaged or missing file
/// and each incomplete batch. Progress counts bytes. Errors: those of the snapshot file.
Result<BackupReport> verify_backup(const std::filesystem::path& path,
                                   const BackupObserver& observer);

/// Errors: kFailedPrecondition unless the snapshot lists every chunk of `batch`.
Status check_complete_batch(const proto::BackupSnapshot& snapshot, const proto::BackupBatch& batch);

/// Gives a notice for each of `files` that is not obsolete.
void report_unknown_files(const UnlistedFiles& files, const BackupObserver& observer);

}  // namespace fidelis
