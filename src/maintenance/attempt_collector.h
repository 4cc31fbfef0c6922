#pragma once

#include <map>
#include <set>

#include "base/thread_pool.h"
#include "catalog/coordinator_context.h"
#include "maintenance/chunk_deleter.h"
#include "maintenance/inventory_poller.h"

namespace fidelis {

/// Has the chunks of aborted attempts, withdrawn batches and abandoned stripes deleted from each
/// node that reports one, and those of unrecorded stripes from drained nodes. Has the manifests and
/// part descriptions of such attempts and batches erased from the event records, and the block ends
/// of the batches that have lost a sample. Use it on the thread that runs `events`.
class AttemptCollector {
 public:
  AttemptCollector(const CoordinatorContext& context, ChunkDeleter& deleter, EventQueue& events,
                   const StripeTable& table, InventoryPoller& poller)
      : context_(context),
        deleter_(deleter),
        events_(events),
        table_(table),
        inventories_(table.get_inventories()),
        poller_(poller) {}

  /// The `erasure_delay` of each withdrawn batch starts with the first `snapshot` that shows it.
  void update_attempts(const CatalogSnapshot& snapshot, Duration erasure_delay);
  /// Brings the other methods up to date with the attempts and the inventories.
  void update_remainders(std::span<const uint32_t> changed_node_ids);
  /// `snapshot` is that of the last update_attempts().
  void start_deletions(const CatalogSnapshot& snapshot, bool skips_erasure_delay);

  /// Includes record contents, etcd's outdated block ends, and unreachable nodes as last seen,
  /// unless they are retired.
  uint64_t count_remaining_chunks() const;
  /// Includes the work of start_block_end_erasure().
  bool has_due_deletion() const;
  bool has_remaining_chunks(uint32_t node_id) const { return remainders_.contains(node_id); }

 private:
  static constexpr unsigned kMaxConcurrentAttemptCount = 4;

  struct Remainder {
    std::vector<uint64_t> attempt_ids;
    uint64_t chunk_count = 0;
  };

  void check_node(uint32_t node_id);
  /// No record of such a stripe will name the node.
  static bool is_abandoned_on_node(const Batch& batch, uint32_t stripe_index,
                                   const NodeInventory& node);
  std::vector<proto::Tombstone> list_abandoned_chunks(const Batch& batch,
                                                      const std::set<uint32_t>& node_ids) const;
  /// Returns what `node_ids` hold of `attempt_id` and of its omitted attempts. For a committed
  /// batch, that is only what has block ends to erase.
  std::set<RecordContent> list_record_contents(uint64_t attempt_id,
                                               const std::set<uint32_t>& node_ids) const;
  /// Runs on `pool_`. Of a committed or running attempt it deletes only `abandoned_chunks`.
  void delete_attempt(const std::shared_ptr<const Batch>& batch, const std::set<uint32_t>& node_ids,
                      const std::vector<proto::Tombstone>& abandoned_chunks,
                      const std::set<RecordContent>& contents);
  /// Deletes a removed attempt, or has a committed one's `contents` replaced. A node with a full
  /// disk may delete those records instead, if that leaves all but one of their copies.
  Status erase_contents(const proto::BatchRecord& record, const std::set<uint32_t>& node_ids,
                        const std::set<RecordContent>& contents);
  bool has_all_record_copies(const std::set<RecordContent>& contents) const;
  Status check_record_is_current(const Batch& batch) const;
  Status check_stripes_are_unrecorded(uint64_t attempt_id,
                                      std::span<const proto::Tombstone> tombstones) const;

  const CoordinatorContext& context_;
  ChunkDeleter& deleter_;
  EventQueue& events_;
  const StripeTable& table_;
  const InventoryIndex& inventories_;
  InventoryPoller& poller_;
  std::vector<uint64_t> removed_attempt_ids_;
  /// The committed batches with `has_erased_ends`.
  std::set<uint64_t> replaced_attempt_ids_;
  /// Those of them with has_outdated_block_ends(), and with needs_block_ends().
  std::vector<uint64_t> outdated_attempt_ids_;
  std::vector<uint64_t> unmeasured_attempt_ids_;
  /// By attempt: the event records that may hold its manifest or a part description.
  std::map<uint64_t, std::set<std::string>> record_names_;
  /// By withdrawn or replaced attempt: the earlier attempts of its batch, which a recovery has left
  /// out.
  std::map<uint64_t, std::vector<uint64_t>> omitted_attempt_ids_;
  /// Both by attempt ID.
  CatalogSnapshot::BatchMap committed_batches_;
  CatalogSnapshot::BatchMap ingesting_batches_;
  /// The drained nodes at the last update_remainders().
  std::set<uint32_t> drained_node_ids_;
  /// By node; only those with something to delete.
  std::map<uint32_t, Remainder> remainders_;
  /// By attempt: when the next deletion may start.
  std::map<uint64_t, TimePoint> start_times_;
  /// By withdrawn attempt.
  std::map<uint64_t, TimePoint> delay_end_times_;
  bool has_changed_attempts_ = false;
  bool has_changed_ingests_ = false;
  ThreadPool pool_{kMaxConcurrentAttemptCount};
};

}  // namespace fidelis
