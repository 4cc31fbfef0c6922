#include "maintenance/placement/transfer_limiter.h"

#include <algorithm>

namespace fidelis {
namespace {

uint32_t count_reads(uint32_t source_node_id) {
  return source_node_id == 0 ? kDecodeSourceConcurrency : 1;
}

}  // namespace

bool TransferLimiter::is_cluster_busy() const {
  return limits_.max_transfer_count != 0 && transfer_count_ >= limits_.max_transfer_count;
}

bool TransferLimiter::is_source_busy(uint32_t node_id) const {
  const size_t max_read_count = std::max(2 * limits_.max_transfer_count, kDecodeSourceConcurrency);
  if (limits_.max_transfer_count != 0 && read_count_ + count_reads(node_id) > max_read_count)
    return true;
  return node_id != 0 && is_node_busy(source_counts_, node_id);
}

bool TransferLimiter::is_target_busy(uint32_t node_id) const {
  return is_node_busy(target_counts_, node_id);
}

void TransferLimiter::add_transfer(const Transfer& transfer) {
  ++transfer_count_;
  read_count_ += count_reads(transfer.source_node_id);
  ++source_counts_[transfer.source_node_id];
  ++target_counts_[transfer.target_node_id];
  // An upper bound: the decodes may all be reading different nodes.
  const auto unfixed = source_counts_.find(0);
  const size_t source_count =
      source_counts_.size() +
      (unfixed == source_counts_.end() ? 0 : (unfixed->second * kDecodeSourceConcurrency) - 1);
  peaks_.transfer_count = std::max(peaks_.transfer_count, transfer_count_);
  peaks_.source_count = std::max(peaks_.source_count, source_count);
  peaks_.target_count = std::max(peaks_.target_count, target_counts_.size());
}

void TransferLimiter::remove_transfer(const Transfer& transfer) {
  --transfer_count_;
  read_count_ -= count_reads(transfer.source_node_id);
  if (--source_counts_.at(transfer.source_node_id) == 0) {
    source_counts_.erase(transfer.source_node_id);
  }
  if (--target_counts_.at(transfer.target_node_id) == 0) {
    target_counts_.erase(transfer.target_node_id);
  }
}

bool TransferLimiter::is_node_busy(const NodeCounts& counts, uint32_t node_id) const {
  const auto found = counts.find(node_id);
  return limits_.max_node_transfer_count != 0 && found != counts.end() &&
         found->second >= limits_.max_node_transfer_count;
}

}  // namespace fidelis
