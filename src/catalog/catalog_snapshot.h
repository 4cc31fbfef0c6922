#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "catalog/stored_stripe.h"
#include "catalog/vote_policy.h"
#include "etcd/etcd_client.h"
#include "proto/catalog.pb.h"
#include "proto/manifest.pb.h"

namespace fidelis {

/// One ingest attempt, in any state.
struct Batch {
  proto::BatchRecord record;
  int64_t mod_revision = 0;
  /// Never null; empty unless `record` has a manifest. It has the ends of apply_block_ends().
  std::shared_ptr<const proto::Manifest> manifest = std::make_shared<proto::Manifest>();
  /// The content of `record.manifest()`, or its replacement. Never null.
  std::shared_ptr<const std::string> compressed_manifest = std::make_shared<std::string>();
  /// The site groups of `manifest` have `has_erased_ends`.
  bool has_erased_ends = false;
  /// By stripe index. An element is null only while its stripe is not recorded yet.
  std::vector<std::shared_ptr<const StoredStripe>> stripes;

  bool is_ingesting() const { return record.state() == proto::BATCH_STATE_INGESTING; }
  bool is_committed() const { return record.state() == proto::BATCH_STATE_COMMITTED; }
  /// Aborted or withdrawn: its chunks are to be deleted.
  bool is_removed() const {
    return record.state() == proto::BATCH_STATE_ABORTED ||
           record.state() == proto::BATCH_STATE_WITHDRAWN;
  }
  const StoredStripe* find_stripe(uint32_t stripe_index) const {
    return stripe_index < stripes.size() ? stripes[stripe_index].get() : nullptr;
  }
};

/// Identifies a freeze in every history and cluster.
uint64_t compute_freeze_id(const proto::FreezeRecord& freeze);

/// Orders the committed batches in the matrix.
uint64_t get_order_sequence(const proto::BatchRecord& batch);

/// `batch` is committed.
bool is_in_freeze(const proto::BatchRecord& batch, const proto::FreezeRecord& freeze);

struct RegisteredNode {
  proto::NodeRecord record;
  int64_t mod_revision = 0;

  /// The revision that has registered its present disk.
  int64_t get_disk_revision() const {
    return record.disk_revision() != 0 ? record.disk_revision() : mod_revision;
  }
};

/// The whole catalog at one revision. Published snapshots are immutable, and share all that did
/// not change: an unchanged Batch, StoredStripe or node map keeps its address, so comparing
/// shared pointers finds the changes. Returned pointers live as long as the snapshot.
class CatalogSnapshot {
 public:
  using BatchMap = std::map<uint64_t, std::shared_ptr<const Batch>>;
  using NodeMap = std::map<uint32_t, RegisteredNode>;

  /// Zero until the catalog has been loaded.
  int64_t get_revision() const { return version_.revision; }
  ContentVersion get_version() const { return version_; }
  /// Of the etcd cluster that it was read from (etcd/voter_set.h).
  uint64_t get_epoch() const { return epoch_; }
  /// The sequence of the last CatalogEvent.
  uint64_t get_last_sequence() const;

  /// By attempt ID.
  const BatchMap& get_batches() const { return batches_; }
  const Batch* find_batch(uint64_t attempt_id) const;
  const Batch* find_committed_batch(std::string_view batch_name) const;
  /// Ordered by get_order_sequence().
  std::vector<const Batch*> list_committed_batches() const;

  /// By node ID.
  const NodeMap& get_nodes() const { return *nodes_; }
  const proto::NodeRecord* find_node(uint32_t node_id) const;

  /// These cover every key except those of batches, stripes and nodes.
  const KeyValue* find_value(std::string_view key) const;
  /// Zero when `key` is absent, as Transaction::require_revision() expects.
  int64_t get_mod_revision(std::string_view key) const;
  /// In key order.
  std::vector<const KeyValue*> list_values(std::string_view prefix) const;
  /// Errors: kNotFound for a missing page, kCorruption for a wrong digest.
  Result<std::string> read_paged_value(const proto::PagedValue& reference) const;

  /// Parses the value of `key`; an absent key gives the default message.
  template <typename Message>
  Message parse_value(std::string_view key) const {
    Message message;
    if (const KeyValue* entry = find_value(key)) message.ParseFromString(entry->value);
    return message;
  }

 private:
  friend class SnapshotBuilder;
  using ValueMap = std::map<std::string, std::shared_ptr<const KeyValue>, std::less<>>;

  ContentVersion version_;
  uint64_t epoch_ = 0;
  BatchMap batches_;
  std::shared_ptr<const NodeMap> nodes_ = std::make_shared<NodeMap>();
  std::shared_ptr<const ValueMap> values_ = std::make_shared<ValueMap>();
};

using SnapshotPointer = std::shared_ptr<const CatalogSnapshot>;

/// Calls `visit_change` for each stripe record that differs between two snapshots. `before` is
/// null for a new record, and `after` for a deleted one.
void visit_stripe_changes(
    const CatalogSnapshot& previous, const CatalogSnapshot& current,
    const std::function<void(const StoredStripe* before, const StoredStripe* after)>& visit_change);

}  // namespace fidelis
