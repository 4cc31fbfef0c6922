#pragma once

#include <map>
#include <mutex>
#include <set>

#include "base/periodic_task.h"
#include "catalog/catalog.h"
#include "coordinator/node_registry.h"
#include "rpc/rpc_client.h"

namespace fidelis {

/// Makes the catalog changes that must survive the loss of etcd: commits, withdrawals, freezes
/// and users. Each is a numbered CatalogEvent in etcd, and a record on 7 machines, which a
/// background task tops up after losses. Thread-safe.
class EventLog {
 public:
  EventLog(Catalog& catalog, const NodeRegistry& registry, RpcClient& rpc_client);

  /// Commits `transaction` as the event after the last one in `snapshot`, and returns its
  /// sequence. Recovery replays its puts (at most 120, and 700 KiB), not its deletions.
  /// Errors: those of Catalog::commit_transaction(); kConflict also when `snapshot` is outdated.
  Result<uint64_t> append_event(const CatalogSnapshot& snapshot, Transaction transaction);

  /// Returns once the event's record is on 7 machines, or on all live ones if they are at least
  /// 4. Acknowledge only after this. Errors: kUnavailable.
  Status replicate_event(uint64_t sequence);

  /// As replicate_event(), for every event so far: for a request that finds its change made.
  Status replicate_all_events();

 private:
  /// The records that a node process is known to hold.
  struct NodeRecords {
    uint64_t incarnation_id = 0;
    std::set<uint64_t> sequences;
  };

  Catalog& catalog_;
  const NodeRegistry& registry_;
  RpcClient& rpc_client_;
  std::mutex mutex_;
  std::map<uint32_t, NodeRecords> node_records_;
  PeriodicTask top_up_task_;
};

}  // namespace fidelis
