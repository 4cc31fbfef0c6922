#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "query/scan/scan.h"

namespace fidelis {

/// A block that has been processed and awaits the consumer.
struct BlockResult {
  Scan::ConsumeFunction consume;
  uint64_t size_bytes = 0;
  uint64_t row_count = 0;
  uint64_t site_count = 0;
  uint64_t cell_count = 0;
  double decode_seconds = 0;
  double process_seconds = 0;
};

/// Passes results from the workers to the consumer, and holds the scan's outcome. Thread-safe.
class ResultQueue {
 public:
  explicit ResultQueue(bool is_ordered) : is_ordered_(is_ordered) {}

  /// Announces a block. Returns its sequence number, for finish_block().
  uint64_t begin_block() { return begun_count_++; }
  /// An error fails the scan.
  void finish_block(uint64_t sequence_number, Result<BlockResult> result);
  /// Declares that no more blocks begin.
  void close_queue();
  /// Keeps the first error.
  void fail_scan(const Error& error);

  Status get_status() const;

  /// Waits for the next result. Returns nothing after the last one or after a failure.
  std::optional<BlockResult> take_result();
  /// Waits until every block that began has finished, and drops their results.
  void drain_blocks();

 private:
  bool has_next_result() const;
  /// Needs the lock.
  void record_error(const Error& error);

  const bool is_ordered_;
  mutable std::mutex mutex_;
  /// Shared, so that a worker can notify it after the unlock, when the queue may be gone.
  const std::shared_ptr<std::condition_variable> condition_ =
      std::make_shared<std::condition_variable>();
  std::map<uint64_t, BlockResult> results_;
  /// These two are atomic, because the control thread would wait for the lock at every block.
  std::atomic<uint64_t> begun_count_ = 0;
  std::atomic<bool> has_failed_ = false;
  uint64_t finished_count_ = 0;
  uint64_t taken_count_ = 0;
  bool is_closed_ = false;
  Status status_;
};

}  // namespace fidelis
