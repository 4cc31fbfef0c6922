#pragma once

#include <map>

#include "maintenance/placement/stripe_assessment.h"

namespace fidelis {

/// How many nodes a transfer without a single source reads at once. Reading 17 chunks one by one
/// made the parity decodes the tail of every rebuild (journal/repair-scheduling.md).
inline constexpr uint32_t kDecodeSourceConcurrency = 4;

/// Builds one chunk on `target_node_id`; for kErasure, that node rewrites the stripe.
struct Transfer {
  ChunkPosition position;
  TransferReason reason = TransferReason::kRepair;
  uint32_t target_node_id = 0;
  /// Zero when the target reads several nodes.
  uint32_t source_node_id = 0;
  /// The target's machine holds the slot's secondary, which then loses its location.
  bool displaces_secondary = false;
};

/// Zero removes a limit. That shortens an idle rebuild, but lets it occupy every disk at once;
/// use it only for measurements (journal/repair-scheduling.md).
struct TransferLimits {
  /// Each transfer writes to one machine, so with an ingest's 40 at most 80 are being written.
  /// Twice this number bounds the machines being read.
  uint32_t max_transfer_count = 40;
  /// Applies to a node's reads and to its writes separately.
  uint32_t max_node_transfer_count = 2;
};

struct TransferPeaks {
  size_t transfer_count = 0;
  size_t source_count = 0;
  size_t target_count = 0;
};

/// Counts the running transfers. Not thread-safe.
class TransferLimiter {
 public:
  explicit TransferLimiter(TransferLimits limits) : limits_(limits) {}

  bool is_cluster_busy() const;
  /// `node_id` is as Transfer::source_node_id.
  bool is_source_busy(uint32_t node_id) const;
  bool is_target_busy(uint32_t node_id) const;

  void add_transfer(const Transfer& transfer);
  void remove_transfer(const Transfer& transfer);

  size_t get_transfer_count() const { return transfer_count_; }
  const TransferPeaks& get_peaks() const { return peaks_; }

 private:
  /// Holds no zeros.
  using NodeCounts = std::map<uint32_t, uint32_t>;
  bool is_node_busy(const NodeCounts& counts, uint32_t node_id) const;

  const TransferLimits limits_;
  size_t transfer_count_ = 0;
  size_t read_count_ = 0;
  NodeCounts source_counts_;
  NodeCounts target_counts_;
  TransferPeaks peaks_;
};

}  // namespace fidelis
