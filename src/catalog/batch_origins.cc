#include "catalog/batch_origins.h"

#include <fmt/core.h>

#include <unordered_set>

namespace fidelis {

std::string make_origin_key(uint64_t attempt_id) {
  return fmt::format("{}{:016x}", kBatchOriginPrefix, attempt_id);
}

proto::BatchOrigin get_batch_origin(const CatalogSnapshot& snapshot, const Batch& batch) {
  const uint64_t attempt_id = batch.record.attempt_id();
  auto origin = snapshot.parse_value<proto::BatchOrigin>(make_origin_key(attempt_id));
  if (origin.batch_id() == 0) origin.set_batch_id(attempt_id);
  return origin;
}

const Batch* find_batch_by_origin(const CatalogSnapshot& snapshot, uint64_t batch_id) {
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (get_batch_origin(snapshot, *batch).batch_id() == batch_id) return batch.get();
  }
  return nullptr;
}

void record_restored_batches(const CatalogSnapshot& snapshot, proto::FreezeRecord& freeze) {
  std::unordered_set<uint64_t> listed_ids;
  for (const auto& restored : freeze.restored_batches()) listed_ids.insert(restored.batch_id());
  for (const Batch* batch : snapshot.list_committed_batches()) {
    // A batch that has rejoined the freeze is identified by its first commit.
    if (batch->record.commit_sequence() > freeze.sequence()) continue;
    const uint64_t batch_id = get_batch_origin(snapshot, *batch).batch_id();
    if (batch_id == batch->record.attempt_id() || listed_ids.contains(batch_id) ||
        !is_in_freeze(batch->record, freeze))
      continue;
    proto::FreezeRecord::RestoredBatch& restored = *freeze.add_restored_batches();
    restored.set_batch_id(batch_id);
    restored.set_order_sequence(get_order_sequence(batch->record));
  }
}

}  // namespace fidelis
