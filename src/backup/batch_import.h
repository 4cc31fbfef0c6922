#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>

#include "backup/backup_directory.h"
#include "backup/backup_report.h"
#include "ingest/ingest_attempt.h"
#include "ingest/ingest_options.h"
#include "ingest/reference_index.h"

namespace fidelis {

/// Returns the options with which a restore and a restripe write stripes.
Result<IngestOptions> make_write_options();

/// Writes the chunks of one batch of a backup as new stripes, as wide as the cluster allows, and
/// commits them with the batch's withdrawals in one event. Not thread-safe. The arguments of the
/// constructor must outlive it.
class BatchImport {
 public:
  /// `options` comes from make_write_options(). `batch` is complete.
  BatchImport(const std::shared_ptr<Session>& session, const IngestOptions& options,
              const BackupDirectory& directory, const proto::BackupSnapshot& snapshot,
              const proto::BackupBatch& batch, const BackupObserver& observer,
              std::optional<bool> is_same_deployment);

  /// Success is the acknowledgment. An error that is not retryable leaves nothing in the catalog.
  /// `report_chunk` gets each chunk's size. Errors: those of BackupFile; kAlreadyExists for another
  /// batch's name or sample; kFailedPrecondition for a conflict with another batch.
  Status import_batch(const std::function<void(uint64_t size_bytes)>& report_chunk);

  /// Whether import_batch() has found a file of the batch missing, damaged or unreadable.
  bool has_file_error() const { return has_file_error_; }
  /// Whether it has failed because of another batch of the cluster.
  bool has_conflict() const { return has_conflict_; }

 private:
  /// Thread-safe. Calls `read`, again after an I/O error, and notes its failure.
  template <typename Read>
  auto read_backup_file(const Read& read) -> decltype(read());
  void list_later_batches(const proto::BackupSnapshot& catalog, proto::BatchOrigin& origin) const;
  Status run_attempt(const std::function<void(uint64_t)>& report_chunk);
  /// Returns the cluster's catalog, and adds its withdrawals to `batch_`.
  Result<proto::BackupSnapshot> adopt_withdrawals();
  Result<proto::BeginIngestResponse> reserve_names();
  Status write_stripes(uint32_t data_slot_count, const std::function<void(uint64_t)>& report_chunk);
  /// Returns whether the cluster has a batch that was never in one store with this one.
  Result<bool> compare_references(const proto::BackupSnapshot& catalog);
  Status commit_batch();

  const std::shared_ptr<Session> session_;
  const IngestOptions& options_;
  const BackupDirectory& directory_;
  const proto::BackupSnapshot& snapshot_;
  const BackupObserver& observer_;
  /// As in RestoreOptions.
  const std::optional<bool> is_same_deployment_;
  proto::BackupBatch batch_;
  proto::Manifest manifest_;
  ChunkList chunks_;
  IngestAttempt attempt_;
  const std::shared_ptr<ThreadPool> thread_pool_;
  SpillStore reference_store_;
  std::optional<ReferenceIndex> references_;
  std::vector<uint64_t> checked_attempt_ids_;
  /// The stored batches that were never in one store with this one, as of compare_references().
  std::vector<uint64_t> foreign_attempt_ids_;
  std::atomic<bool> has_file_error_ = false;
  bool has_conflict_ = false;
};

}  // namespace fidelis
