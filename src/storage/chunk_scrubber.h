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
/// not seen before. It also verifies damaged chunks again, since an error may be transient.
/// Thread-safe.
class ChunkScrubber {
 public:
  /// `on_damage` runs on any thread after the inventory has changed.
  ChunkScrubber(ChunkStore& store, Duration file_check_interval, std::function<void()> on_damage);
  ~ChunkScrubber() { stop_source_.request_stop(); }

  /// Reads the whole file from the disk and records its health. Returns whether it is intact.
  /// Errors: kCancelled after a stop; kResourceExhausted; those of ChunkStore::check_directory().
  Result<bool> verify_chunk(StoredChunk& chunk, const std::stop_token& stop_token);

  /// Verifies a chunk that a read found suspect. Does not block, and ignores repeated requests.
  void schedule_verification(const StoredChunkPointer& chunk);

  /// Lists a chunk that an earlier process found damaged as such, until it has been verified.
  void restore_damage(const StoredChunkPointer& chunk);

  /// Notices deleted and added files now, and a disk that fails its reads. Costs one listing of the
  /// directory and one page. After an error the inventory is no evidence of what the disk holds.
  Status refresh_inventory();
  /// Errors: kIoError from the second slow failure of a series of probes, until a read succeeds or
  /// every chunk counts as damaged. It does not wait for the disk.
  Status check_reads() const;

 private:
  void enqueue_verification(const StoredChunkPointer& chunk);
  /// Reads one page of each chunk until a read succeeds. Unless `is_background`, it leaves a series
  /// of slow failures to `probe_pool_`, and returns the error of check_reads().
  Status probe_chunks(bool is_background);
  Status check_files();
  Status check_file(StoredChunk& chunk);
  /// Returns whether `chunk` counts as intact: it does when it was deleted meanwhile.
  Result<bool> record_failure(StoredChunk& chunk, const Error& error, ChunkHealth health);

  ChunkStore& store_;
  const std::function<void()> on_damage_;
  std::stop_source stop_source_;
  std::atomic<TimePoint> next_probe_time_{};
  std::atomic<bool> has_slow_failures_ = false;
  Mutex mutex_;
  std::set<uint64_t> scheduled_file_ids_ FIDELIS_GUARDED_BY(mutex_);
  ThreadPool verification_pool_{1};
  ThreadPool probe_pool_{1};
  PeriodicTask file_check_task_;
};

}  // namespace fidelis
