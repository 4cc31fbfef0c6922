#include "catalog/name_hash_pages.h"

#include "base/random.h"
#include "catalog/withdrawal.h"

namespace fidelis {

std::vector<proto::BatchRecord> take_name_hash_pages(Batch& batch) {
  // 4 MiB in a transaction, which has the record and its event.
  constexpr int kPageHashCount = 1 << 18;
  const std::vector<uint64_t> hashes = hash_withdrawn_names(batch);
  auto& sample_indexes = *batch.record.mutable_withdrawn_sample_indexes();
  std::vector<proto::BatchRecord> pages;
  while (sample_indexes.size() > kPageHashCount) {
    proto::BatchRecord& page = pages.emplace_back();
    page.set_batch_name(batch.record.batch_name());
    page.set_state(proto::BATCH_STATE_ABORTED);
    page.set_attempt_id(batch.record.attempt_id());
    for (const uint64_t hash :
         std::span(hashes).last(sample_indexes.size()).first(kPageHashCount)) {
      page.add_withdrawn_name_hashes(hash);
      page.set_attempt_id(mix_bits(page.attempt_id() + hash));
    }
    sample_indexes.erase(sample_indexes.begin(), sample_indexes.begin() + kPageHashCount);
  }
  return pages;
}

}  // namespace fidelis
