#pragma once

#include <functional>
#include <memory>
#include <string>

#include "catalog/catalog_snapshot.h"
#include "catalog/etcd_client.h"

namespace fidelis {

/// An in-memory copy of etcd, kept current by a watch on this machine's member, and the way to
/// change it. Thread-safe. While that member is absent or has no quorum, calls fail quickly with
/// kUnavailable, and clients move on to another coordinator.
class Catalog {
 public:
  /// Starts inactive. `etcd` must outlive the catalog.
  explicit Catalog(EtcdClient& etcd);
  ~Catalog();

  /// An inactive catalog sends nothing, holds an empty snapshot, and fails with kUnavailable. An
  /// active one connects and reconnects by itself.
  void set_active(bool is_active);

  /// Never blocks and is never null, but may be stale or empty.
  SnapshotPointer get_snapshot() const;

  /// Returns a snapshot with every change that was acknowledged before the call. Concurrent
  /// callers share one linearizable revision check. Errors: kUnavailable.
  Result<SnapshotPointer> synchronize_snapshot();

  /// Returns the new revision once get_snapshot() reflects it. Errors: kConflict when a guard
  /// does not hold; kUnavailable or kTimeout when the outcome is unknown.
  Result<int64_t> commit_transaction(const Transaction& transaction);

  /// Replaces a stripe record whose mod revision is `expected_mod_revision` (0 creates it), and
  /// applies `transaction` with it, typically the leader's fence. Returns the new mod revision.
  /// Errors: those of commit_transaction(); kFailedPrecondition when two primaries, or a slot's
  /// two chunks, would share a machine, or a node is not registered.
  Result<int64_t> replace_stripe(const proto::Stripe& stripe, int64_t expected_mod_revision,
                                 Transaction transaction = {});

  /// Writes `value` in pages under `key_prefix` + its digest, each page in a copy of `guards`.
  /// The caller publishes the result in a key of its own, and deletes a replaced value with
  /// delete_prefix(reference.key_prefix()).
  Result<proto::PagedValue> write_paged_value(const std::string& key_prefix, std::string_view value,
                                              const Transaction& guards = {});

  /// `listener` runs on the watch thread after each new snapshot. It must not block or write to
  /// the catalog. It is called no more once the returned subscription is destroyed.
  [[nodiscard]] std::shared_ptr<void> add_listener(
      std::function<void(const SnapshotPointer&)> listener);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace fidelis
