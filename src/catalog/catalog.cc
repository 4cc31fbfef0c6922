#include "catalog/catalog.h"

#include <set>

#include "base/digest.h"
#include "catalog/catalog_keys.h"
#include "catalog/request_log.h"
#include "model/stripe_record.h"

namespace fidelis {
namespace {

constexpr Duration kWatchTimeout = 5s;
constexpr Duration kRetryLockTimeout = 10s;
constexpr size_t kPageBytes = 512 << 10;

/// Returns "" for a chunk without a location.
Result<std::string_view> get_machine(const CatalogSnapshot& snapshot, const proto::Chunk& chunk) {
  if (chunk.node_id() == 0) return std::string_view();
  if (const proto::NodeRecord* node = snapshot.find_node(chunk.node_id())) return node->machine();
  return make_error(ErrorCode::kFailedPrecondition, "node_id={} is not registered",
                    chunk.node_id());
}

/// A node's machine never changes, so the check needs no guard on the node records.
Status check_distinct_machines(const CatalogSnapshot& snapshot, const proto::Stripe& stripe) {
  std::set<std::string_view> primary_machines;
  for (const proto::Slot& slot : stripe.slots()) {
    const std::string_view machine = FIDELIS_TRY(get_machine(snapshot, slot.primary()));
    const std::string_view secondary_machine = FIDELIS_TRY(get_machine(snapshot, slot.secondary()));
    if (machine.empty()) continue;
    if (!primary_machines.insert(machine).second || secondary_machine == machine) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "two chunks would share machine={}: attempt_id={:016x} stripe_index={}",
                        machine, stripe.attempt_id(), stripe.stripe_index());
    }
  }
  return {};
}

Result<SnapshotPointer> refuse_during_recovery(SnapshotPointer snapshot) {
  if (const KeyValue* recovery = snapshot->find_value(kRecoveryKey)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{}; run `fidelis admin recover-catalog` to restore it", recovery->value);
  }
  return snapshot;
}

}  // namespace

Catalog::Catalog(EtcdClient& etcd)
    : etcd_(etcd),
      revision_reader_(etcd),
      watcher_(etcd),
      refresh_task_(RevisionReader::kRefreshInterval, [this] {
        if (get_load_id()) revision_reader_.refresh_confirmation();
      }) {}

Result<SnapshotPointer> Catalog::synchronize_snapshot() {
  return refuse_during_recovery(FIDELIS_TRY(synchronize_load(FIDELIS_TRY(get_admitted_load_id()))));
}

Result<SnapshotPointer> Catalog::wait_for_revision(int64_t revision, Duration timeout) {
  const uint64_t load_id = FIDELIS_TRY(get_admitted_load_id());
  return refuse_during_recovery(
      FIDELIS_TRY(watcher_.wait_for_revision(load_id, revision, timeout)));
}

Result<int64_t> Catalog::commit_transaction(Transaction transaction) {
  const uint64_t load_id = FIDELIS_TRY(get_admitted_load_id());
  FIDELIS_TRY(add_request_guards(*get_snapshot(), transaction));
  return commit_in_load(load_id, std::move(transaction));
}

Result<int64_t> Catalog::commit_idempotent_transaction(Transaction transaction) {
  const uint64_t load_id = FIDELIS_TRY(get_admitted_load_id());
  return commit_in_load(load_id, std::move(transaction));
}

Result<int64_t> Catalog::commit_in_load(uint64_t load_id, Transaction transaction) {
  transaction.require_revision(kRecoveryKey, 0);
  const int64_t revision = FIDELIS_TRY(
      etcd_.commit_retryable_transaction(transaction, /*can_fail_over=*/is_executing_write()));
  FIDELIS_TRY(watcher_.wait_for_revision(load_id, revision, kWatchTimeout));
  return revision;
}

Result<int64_t> Catalog::replace_stripe(const proto::Stripe& stripe, int64_t expected_mod_revision,
                                        Transaction transaction) {
  FIDELIS_TRY(get_admitted_load_id());
  FIDELIS_TRY(validate_stripe(stripe));
  const SnapshotPointer snapshot = get_snapshot();
  FIDELIS_TRY(check_distinct_machines(*snapshot, stripe));
  const std::string key = make_stripe_key(stripe.attempt_id(), stripe.stripe_index());
  transaction.require_revision(key, expected_mod_revision);
  return commit_transaction(transaction.put_value(key, stripe.SerializeAsString()));
}

Result<proto::PagedValue> Catalog::write_paged_value(const std::string& key_prefix,
                                                     std::string_view value,
                                                     const Transaction& guards) {
  std::vector<Transaction::Put> page_writes;
  proto::PagedValue reference = split_into_pages(key_prefix, value, page_writes);
  for (Transaction::Put& page : page_writes) {
    // Each copy of a slow request would otherwise send every page to every coordinator again.
    const SnapshotPointer snapshot = get_snapshot();
    const KeyValue* stored = snapshot->find_value(page.key);
    if (stored != nullptr && stored->value == page.value) continue;
    Transaction transaction = guards;
    transaction.puts.push_back(std::move(page));
    FIDELIS_TRY(commit_transaction(std::move(transaction)));
  }
  return reference;
}

Result<SnapshotPointer> Catalog::synchronize_load(uint64_t load_id) {
  const int64_t revision = FIDELIS_TRY(revision_reader_.read_revision());
  return watcher_.wait_for_revision(load_id, revision, kWatchTimeout);
}

Result<std::shared_ptr<void>> Catalog::acquire_retry_lock() {
  if (const MutexLock lock(retry_mutex_);
      retry_condition_.wait_for(retry_mutex_, kRetryLockTimeout,
                                [&]() FIDELIS_REQUIRES(retry_mutex_) { return !is_retrying_; })) {
    is_retrying_ = true;
  } else {
    return make_error(ErrorCode::kBusy, "the catalog is busy with other changes");
  }
  return std::shared_ptr<void>(this, [this](void*) {
    const MutexLock lock(retry_mutex_);
    is_retrying_ = false;
    retry_condition_.notify_all();
  });
}

void Catalog::admit_load(uint64_t load_id, uint64_t cold_start_id) {
  mark_verified(load_id);
  const MutexLock lock(mutex_);
  admitted_load_id_ = load_id;
  admitted_cold_start_id_ = cold_start_id;
  if (load_id != 0) admission_failure_.clear();
}

void Catalog::set_admission_failure(std::string reason) {
  const MutexLock lock(mutex_);
  admission_failure_ = std::move(reason);
}

std::optional<uint64_t> Catalog::find_admission(uint64_t load_id) const {
  const MutexLock lock(mutex_);
  if (admitted_load_id_ != load_id) return std::nullopt;
  return admitted_cold_start_id_;
}

bool Catalog::is_serving(uint64_t load_id) const {
  const Result<uint64_t> admitted_epoch = get_admitted_load_id();
  return admitted_epoch && *admitted_epoch == load_id;
}

Result<uint64_t> Catalog::get_admitted_load_id() const {
  const uint64_t load_id = FIDELIS_TRY(get_load_id());
  if (is_admitted(load_id)) return load_id;
  const MutexLock lock(mutex_);
  return make_error(ErrorCode::kUnavailable,
                    "the catalog has restarted, and serves once all but 3 machines of the record "
                    "set have answered{}{}",
                    admission_failure_.empty() ? "" : ": ", admission_failure_);
}

proto::PagedValue split_into_pages(const std::string& key_prefix, std::string_view value,
                                   std::vector<Transaction::Put>& page_writes) {
  const Digest digest = compute_digest(view_as_bytes(value));
  proto::PagedValue reference;
  reference.set_key_prefix(key_prefix + digest.format_hex() + "/");
  reference.set_page_count((value.size() + kPageBytes - 1) / kPageBytes);
  reference.set_digest(digest.serialize_bytes());
  for (uint32_t page_index = 0; page_index < reference.page_count(); ++page_index) {
    page_writes.push_back({make_page_key(reference.key_prefix(), page_index),
                           std::string(value.substr(page_index * kPageBytes, kPageBytes))});
  }
  return reference;
}

void restore_paged_value(const std::string& key_prefix, const proto::PagedValue& reference,
                         std::string_view value, std::vector<Transaction::Put>& writes) {
  if (compute_digest(view_as_bytes(value)).serialize_bytes() == reference.digest()) {
    split_into_pages(key_prefix, value, writes);
    return;
  }
  const std::string key = make_replacement_key(reference.key_prefix());
  const proto::PagedValue replacement = split_into_pages(key + "/", value, writes);
  writes.push_back({key, replacement.SerializeAsString()});
}

}  // namespace fidelis
