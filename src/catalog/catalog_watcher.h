#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <mutex>

#include "base/periodic_task.h"
#include "catalog/catalog_snapshot.h"

namespace fidelis {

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

  void set_active(bool is_active);
  SnapshotPointer get_snapshot() const;

  /// Identifies the running watch; each load starts a new epoch. Errors: kUnavailable.
  Result<uint64_t> get_epoch() const;

  /// Whether the latest load found a damaged key or value.
  bool is_member_corrupt() const { return is_member_corrupt_; }

  /// Returns a snapshot of `revision` or later. Errors: kUnavailable, also once `epoch` has ended.
  Result<SnapshotPointer> wait_for_revision(uint64_t epoch, int64_t revision, Duration timeout);

  [[nodiscard]] std::shared_ptr<void> add_listener(Listener listener);

 private:
  /// Shared with the subscriptions, which may outlive the watcher.
  struct ListenerList {
    std::mutex mutex;
    std::list<Listener> listeners;
  };

  void run_epoch();
  Status follow_changes();
  Result<SnapshotPointer> load_snapshot();
  Status apply_changes(std::vector<WatchEvent> changes);
  void publish_snapshot(const SnapshotPointer& snapshot);

  EtcdClient& etcd_;
  std::atomic<bool> is_active_ = false;
  std::atomic<bool> is_member_corrupt_ = false;
  const std::shared_ptr<ListenerList> listeners_ = std::make_shared<ListenerList>();
  mutable std::mutex mutex_;
  std::condition_variable condition_;
  SnapshotPointer snapshot_ = std::make_shared<CatalogSnapshot>();
  /// Without a running watch, the reason.
  Result<uint64_t> epoch_;
  uint64_t epoch_count_ = 0;
  PeriodicTask watch_task_;
};

}  // namespace fidelis
