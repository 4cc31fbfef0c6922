#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "backup/backup_file.h"
#include "backup/chunk_list.h"
#include "proto/backup.pb.h"
#include "proto/manifest.pb.h"

namespace fidelis {

/// The files in a backup directory that a snapshot does not list.
struct UnlistedFiles {
  /// Written by `backup create`: replaced or pruned ones, and those of an interrupted run.
  std::vector<std::filesystem::path> obsolete_paths;
  /// The directories of batches that the snapshot does not know.
  std::vector<std::filesystem::path> unknown_batch_paths;
  std::vector<std::filesystem::path> foreign_paths;
  /// Each names files that may hold withdrawn values but cannot be deleted, and the remedy.
  std::vector<std::string> failures;
};

/// The locked directory of docs/internals/format/backup.md. Thread-safe.
class BackupDirectory {
 public:
  /// Creates `path` if it is missing. Errors: kBusy while another command uses the backup;
  /// kFailedPrecondition for a directory with other files and no snapshot.
  static Result<BackupDirectory> open_for_writing(const std::filesystem::path& path);
  /// Needs no write permission. Errors: kBusy during `backup create`.
  static Result<BackupDirectory> open_for_reading(const std::filesystem::path& path);

  const std::filesystem::path& get_path() const { return path_; }

  /// Returns the latest snapshot from either of its files, and never an earlier one in its place.
  /// Errors: kNotFound without any; kCorruption, also for those of two clusters; kUnsupported.
  Result<proto::BackupSnapshot> load_snapshot() const;
  /// The same, and kFailedPrecondition until a run has committed.
  Result<proto::BackupSnapshot> load_committed_snapshot() const;
  /// Returns the error of each file of the latest `snapshot` that cannot replace the other one.
  Result<std::vector<Error>> list_snapshot_errors(const proto::BackupSnapshot& snapshot) const;
  /// Atomically makes `snapshot` the latest one, and reads it back. Its files must be durable.
  Status commit_snapshot(proto::BackupSnapshot snapshot) const;

  std::filesystem::path get_batch_path(uint64_t batch_id) const;
  BackupFile get_chunk_file(uint64_t batch_id, const BackupChunk& chunk) const;
  /// These three need a batch with files.
  BackupFile get_manifest_file(const proto::BackupBatch& batch) const;
  Result<proto::Manifest> load_manifest(const proto::BackupBatch& batch) const;
  Result<ChunkList> load_chunk_list(const proto::BackupBatch& batch) const;
  /// These two keep an intact file with the same content, and do not sync the directory.
  Result<proto::BackupFile> store_manifest(uint64_t batch_id, ByteSpan frame) const;
  Result<proto::BackupFile> store_chunk_list(uint64_t batch_id, const ChunkList& chunks) const;

  /// No file of a batch with an unreadable chunk list, or of a committed one with a missing chunk,
  /// is obsolete, since it may be the only copy. Earlier snapshots come first, and a directory
  /// follows its files. Symbolic links to directories are followed.
  Result<UnlistedFiles> list_unlisted_files(const proto::BackupSnapshot& snapshot) const;

 private:
  BackupDirectory(std::filesystem::path path, std::optional<File> lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  BackupFile get_batch_file(uint64_t batch_id, std::string_view kind,
                            const proto::BackupFile& file) const;
  Result<proto::BackupFile> store_batch_file(uint64_t batch_id, std::string_view kind,
                                             ByteSpan content) const;
  Status add_unlisted_files(const proto::BackupSnapshot& snapshot, const proto::BackupBatch& batch,
                            std::set<std::filesystem::path>& visited_directories,
                            UnlistedFiles& files) const;

  std::filesystem::path path_;
  std::optional<File> lock_;
};

}  // namespace fidelis
