#pragma once

#include <map>
#include <memory>

#include "catalog/catalog_snapshot.h"

namespace fidelis {

/// Derives a snapshot from another, copying only what changes. Not thread-safe.
class SnapshotBuilder {
 public:
  explicit SnapshotBuilder(const CatalogSnapshot& base = {});

  /// The changes may come in any key order. Errors: kCorruption for an invalid key or value.
  Status apply_change(WatchEvent change);

  /// Call once. Errors: kCorruption when a manifest is missing or invalid; kUnsupported.
  Result<SnapshotPointer> build_snapshot(int64_t revision, uint64_t content_digest = 0,
                                         uint64_t epoch = 0);

 private:
  Batch& get_mutable_batch(uint64_t attempt_id);
  Status apply_batch_change(const WatchEvent& change);
  Status apply_manifest_change(const std::string& key);
  Status apply_stripe_change(WatchEvent change);
  Status apply_node_change(const WatchEvent& change);
  void apply_value_change(WatchEvent change);
  Status load_manifest(Batch& batch) const;

  std::shared_ptr<CatalogSnapshot> snapshot_;
  /// The private copies that `snapshot_` points to.
  std::map<uint64_t, std::shared_ptr<Batch>> changed_batches_;
  std::shared_ptr<CatalogSnapshot::NodeMap> changed_nodes_;
  std::shared_ptr<CatalogSnapshot::ValueMap> changed_values_;
};

}  // namespace fidelis
