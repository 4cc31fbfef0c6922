#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace fidelis {

/// The coordinators beside etcd's voters, as one coordinator knows them.
struct VoterSet {
  /// Changes with the membership, and with each start of etcd without a quorum.
  uint64_t id = 0;
  /// One per voter, the own one included; empty while it is unknown.
  std::vector<std::string> coordinator_addresses;

  size_t get_quorum_count() const { return (coordinator_addresses.size() / 2) + 1; }
};

/// Reads the catalog without etcd's leader, so that scans do not wait for an election.
///
/// A revision is *confirmed* once a majority of the voters' coordinators requires it of readers. A
/// change is acknowledged, and an event is shown to a reader, only when it is confirmed. A reader
/// asks a majority what they require, so it learns of every confirmed revision, and it does not
/// wait for the many others that ingests and maintenance write. No guarantee depends on a
/// clock. Two rules keep the majorities intersecting (journal/catalog.md):
///  - A coordinator votes only for its current VoterSet, and only after a linearizable read that
///    followed both its last load of the catalog and its adoption of that set.
///  - The membership changes only after a majority has adopted the current one (VoterReplacer).
///
/// Thread-safe.
class RevisionQuorum {
 public:
  /// Adds the vote method to `server`. `get_voters` must not block. A read fails once a majority
  /// has been silent, or the own cache behind, for `timeout`: the client is better off elsewhere.
  RevisionQuorum(Catalog& catalog, RpcServer& server, std::unique_ptr<RpcClient> rpc_client,
                 std::function<VoterSet()> get_voters, Duration timeout);

  /// Returns a snapshot with every revision that was confirmed before the call, and whose events
  /// are all confirmed. Errors: those of Catalog::synchronize_snapshot().
  Result<SnapshotPointer> read_snapshot();

  /// Returns once `revision`, which the own cache has reached, is confirmed. Errors: kUnavailable.
  Status confirm_revision(int64_t revision);

 private:
  struct State {
    uint64_t epoch = 0;
    /// The set for which this coordinator votes in `epoch`.
    uint64_t voter_set_id = 0;
    int64_t required_revision = 0;
    /// The highest that this coordinator knows to be confirmed.
    int64_t confirmed_revision = 0;
  };

  State get_state() const;
  bool is_confirmed(int64_t revision) const;
  /// Raises the required revision to `revision`, and returns it. Errors: kUnavailable.
  Result<int64_t> cast_vote(uint64_t voter_set_id, int64_t revision);
  /// Confirms `revision`, and returns the highest that the first majority to vote requires.
  /// Errors: kTimeout when this coordinator is cut off from a majority; kUnavailable.
  Result<int64_t> collect_votes(int64_t revision);
  void refresh_state();

  Catalog& catalog_;
  const std::unique_ptr<RpcClient> rpc_client_;
  const std::function<VoterSet()> get_voters_;
  const Duration timeout_;
  mutable std::mutex mutex_;
  State state_;
  /// The cache's revision at the latest refreshes, oldest first. Only `refresh_task_` uses it.
  std::deque<int64_t> recent_revisions_;
  PeriodicTask refresh_task_;
};

}  // namespace fidelis
