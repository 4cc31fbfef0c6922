#include "query/exec/pipeline/block_window.h"

#include <algorithm>

namespace fidelis {

bool BlockWindow::can_add_block() {
  // Set before the check, so that a block that leaves in between cannot miss the waiter.
  is_waiting_ = true;
  if (running_count_ >= limits_.max_running_block_count || !output_budget_.has_room(0))
    return false;
  is_waiting_ = false;
  return true;
}

std::shared_ptr<void> BlockWindow::add_block(uint64_t size_bytes, uint64_t slab_bytes,
                                             double row_expansion) {
  slab_bytes_ = slab_bytes;
  row_expansion_ = row_expansion;
  const auto output_bytes = static_cast<uint64_t>(limits_.min_output_size_bytes * row_expansion);
  output_budget_.set_capacity(std::min(output_bytes + slab_bytes, limits_.max_output_size_bytes));
  ++running_count_;
  return output_budget_.reserve_bytes(size_bytes);
}

uint64_t BlockWindow::get_target_block_size(size_t thread_count) const {
  // Workers that share a slab wait for each other, so few should.
  constexpr uint64_t kSharingBlockCount = 4;
  const uint64_t slab_bytes = std::min(slab_bytes_, limits_.max_output_size_bytes / 4);
  // Up to this size, the window still holds a block for every thread.
  const uint64_t share_bytes = limits_.min_output_size_bytes / (thread_count + 2);
  const uint64_t target_bytes =
      std::max({limits_.target_block_size_bytes, slab_bytes / thread_count,
                std::min(slab_bytes / kSharingBlockCount, share_bytes)});
  // A block has a fixed cost per batch, so missing cells shorten it only where memory is scarce.
  const uint64_t max_expanded_bytes =
      std::max(target_bytes, limits_.max_output_size_bytes / limits_.max_running_block_count);
  const double expansion = row_expansion_.value_or(std::max<size_t>(limits_.batches.size(), 1));
  return std::min(target_bytes, static_cast<uint64_t>(max_expanded_bytes / expansion));
}

bool BlockWindow::finish_processing() {
  --running_count_;
  return take_wake_up();
}

bool BlockWindow::finish_consuming(std::shared_ptr<void> reservation) {
  reservation.reset();
  return take_wake_up();
}

bool BlockWindow::take_wake_up() {
  return running_count_ <= limits_.refill_running_block_count &&
         output_budget_.has_room(limits_.min_output_size_bytes / 4) && is_waiting_.exchange(false);
}

}  // namespace fidelis
