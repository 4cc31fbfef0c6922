#include "catalog/omitted_batches.h"

#include <algorithm>

#include "catalog/catalog_keys.h"
#include "catalog/event_history.h"
#include "catalog/part_set.h"

namespace fidelis {
namespace {

constexpr int kMaxStopAttemptCount = 10;

}  // namespace

std::vector<proto::BatchRecord> list_omitted_batches(const EventValues& values,
                                                     const CatalogSnapshot& snapshot) {
  std::vector<proto::BatchRecord> records = list_batch_records(values);
  std::erase_if(records, [&](const proto::BatchRecord& record) {
    return record.state() != proto::BATCH_STATE_COMMITTED ||
           snapshot.find_batch(record.attempt_id()) != nullptr;
  });
  return records;
}

bool has_omitted_batch(const CatalogSnapshot& snapshot) {
  EventValues values;
  for (const proto::CatalogEvent& event : list_events(snapshot)) replay_event(event, values);
  return !list_omitted_batches(values, snapshot).empty();
}

std::set<uint64_t> list_attempts_with_content(const CatalogSnapshot& snapshot) {
  std::set<uint64_t> attempt_ids;
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (batch->is_committed() ||
        !snapshot.list_values(PartKeys(attempt_id).finished_prefix).empty()) {
      attempt_ids.insert(attempt_id);
    }
  }
  return attempt_ids;
}

Status stop_checked_catalog(Catalog& catalog, EtcdClient& etcd, const VerifiedLoad& load) {
  const std::set<uint64_t> checked_ids = list_attempts_with_content(*load.snapshot);
  for (int attempt = 0; attempt < kMaxStopAttemptCount; ++attempt) {
    const SnapshotPointer latest = FIDELIS_TRY(catalog.synchronize_load(load.load_id));
    if (!std::ranges::includes(checked_ids, list_attempts_with_content(*latest))) break;
    const Result<int64_t> revision = etcd.commit_transaction(
        Transaction()
            .require_revision(kHeadKey, latest->get_mod_revision(kHeadKey))
            .put_value(kRecoveryKey, "the restoration of an omitted batch has not finished"));
    if (revision) return {};
    if (!revision.has_code(ErrorCode::kConflict)) return revision.get_error();
  }
  return make_error(ErrorCode::kUnavailable,
                    "the catalog has changed since the restoration was checked at sequence={}",
                    load.snapshot->get_last_sequence());
}

}  // namespace fidelis
