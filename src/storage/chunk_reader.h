#pragma once

#include <deque>
#include <stop_token>
#include <unordered_map>

#include "base/mutex.h"
#include "storage/disk.h"
#include "storage/extent_cache.h"
#include "storage/page_arena.h"
#include "storage/stored_chunk.h"

namespace fidelis {

struct ChunkReaderOptions {
  uint64_t cache_size_bytes = 256 << 20;
  /// False makes each read go to the disk. It exists to measure what sharing gains
  /// (journal/disk-scheduler-and-cache.md).
  bool shares_reads = true;
};

struct PageReadRequest {
  StoredChunkPointer chunk;
  /// In any order; they may overlap.
  std::vector<PageRange> runs;
  DiskFlow flow;
  /// Checked before each disk request.
  std::stop_token stop_token;
  /// Gets the pages of `runs` in order. It runs once, on any thread, possibly inside start_read().
  std::function<void(Result<std::vector<Buffer>>)> callback;
};

/// Reads pages without blocking. It joins nearby runs into one disk request, and scans share each
/// pending request and a cache; other classes bypass both. It does not verify checksums, because
/// the receiver does. Thread-safe. The destructor waits for pending reads.
class ChunkReader {
 public:
  ChunkReader(Disk& disk, const ChunkReaderOptions& options);
  ~ChunkReader() { wait_for_pending_reads(); }

  /// Errors: kNotFound; kCorruption for pages past the end of the file; kIoError; kCancelled.
  void start_read(PageReadRequest request);
  void wait_for_pending_reads();

  /// Drops the cached pages and the cached descriptor of a file.
  void evict_file(uint64_t file_id);
  void clear_cache();

  uint64_t get_request_cost_bytes() const { return disk_.get_scheduler().get_request_cost_bytes(); }
  /// Returns the bytes that reading `runs` from the disk takes, with its gaps and seeks.
  uint64_t estimate_cost_bytes(std::span<const PageRange> runs) const;
  /// Bytes that were served without a disk request of their own.
  const Metric& get_hit_bytes() const { return hit_bytes_; }

 private:
  /// Needs `mutex_`. Returns the extents that `read` must request from the scheduler.
  std::vector<std::shared_ptr<Extent>> attach_extents(const std::shared_ptr<PendingRead>& read,
                                                      PageRange pages) FIDELIS_REQUIRES(mutex_);
  void run_disk_request(const std::shared_ptr<PendingRead>& read,
                        const std::shared_ptr<Extent>& extent);
  /// Withdraws the other queued requests for `extents`, which are being read. They would count
  /// towards their users' finish times and charges (journal/hdd-capacity.md).
  void cancel_duplicate_requests(std::span<const std::shared_ptr<Extent>> extents)
      FIDELIS_REQUIRES(mutex_);
  /// Returns `extent`, and on a rotating disk the queued extents that are cheaper to read with it
  /// than to seek to, in ascending order (journal/merged-reads.md). Those of only bulk users need
  /// `includes_bulk`.
  std::vector<std::shared_ptr<Extent>> list_merged_extents(const std::shared_ptr<Extent>& extent,
                                                           uint64_t cost_bytes,
                                                           bool includes_bulk) const
      FIDELIS_REQUIRES(mutex_);
  std::vector<Result<Buffer>> read_extents(const PageReadRequest& request,
                                           std::span<const std::shared_ptr<Extent>> extents);
  Result<Buffer> read_extent(const PageReadRequest& request, PageRange pages);
  Result<std::shared_ptr<const File>> get_open_file(const StoredChunk& chunk);

  Disk& disk_;
  const bool shares_reads_;
  Metric& hit_bytes_;
  Metric& cached_bytes_;
  const std::shared_ptr<PageArena> arena_;
  Mutex mutex_;
  ExtentCache cache_ FIDELIS_GUARDED_BY(mutex_);
  std::unordered_map<uint64_t, std::shared_ptr<const File>> open_files_ FIDELIS_GUARDED_BY(mutex_);
  std::deque<uint64_t> open_file_order_ FIDELIS_GUARDED_BY(mutex_);
  size_t pending_request_count_ FIDELIS_GUARDED_BY(mutex_) = 0;
  ConditionVariable idle_condition_;
};

}  // namespace fidelis
