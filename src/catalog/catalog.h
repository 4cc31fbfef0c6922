#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "base/mutex.h"
#include "catalog/catalog_snapshot.h"
#include "catalog/catalog_watcher.h"
#include "catalog/revision_reader.h"
#include "etcd/etcd_client.h"
#include "rpc/retry_policy.h"

namespace fidelis {

/// An in-memory copy of etcd, kept current by a watch on this machine's member, and the way to
/// change it. Thread-safe. While that member is absent or has no quorum, calls fail quickly with
/// kUnavailable, and clients move on to another coordinator.
class Catalog {
 public:
  /// Starts inactive. `etcd` must outlive the catalog.
  explicit Catalog(EtcdClient& etcd);

  /// An inactive catalog sends nothing, holds an empty snapshot, and fails with kUnavailable. An
  /// active one connects and reconnects by itself.
  void set_active(bool is_active, uint64_t epoch = 0) { watcher_.set_active(is_active, epoch); }
  /// On a standby, `redirect` names the voters in each refusal (format_voter_redirect()).
  void set_redirect(std::string redirect) { watcher_.set_redirect(std::move(redirect)); }

  /// Never blocks and is never null, but may be stale or empty. Its load has been verified.
  SnapshotPointer get_snapshot() const { return watcher_.get_snapshot(); }

  /// Returns a snapshot with every change that was acknowledged before the call. Concurrent
  /// callers share one linearizable revision check. Errors: kUnavailable; kFailedPrecondition
  /// while the catalog awaits recovery.
  Result<SnapshotPointer> synchronize_snapshot();

  /// Returns a snapshot of `revision` or later, without a request to etcd. Errors: those of
  /// synchronize_snapshot().
  Result<SnapshotPointer> wait_for_revision(int64_t revision, Duration timeout);

  /// Returns the new revision once get_snapshot() reflects it. Errors: kConflict when a guard
  /// does not hold; kUnavailable or kTimeout when the outcome is unknown.
  Result<int64_t> commit_transaction(Transaction transaction);
  /// The same for a transaction that every copy of a request may send, also after its outcome.
  Result<int64_t> commit_idempotent_transaction(Transaction transaction);

  /// Replaces a stripe record whose mod revision is `expected_mod_revision` (0 creates it), and
  /// applies `transaction` with it, typically the leader's fence. Returns the new mod revision.
  /// Errors: those of commit_transaction(); kFailedPrecondition when two primaries, or a slot's
  /// two chunks, would share a machine, or a node is not registered.
  Result<int64_t> replace_stripe(const proto::Stripe& stripe, int64_t expected_mod_revision,
                                 Transaction transaction = {});

  /// Writes `value` in pages under `key_prefix` + its digest, each page in a copy of `guards`.
  /// The caller publishes the result in a key of its own, and deletes a replaced value with
  /// delete_prefix(reference.key_prefix()). Pages that exist are skipped, so the publication needs
  /// a guard that fails after such a deletion.
  Result<proto::PagedValue> write_paged_value(const std::string& key_prefix, std::string_view value,
                                              const Transaction& guards = {});

  /// `listener` runs after each new snapshot, one call at a time. It must not block or write to
  /// the catalog. It is called no more once the returned subscription is destroyed.
  [[nodiscard]] std::shared_ptr<void> add_listener(CatalogWatcher::Listener listener) {
    return watcher_.add_listener(std::move(listener));
  }

  // A member that has just started may be damaged or lack acknowledged keys. So each load of the
  // catalog is first *verified* against the other voters, and then *admitted* after a comparison
  // with the nodes' records. Until then it is refused with kUnavailable.

  /// Errors: kUnavailable.
  Result<uint64_t> get_load_id() const { return watcher_.get_load_id(); }
  Result<uint64_t> get_admitted_load_id() const;
  bool is_member_corrupt() const { return watcher_.is_member_corrupt(); }
  /// As synchronize_snapshot(), but also before admission and while kRecoveryKey exists.
  Result<SnapshotPointer> synchronize_load(uint64_t load_id);
  std::optional<uint64_t> find_digest(uint64_t load_id, int64_t revision) const {
    return watcher_.find_digest(load_id, revision);
  }

  void mark_verified(uint64_t load_id) { watcher_.mark_verified(load_id); }
  bool is_verified(uint64_t load_id) const { return watcher_.is_verified(load_id); }
  /// Also marks the load as verified. `cold_start_id` is the supervisor's before the comparison.
  void admit_load(uint64_t load_id, uint64_t cold_start_id = 0);
  void revoke_admission() { admit_load(0); }
  /// `reason` becomes part of each refusal until the next admission.
  void set_admission_failure(std::string reason);
  /// Returns the `cold_start_id` of an admitted load.
  std::optional<uint64_t> find_admission(uint64_t load_id) const;
  bool is_admitted(uint64_t load_id) const { return find_admission(load_id).has_value(); }
  /// Whether the load is admitted and has not ended.
  bool is_serving(uint64_t load_id) const;

  /// Waits until no other change is being repeated after a conflict. Otherwise n concurrent
  /// changes of one key would send up to n * n / 2 transactions. The result holds the lock. Errors:
  /// kBusy.
  Result<std::shared_ptr<void>> acquire_retry_lock();

 private:
  Result<int64_t> commit_in_load(uint64_t load_id, Transaction transaction);

  EtcdClient& etcd_;
  RevisionReader revision_reader_;
  CatalogWatcher watcher_;
  Mutex retry_mutex_;
  ConditionVariable retry_condition_;
  bool is_retrying_ FIDELIS_GUARDED_BY(retry_mutex_) = false;
  mutable Mutex mutex_;
  uint64_t admitted_load_id_ FIDELIS_GUARDED_BY(mutex_) = 0;
  uint64_t admitted_cold_start_id_ FIDELIS_GUARDED_BY(mutex_) = 0;
  std::string admission_failure_ FIDELIS_GUARDED_BY(mutex_);
  PeriodicTask refresh_task_;
};

/// Calls `attempt_change` with a synchronized snapshot, and again while it fails with kConflict.
/// Errors: also kBusy, when other changes keep taking precedence.
template <typename Function>
auto retry_transaction(Catalog& catalog, Function attempt_change)
    -> std::invoke_result_t<Function, const CatalogSnapshot&> {
  constexpr int kMaxAttemptCount = 50;
  Backoff backoff(2ms, 250ms);
  std::shared_ptr<void> retry_lock;
  for (int attempt_count = 1;; ++attempt_count) {
    const SnapshotPointer snapshot = FIDELIS_TRY(catalog.synchronize_snapshot());
    auto result = attempt_change(*snapshot);
    if (!result.has_code(ErrorCode::kConflict)) return result;
    if (attempt_count == kMaxAttemptCount) {
      return Error{ErrorCode::kBusy, result.get_error().message};
    }
    if (retry_lock) {
      std::this_thread::sleep_for(backoff.take_delay());
    } else {
      retry_lock = FIDELIS_TRY(catalog.acquire_retry_lock());
    }
  }
}

/// Returns the reference that Catalog::write_paged_value() would, and appends the pages' writes.
proto::PagedValue split_into_pages(const std::string& key_prefix, std::string_view value,
                                   std::vector<Transaction::Put>& page_writes);

/// As split_into_pages(), for the content of `reference` or for its replacement.
void restore_paged_value(const std::string& key_prefix, const proto::PagedValue& reference,
                         std::string_view value, std::vector<Transaction::Put>& writes);

}  // namespace fidelis
