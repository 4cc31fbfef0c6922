#include "backup/backup_verification.h"

#include "backup/snapshot_merge.h"
#include "base/task_window.h"

namespace fidelis {
namespace {

constexpr unsigned kReadThreadCount = 8;

struct FileOutcome {
  uint64_t size_bytes = 0;
  Status status;
};

}  // namespace

Result<BackupReport> verify_backup(const std::filesystem::path& path,
                                   const BackupObserver& observer) {
  const auto directory = FIDELIS_TRY(BackupDirectory::open_for_reading(path));
  const proto::BackupSnapshot snapshot = FIDELIS_TRY(directory.load_committed_snapshot());
  BackupReport report{.unix_seconds = snapshot.unix_seconds()};
  const auto add_failure = [&](const auto& result) {
    if (!result) report.failures.push_back(result.get_error().message);
  };
  for (const Error& error : FIDELIS_TRY(directory.list_snapshot_errors(snapshot)))
    report.failures.push_back(error.message);
  uint64_t total_bytes = 0;
  for (const auto& batch : snapshot.batches()) total_bytes += batch.files().size_bytes();
  ThreadPool pool(kReadThreadCount);
  TaskWindow<FileOutcome> tasks(pool, size_t{4} * kReadThreadCount, [&](const FileOutcome& file) {
    add_failure(file.status);
    ++report.chunk_count;
    observer.report_progress(report.size_bytes += file.size_bytes, total_bytes);
    return Status();
  });
  for (const proto::BackupBatch& batch : snapshot.batches()) {
    if (is_committed(batch)) {
      ++report.batch_count;
      add_failure(check_complete_batch(snapshot, batch));
    }
    if (!batch.has_files()) continue;
    if (!is_committed(batch)) {
      observer.report_notice(fmt::format(
          "the backup keeps the withdrawn {}{}", describe_batch(snapshot, batch),
          check_complete_batch(snapshot, batch) ? "" : ", but lacks chunks to restore it"));
    }
    add_failure(directory.load_manifest(batch));
    const Result<ChunkList> chunks = directory.load_chunk_list(batch);
    add_failure(chunks);
    if (!chunks) continue;
    for (const BackupChunk& chunk : *chunks) {
      FIDELIS_TRY(tasks.submit_task(1, [file = directory.get_chunk_file(batch.batch_id(), chunk)] {
        return FileOutcome{file.size_bytes, file.verify_content()};
      }));
    }
  }
  FIDELIS_TRY(tasks.consume_all());
  const Result<UnlistedFiles> files = directory.list_unlisted_files(snapshot);
  add_failure(files);
  if (!files) return report;
  report_unknown_files(*files, observer);
  for (const std::string& failure : files->failures) observer.report_notice(failure);
  if (!files->obsolete_paths.empty()) {
    observer.report_notice(fmt::format("an interrupted run has left {} files, such as {}",
                                       files->obsolete_paths.size(),
                                       files->obsolete_paths.front().string()));
  }
  return report;
}

Status check_complete_batch(const proto::BackupSnapshot& snapshot,
                            const proto::BackupBatch& batch) {
  if (batch.has_files() && batch.files().missing_chunk_count() == 0) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the backup lacks {} chunks of {}, which `backup create` could not copy",
                    batch.has_files() ? batch.files().missing_chunk_count() : batch.chunk_count(),
                    describe_batch(snapshot, batch));
}

void report_unknown_files(const UnlistedFiles& files, const BackupObserver& observer) {
  for (const std::filesystem::path& path : files.foreign_paths) {
    observer.report_notice(fmt::format("{} is foreign, and is ignored", path.string()));
  }
  for (const std::filesystem::path& path : files.unknown_batch_paths) {
    observer.report_notice(
        fmt::format("{} is foreign or from an interrupted run, and is ignored", path.string()));
  }
}

}  // namespace fidelis
