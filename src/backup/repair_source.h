#pragma once

#include "backup/backup_directory.h"
#include "backup/batch_restripe.h"

namespace fidelis {

/// What a backup can supply for the chunks of one committed batch of the cluster. Thread-safe.
class RepairSource {
 public:
  /// `stored` is the cluster's batch. Errors: kNotFound if `snapshot` lacks it; those of
  /// BackupFile.
  static Result<RepairSource> load_source(const BackupDirectory& directory,
                                          const proto::BackupSnapshot& snapshot,
                                          const proto::BackupBatch& stored);

  /// Returns the backup's chunk for `slot`. A tile lacks the batch's first `erased_sample_count`
  /// withdrawn samples. The digest is that of `slot` where possible. Otherwise the chunk is an
  /// earlier or a later version, which only a restripe can store. It must not outlive this object.
  /// Errors: those of BackupFile; kFailedPrecondition if the cluster has lost a withdrawal.
  Result<RestoredChunk> select_chunk(const proto::Slot& slot, uint32_t erased_sample_count) const;

 private:
  RepairSource(const BackupDirectory& directory, const proto::BackupBatch& saved,
               const proto::BackupBatch& stored)
      : directory_(directory), saved_(saved), stored_(stored) {}

  /// Returns the ascending indexes within the tile `chunk`.
  std::vector<uint32_t> list_erased_samples(const BackupChunk& chunk,
                                            uint32_t erased_sample_count) const;

  const BackupDirectory& directory_;
  /// The backup's batch, and the cluster's.
  const proto::BackupBatch& saved_;
  const proto::BackupBatch& stored_;
  proto::Manifest manifest_;
  ChunkList chunks_;
};

}  // namespace fidelis
