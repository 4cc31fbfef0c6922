#include "maintenance/placement/transfer_limiter.h"

#include <algorithm>

namespace fidelis {
namespace {

/// With an ingest's 40 machines, at most 80 of 400 are being written for a new batch.
constexpr size_t kMinDefaultTransferCount = 40;
constexpr size_t kNodesPerTransfer = 10;

uint32_t count_reads(uint32_t source_node_id) {
  return source_node_id == 0 ? kDecodeSourceConcurrency : 1;
}

}  // namespace

size_t TransferLimiter::get_group_index(TransferReason reason) const {
  return !limits_.max_transfer_count &&
                 (reason == TransferReason::kRepair || reason == TransferReason::kSlowDisk)
             ? 1
             : 0;
}

size_t TransferLimiter::get_max_transfer_count(TransferReason reason) const {
  if (get_group_index(reason) == 1) return kMaxTransferCount;
  if (!limits_.max_transfer_count)
    return std::max(kMinDefaultTransferCount, node_count_ / kNodesPerTransfer);
  return *limits_.max_transfer_count == 0 ? UINT32_MAX : *limits_.max_transfer_count;
}

bool TransferLimiter::is_cluster_busy(TransferReason reason) const {
  return groups_[get_group_index(reason)].transfer_count >= get_max_transfer_count(reason);
}

size_t TransferLimiter::get_max_read_count(TransferReason reason) const {
  // The sources of a decode are unknown, so the nodes' limit holds for their mean.
  if (get_group_index(reason) == 1 && limits_.max_node_transfer_count != 0) {
    return std::max(2 * kMinDefaultTransferCount, node_count_ * limits_.max_node_transfer_count);
  }
  return std::max<size_t>(2 * get_max_transfer_count(reason), kDecodeSourceConcurrency);
}

bool TransferLimiter::is_source_busy(TransferReason reason, uint32_t node_id,
                                     bool is_demanded) const {
  const double factor = is_demanded ? 1.5 : 1;
  const size_t read_count = groups_[get_group_index(reason)].read_count + count_reads(node_id);
  return static_cast<double>(read_count) >
             factor * static_cast<double>(get_max_read_count(reason)) ||
         (node_id != 0 && is_node_busy(source_counts_, node_id, factor));
}

bool TransferLimiter::is_target_busy(uint32_t node_id) const {
  return is_node_busy(target_counts_, node_id);
}

void TransferLimiter::add_transfer(const Transfer& transfer) {
  Group& group = groups_[get_group_index(transfer.reason)];
  ++group.transfer_count;
  group.read_count += count_reads(transfer.source_node_id);
  ++source_counts_[transfer.source_node_id];
  ++target_counts_[transfer.target_node_id];
  // An upper bound: the decodes may all be reading different nodes.
  const auto unfixed = source_counts_.find(0);
  const size_t source_count =
      source_counts_.size() +
      (unfixed == source_counts_.end() ? 0 : (unfixed->second * kDecodeSourceConcurrency) - 1);
  peaks_.transfer_count = std::max(peaks_.transfer_count, get_transfer_count());
  peaks_.source_count = std::max(peaks_.source_count, source_count);
  peaks_.target_count = std::max(peaks_.target_count, target_counts_.size());
}

void TransferLimiter::remove_transfer(const Transfer& transfer) {
  Group& group = groups_[get_group_index(transfer.reason)];
  --group.transfer_count;
  group.read_count -= count_reads(transfer.source_node_id);
  if (--source_counts_.at(transfer.source_node_id) == 0) {
    source_counts_.erase(transfer.source_node_id);
  }
  if (--target_counts_.at(transfer.target_node_id) == 0) {
    target_counts_.erase(transfer.target_node_id);
  }
}

bool TransferLimiter::is_node_busy(const NodeCounts& counts, uint32_t node_id,
                                   double factor) const {
  const auto found = counts.find(node_id);
  return limits_.max_node_transfer_count != 0 && found != counts.end() &&
         found->second + 1 > factor * limits_.max_node_transfer_count;
}

}  // namespace fidelis
