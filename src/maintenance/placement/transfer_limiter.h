#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>

#include "maintenance/placement/stripe_assessment.h"

namespace fidelis {

/// How many nodes a transfer without a single source reads at once. Reading 17 chunks one by one
/// made the parity decodes the tail of every rebuild (journal/repair-scheduling.md).
inline constexpr uint32_t kDecodeSourceConcurrency = 4;

/// Each running job takes a thread of the leader.
inline constexpr uint32_t kMaxTransferCount = 1000;

struct SparseSources;

/// Builds one chunk on `target_node_id`; for kErasure, that node rewrites the stripe.
struct Transfer {
  ChunkPosition position;
  TransferReason reason = TransferReason::kRepair;
  uint32_t target_node_id = 0;
  /// Zero when the target reads several nodes.
  uint32_t source_node_id = 0;
  /// The target's machine holds the slot's secondary, which then loses its location.
  bool displaces_secondary = false;
  /// Set when the chunk of a sparse slot is built from its tiles, and not copied.
  std::shared_ptr<const SparseSources> sparse_sources = {};
  /// As in proto::BuildChunkRequest.
  bool is_demanded = false;
};

/// Zero removes a limit. That shortens an idle rebuild, but lets it occupy every disk at once;
/// use it only for measurements (journal/repair-scheduling.md).
struct TransferLimits {
  /// Of the whole cluster. Twice this number bounds the machines being read. If it is unset, only
  /// the limits of the nodes apply to repairs, and other transfers write to a tenth of the nodes.
  std::optional<uint32_t> max_transfer_count;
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

  void set_node_count(size_t node_count) { node_count_ = node_count; }

  bool is_cluster_busy(TransferReason reason) const;
  /// `node_id` is as Transfer::source_node_id. A demanded transfer may exceed the limits of the
  /// sources by half, since it cannot choose another, and slow transfers may hold them for minutes.
  bool is_source_busy(TransferReason reason, uint32_t node_id, bool is_demanded = false) const;
  bool is_target_busy(uint32_t node_id) const;
  /// Of all the transfers that share the cluster's limit with `reason`.
  size_t get_max_read_count(TransferReason reason) const;

  void add_transfer(const Transfer& transfer);
  void remove_transfer(const Transfer& transfer);

  size_t get_transfer_count() const {
    return groups_[0].transfer_count + groups_[1].transfer_count;
  }
  const TransferPeaks& get_peaks() const { return peaks_; }

 private:
  /// The transfers that share a limit of the cluster.
  struct Group {
    size_t transfer_count = 0;
    size_t read_count = 0;
  };
  /// Returns the index in `groups_`, which is 1 for the repairs that have a limit of their own.
  size_t get_group_index(TransferReason reason) const;
  size_t get_max_transfer_count(TransferReason reason) const;

  /// Holds no zeros.
  using NodeCounts = std::map<uint32_t, uint32_t>;
  bool is_node_busy(const NodeCounts& counts, uint32_t node_id, double factor = 1) const;

  const TransferLimits limits_;
  size_t node_count_ = 0;
  std::array<Group, 2> groups_;
  NodeCounts source_counts_;
  NodeCounts target_counts_;
  TransferPeaks peaks_;
};

}  // namespace fidelis
