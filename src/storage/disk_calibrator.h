#pragma once

#include "base/periodic_task.h"
#include "storage/chunk_store.h"

namespace fidelis {

/// Gives the disk's model the reads that it lacks, at random positions of the stored chunks: at the
/// start, after the disk's speed has changed, and while a slow disk is idle. They take at most a
/// twentieth of the disk's time.
class DiskCalibrator {
 public:
  /// `fallback_path` is read in place of a chunk that is too short, or if there is none.
  DiskCalibrator(ChunkStore& store, std::filesystem::path fallback_path);

 private:
  void run_round();
  Status read_random_range(std::span<const StoredChunkPointer> chunks, uint64_t size_bytes);

  ChunkStore& store_;
  const std::filesystem::path fallback_path_;
  /// Only `task_` uses it.
  TimePoint next_round_time_;
  PeriodicTask task_;
};

}  // namespace fidelis
