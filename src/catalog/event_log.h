#pragma once

#include "catalog/node_registry.h"
#include "catalog/record_replicas.h"
#include "catalog/revision_quorum.h"

namespace fidelis {

/// Makes the catalog changes that must survive the loss of etcd: commits, withdrawals, freezes,
/// users, drains and gene imports. Each is a numbered CatalogEvent in etcd, and a record on 7
/// machines. Thread-safe.
class EventLog {
 public:
  EventLog(Catalog& catalog, RevisionQuorum& quorum, const NodeRegistry& registry,
           RpcClient& rpc_client)
      : catalog_(catalog), quorum_(quorum), registry_(registry), rpc_client_(rpc_client) {}

  /// Commits `transaction` as the event after the last one in `snapshot`, and returns its
  /// sequence. Recovery replays its puts (at most 120, and 700 KiB), not its deletions.
  /// `deferred_deletions` are the keys that readers need while it is pending (pending_events.h).
  /// Errors: those of Catalog::commit_transaction(); kConflict also when `snapshot` is outdated.
  Result<uint64_t> append_event(const CatalogSnapshot& snapshot, Transaction transaction,
                                const std::vector<Transaction::Deletion>& deferred_deletions = {});

  /// Appends and replicates an event for each key that needs one and has none, as an interrupted
  /// recovery of an earlier release could leave them, and those of catalog/stripe_origins.h.
  /// Errors: those of retry_transaction() and replicate_events().
  Status add_missing_events();
  /// The same for only the origin IDs of one attempt.
  Status add_missing_origins(uint64_t attempt_id);

  /// Returns once every event so far is published and confirmed (RevisionQuorum), and its record is
  /// on 4 machines. A new record is on 7, or on all live ones. Acknowledge only after this, also
  /// when a request finds its change already made. Records are written in order, so a gap among
  /// them is a loss. Errors: kUnavailable, also when a node has a later epoch or another history.
  Status replicate_events() const;
  /// Only writes the records. Also sets the drained machines of `replicas`. `epoch_number` defaults
  /// to that of `snapshot`.
  static Status replicate_events(const CatalogSnapshot& snapshot, RecordReplicas& replicas,
                                 std::optional<uint32_t> epoch_number = {});

  /// Returns once every reader gets the events of `snapshot`, whose records have been replicated.
  /// Errors: those of Catalog::commit_transaction() and RevisionQuorum::confirm_revision().
  Status publish_events(const CatalogSnapshot& snapshot) const;
  /// Calls replicate_events() if `snapshot` has a pending event.
  Status complete_pending_events(const CatalogSnapshot& snapshot) const;

  /// Stores the catalog's position on 7 members, as far as they accept it, unless this coordinator
  /// has stored one from `revision` on. A copy of etcd from before it is then detected.
  /// Errors: those of RecordReplicas::write_watermark().
  Status write_watermark(int64_t revision);
  /// Stores the catalog's position, which has the pause flag, on a write quorum.
  Status record_pause();
  /// Stores the latest watermark of `epoch_number` again, for the successor of the record set.
  Status copy_watermark(const RecordReplicas& replicas, uint32_t epoch_number);

  RecordReplicas list_replicas() const { return {rpc_client_, registry_.list_live_nodes()}; }

 private:
  /// Appends and replicates events until `find_writes` returns no write.
  Status add_events(const std::function<Transaction(const CatalogSnapshot&)>& find_writes);
  Status store_watermark(const CatalogSnapshot& snapshot, bool requires_quorum)
      FIDELIS_REQUIRES(watermark_mutex_);

  Catalog& catalog_;
  RevisionQuorum& quorum_;
  const NodeRegistry& registry_;
  RpcClient& rpc_client_;
  /// Held during the write, so that no position replaces a later one.
  Mutex watermark_mutex_;
  CatalogPosition watermark_ FIDELIS_GUARDED_BY(watermark_mutex_);
  /// Of maintenance at `watermark_`.
  bool is_paused_ FIDELIS_GUARDED_BY(watermark_mutex_) = false;
  /// The machines of the record set at the latest watermark.
  MachineSet watermark_machines_ FIDELIS_GUARDED_BY(watermark_mutex_);
};

}  // namespace fidelis
