#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "base/mutex.h"
#include "base/shared_request.h"
#include "catalog/catalog.h"
#include "catalog/voter_check.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace fidelis {

/// Reads the catalog without etcd's leader, so that scans do not wait for an election.
///
/// A revision is *confirmed* once a majority of the voters' coordinators holds its content and
/// requires it of readers. A change is acknowledged, and an event is shown to a reader, only when
/// it is confirmed. A reader asks a majority what they require, so it learns of every confirmed
/// revision, and it does not wait for the many others that ingests and maintenance write.
/// docs/internals/catalog-protocol.md says why the majorities intersect. Thread-safe.
class RevisionQuorum {
 public:
  /// Adds the vote method to `server`. `check_lease` is EpochLease::check_lease(). A read fails
  /// once a majority has been unresponsive, or the own cache behind, for `timeout`: the client is
  /// better off elsewhere. Voters that have been slow are awaited for longer.
  RevisionQuorum(Catalog& catalog, VoterCheck& voter_check, RpcServer& server,
                 RpcClient& rpc_client, std::function<Status(uint32_t epoch_number)> check_lease,
                 Duration timeout);

  /// Returns a snapshot with every revision that was confirmed before the call, and whose events
  /// are all confirmed, without the pending ones (revert_pending_events()). One round of votes
  /// serves all callers that were waiting before it began. A queued request passes its
  /// `arrival_time`, which then takes the place of the call's time. Errors: those of
  /// Catalog::synchronize_snapshot(); kBusy when the voters or nodes are only slow.
  Result<SnapshotPointer> read_snapshot(TimePoint arrival_time = TimePoint::max());

  /// Returns once `revision`, which the own cache has reached, is confirmed.
  /// Errors: kUnavailable; kBusy.
  Status confirm_revision(int64_t revision);

 private:
  struct State {
    uint64_t load_id = 0;
    /// The set for which this coordinator votes with that load.
    uint64_t voter_set_id = 0;
    ContentVersion required_version;
    /// The highest that this coordinator knows to be confirmed.
    int64_t confirmed_revision = 0;
  };

  State get_state() const;
  DigestLookup make_digest_lookup(uint64_t load_id) const;
  bool is_confirmed(int64_t revision) const;
  Result<SnapshotPointer> read_confirmed_snapshot();
  /// Returns the required version after the request. Errors: kUnavailable.
  Result<ContentVersion> require_version(uint64_t voter_set_id, ContentVersion version);
  /// Returns the votes of a majority for `version`.
  /// Errors: kTimeout when so many voters are unresponsive that the others are no majority;
  /// kBusy when those have only been slow; kUnavailable.
  Result<std::vector<ContentVersion>> request_votes(uint64_t load_id, ContentVersion version);
  /// Returns a snapshot that has reached all `votes`, and notes what they confirm.
  Result<SnapshotPointer> apply_votes(uint64_t load_id, const std::vector<ContentVersion>& votes);
  Status run_confirmation(int64_t revision);
  void refresh_state();

  Catalog& catalog_;
  VoterCheck& voter_check_;
  RpcClient& rpc_client_;
  const std::function<Status(uint32_t)> check_lease_;
  const Duration timeout_;
  mutable Mutex mutex_;
  State state_ FIDELIS_GUARDED_BY(mutex_);
  SharedRequest<SnapshotPointer> read_{[this] { return read_confirmed_snapshot(); }};

  // The latest call of revert_pending_events(). Only the request of `read_` uses these.
  std::weak_ptr<const CatalogSnapshot> reverted_source_;
  SnapshotPointer reverted_snapshot_;

  // Only `refresh_task_` uses these.
  /// The cache's revision at the latest refreshes, oldest first.
  std::deque<int64_t> recent_revisions_;
  /// When the cache last matched a majority's, or was last checked.
  TimePoint agreement_time_;
  PeriodicTask refresh_task_;
};

}  // namespace fidelis
