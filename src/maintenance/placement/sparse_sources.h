#pragma once

#include <map>
#include <optional>
#include <vector>

#include "maintenance/placement/stripe_table.h"
#include "proto/sparse_build.pb.h"

namespace fidelis {

/// What a sparse slot is built from.
struct SparseSources {
  proto::SourceSlot site_slot;
  /// In sample order.
  std::vector<proto::SourceSlot> tiles;
};

/// Finds the sources of sparse slots, which lie in any stripes of their batch. Not thread-safe.
class SparseSourceIndex {
 public:
  explicit SparseSourceIndex(const StripeTable& table) : table_(table) {}

  /// Returns nothing while a source awaits an erasure, or has no readable chunk with all fields.
  /// The batch is committed.
  std::optional<SparseSources> find_sources(uint64_t attempt_id, const proto::SparseSlot& slot);
  /// Releases the memory. A batch is indexed again at its next use.
  void clear_batches() { batches_.clear(); }

 private:
  /// The site group index, and the sample group index or kSiteColumn.
  using GroupKey = std::pair<uint32_t, uint32_t>;
  struct Entry {
    GroupKey key;
    uint32_t stripe_index = 0;
  };
  /// By stripe index, with node_id 0 for the chunks that cannot be read.
  using ReadableStripes = std::map<uint32_t, proto::Stripe>;

  const std::vector<Entry>& index_batch(uint64_t attempt_id);
  std::optional<proto::SourceSlot> find_source(uint64_t attempt_id, GroupKey key,
                                               ReadableStripes& stripes);

  const StripeTable& table_;
  /// By attempt ID; sorted by key.
  std::map<uint64_t, std::vector<Entry>> batches_;
};

}  // namespace fidelis
