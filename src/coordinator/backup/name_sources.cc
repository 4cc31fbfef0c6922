#include "coordinator/backup/name_sources.h"

#include "base/random.h"
#include "catalog/batch_origins.h"

namespace fidelis {
namespace {

constexpr uint64_t invert_mix_bits(uint64_t value) {
  value = (value ^ (value >> 31) ^ (value >> 62)) * 0x319642b2d24d8ec3ULL;
  value = (value ^ (value >> 27) ^ (value >> 54)) * 0x96de1b173f119089ULL;
  return value ^ (value >> 30) ^ (value >> 60);
}
static_assert(invert_mix_bits(mix_bits(0xfedcba9876543210)) == 0xfedcba9876543210);

/// Whether make_name_tombstone() has written `record`. A renamed batch has a commit time.
bool is_name_tombstone(const proto::BatchRecord& record) {
  return record.state() == proto::BATCH_STATE_WITHDRAWN && record.commit_unix_seconds() == 0 &&
         record.batch_name().find(".recovered-") != std::string::npos;
}

/// Returns the attempt ID of the record from which take_name_hash_pages() would derive `page`.
uint64_t compute_page_owner_id(const proto::BatchRecord& page) {
  uint64_t attempt_id = page.attempt_id();
  const auto& hashes = page.withdrawn_name_hashes();
  for (auto hash = hashes.rbegin(); hash != hashes.rend(); ++hash)
    attempt_id = invert_mix_bits(attempt_id) - *hash;
  return attempt_id;
}

/// The catalog keeps the origin of a batch that a recovery has omitted.
uint64_t get_batch_id(const CatalogSnapshot& snapshot, uint64_t attempt_id) {
  Batch batch;
  batch.record.set_attempt_id(attempt_id);
  return get_batch_origin(snapshot, batch).batch_id();
}

}  // namespace

uint64_t find_source_batch_id(const CatalogSnapshot& snapshot, const Batch& holder) {
  const proto::BatchRecord& record = holder.record;
  if (const uint64_t batch_id = get_batch_origin(snapshot, holder).source_batch_id())
    return batch_id;
  if (is_name_tombstone(record))
    return get_batch_id(snapshot, invert_mix_bits(record.attempt_id()));
  if (record.state() != proto::BATCH_STATE_ABORTED) return 0;
  const Batch* owner = snapshot.find_batch(compute_page_owner_id(record));
  if (owner == nullptr) return 0;
  return get_batch_id(snapshot, is_name_tombstone(owner->record)
                                    ? invert_mix_bits(owner->record.attempt_id())
                                    : owner->record.attempt_id());
}

}  // namespace fidelis
