#pragma once

#include <atomic>
#include <optional>

#include "base/byte_budget.h"
#include "query/exec/pipeline/scan_limits.h"

namespace fidelis {

/// Flow control for the blocks between the control thread and the consumer. Once it is full, it
/// asks to wake the control thread only when several blocks fit again, and not for each one.
/// Thread-safe.
class BlockWindow {
 public:
  /// `limits` must outlive the window.
  explicit BlockWindow(const ScanLimits& limits) : limits_(limits) {}

  /// These three are for the control thread. After false, a later call below returns true.
  bool can_add_block();
  /// `slab_bytes` is the size of the slabs that the block ends in. Leaving room for them
  /// lets the decoding of the next ones overlap the consumer. `row_expansion` is from
  /// estimate_row_expansion(), and `size_bytes` includes it. Returns the block's reservation.
  [[nodiscard]] std::shared_ptr<void> add_block(uint64_t size_bytes, uint64_t slab_bytes,
                                                double row_expansion = 1);
  /// Returns how large one batch's records should make the next block. Slabs too large for a core's
  /// cache are cut into no more blocks than there are threads, because each block wakes the
  /// consumer.
  uint64_t get_target_block_size(size_t thread_count) const;

  /// These two return whether the caller has to wake the control thread.
  bool finish_processing();
  bool finish_consuming(std::shared_ptr<void> reservation);

  /// The blocks that are queued or running in the pool.
  size_t get_running_count() const { return running_count_; }

 private:
  bool take_wake_up();

  const ScanLimits& limits_;
  uint64_t slab_bytes_ = 0;
  /// Of the latest block.
  std::optional<double> row_expansion_;
  std::atomic<size_t> running_count_ = 0;
  /// Of the blocks that have not been consumed.
  ByteBudget output_budget_{0};
  std::atomic<bool> is_waiting_ = false;
};

}  // namespace fidelis
