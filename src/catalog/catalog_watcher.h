#pragma once

#include <atomic>
#include <deque>
#include <list>
#include <optional>

#include "base/mutex.h"
#include "base/periodic_task.h"
#include "catalog/catalog_snapshot.h"
#include "catalog/content_digest.h"

namespace fidelis {

/// Returns the read of a load's next keys, from `first_key` on. Its response fits etcd's limit.
RangeRequest make_page_request(const std::string& first_key, int64_t revision);

/// Loads all keys from one etcd member and follows their changes. Thread-safe.
///
/// A broken watch is never resumed; the keys are loaded again. The member is local, so its watch
/// breaks only when it restarts or has compacted, and after a restart it may hold another history
/// with the same revision numbers.
class CatalogWatcher {
 public:
  using Listener = std::function<void(const SnapshotPointer&)>;

  explicit CatalogWatcher(EtcdClient& etcd);
  ~CatalogWatcher();

  void set_active(bool is_active, uint64_t epoch);
  /// Sets the end of each error that a missing watch causes.
  void set_redirect(std::string redirect);
  /// This and the listeners give only snapshots of verified loads.
  SnapshotPointer get_snapshot() const;

  /// Identifies the running watch; each load has a new ID. Errors: kUnavailable.
  Result<uint64_t> get_load_id() const;

  void mark_verified(uint64_t load_id);
  bool is_verified(uint64_t load_id) const { return verified_load_id_ == load_id; }
  /// A DigestLookup; it finds nothing once `load_id` has ended.
  std::optional<uint64_t> find_digest(uint64_t load_id, int64_t revision) const;

  /// Whether the latest load found a damaged key or value.
  bool is_member_corrupt() const { return is_member_corrupt_; }

  /// Returns a snapshot of `revision` or later. Errors: kUnavailable, also once `load_id` has
  /// ended.
  Result<SnapshotPointer> wait_for_revision(uint64_t load_id, int64_t revision, Duration timeout);

  [[nodiscard]] std::shared_ptr<void> add_listener(Listener listener);

 private:
  /// Shared with the subscriptions, which may outlive the watcher.
  struct ListenerList {
    Mutex mutex;
    std::list<Listener> listeners FIDELIS_GUARDED_BY(mutex);
  };

  /// Returns `snapshot_`, which may be unverified.
  SnapshotPointer get_latest_snapshot() const;
  void run_load();
  Status follow_changes();
  Result<SnapshotPointer> load_snapshot(uint64_t epoch);
  Status apply_changes(std::vector<WatchEvent> changes);
  /// `digests` are those of the revisions up to that of `snapshot`.
  void store_snapshot(SnapshotPointer snapshot, const std::vector<uint64_t>& digests);
  /// Publishes the latest snapshot, if it is empty or verified.
  void publish_snapshot();

  EtcdClient& etcd_;
  std::atomic<bool> is_active_ = false;
  std::atomic<uint64_t> epoch_ = 0;
  std::atomic<bool> is_member_corrupt_ = false;
  std::atomic<uint64_t> verified_load_id_ = 0;
  /// Only `watch_task_` uses it.
  ContentDigest content_digest_;
  const std::shared_ptr<ListenerList> listeners_ = std::make_shared<ListenerList>();
  mutable Mutex mutex_;
  ConditionVariable condition_;
  SnapshotPointer snapshot_ FIDELIS_GUARDED_BY(mutex_) = std::make_shared<CatalogSnapshot>();
  SnapshotPointer published_snapshot_ FIDELIS_GUARDED_BY(mutex_) = snapshot_;
  /// Of consecutive revisions; the last is that of `snapshot_`.
  std::deque<uint64_t> digests_ FIDELIS_GUARDED_BY(mutex_);
  /// Without a running watch, the reason.
  Result<uint64_t> load_id_ FIDELIS_GUARDED_BY(mutex_);
  std::string redirect_ FIDELIS_GUARDED_BY(mutex_);
  uint64_t load_count_ FIDELIS_GUARDED_BY(mutex_) = 0;
  PeriodicTask watch_task_;
};

}  // namespace fidelis
