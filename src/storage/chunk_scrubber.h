#pragma once

#include <set>
#include <stop_token>

#include "base/mutex.h"
#include "base/periodic_task.h"
#include "base/thread_pool.h"
#include "storage/chunk_store.h"

namespace fidelis {

/// Counts the chunk files that this process has found damaged or missing.
Metric& get_corrupt_chunk_counter();

/// Finds damaged and missing chunk files, and records them in the store's inventory. In the
/// background it checks each file's existence and size, and the trailer of any file that it has
/// not seen before. Thread-safe.
class ChunkScrubber {
 public:
  /// `on_damage` runs on any thread after the inventory has changed.
  ChunkScrubber(ChunkStore& store, Duration file_check_interval, std::function<void()> on_damage);
  ~ChunkScrubber() { stop_source_.request_stop(); }

  /// Reads the whole file from the disk and records its health. Returns whether it is intact.
  /// Errors: kCancelled after a stop.
  Result<bool> verify_chunk(StoredChunk& chunk, const std::stop_token& stop_token);

  /// Verifies a chunk that a read found suspect. Does not block, and ignores repeated requests.
  void schedule_verification(const StoredChunkPointer& chunk);

  /// Notices deleted files now. Costs one stat unless the directory has changed.
  void check_for_missing_files();

 private:
  void check_files();
  /// Returns whether `chunk` counts as intact: it does when it was deleted meanwhile.
  bool record_failure(StoredChunk& chunk, const Error& error, ChunkHealth health);

  ChunkStore& store_;
  const std::function<void()> on_damage_;
  std::stop_source stop_source_;
  std::atomic<std::filesystem::file_time_type> checked_directory_time_{};
  Mutex mutex_;
  std::set<uint64_t> scheduled_file_ids_ FIDELIS_GUARDED_BY(mutex_);
  ThreadPool verification_pool_{1};
  PeriodicTask file_check_task_;
};

}  // namespace fidelis
