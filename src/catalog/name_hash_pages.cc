#include "catalog/name_hash_pages.h"

#include <algorithm>

#include "base/random.h"
#include "catalog/withdrawal.h"

namespace fidelis {
namespace {

proto::BatchRecord make_page(const proto::BatchRecord& record, std::span<const uint64_t> hashes) {
  proto::BatchRecord page;
  page.set_batch_name(record.batch_name());
  page.set_state(proto::BATCH_STATE_ABORTED);
  page.set_attempt_id(record.attempt_id());
  for (const uint64_t hash : hashes.first(std::min<size_t>(hashes.size(), kPageHashCount))) {
    page.add_withdrawn_name_hashes(hash);
    page.set_attempt_id(mix_bits(page.attempt_id() + hash));
  }
  return page;
}

}  // namespace

std::vector<proto::BatchRecord> take_name_hash_pages(Batch& batch) {
  const std::vector<uint64_t> hashes = hash_withdrawn_names(batch);
  const std::set<uint32_t> sizes = list_long_name_sizes(batch);
  batch.record.mutable_long_name_sizes()->Assign(sizes.begin(), sizes.end());
  auto& sample_indexes = *batch.record.mutable_withdrawn_sample_indexes();
  std::vector<proto::BatchRecord> pages;
  while (sample_indexes.size() > kPageHashCount) {
    pages.push_back(make_page(batch.record, std::span(hashes).last(sample_indexes.size())));
    sample_indexes.erase(sample_indexes.begin(), sample_indexes.begin() + kPageHashCount);
  }
  return pages;
}

std::vector<proto::BatchRecord> take_name_hash_pages(proto::BatchRecord& withdrawn) {
  auto& hashes = *withdrawn.mutable_withdrawn_name_hashes();
  if (hashes.size() <= kPageHashCount) return {};
  // Adding the same hashes again gives the same pages.
  std::sort(hashes.begin() + kPageHashCount, hashes.end());
  std::vector<proto::BatchRecord> pages;
  for (int offset = kPageHashCount; offset < hashes.size(); offset += kPageHashCount) {
    pages.push_back(make_page(withdrawn, std::span(hashes.data(), hashes.size()).subspan(offset)));
  }
  hashes.Truncate(kPageHashCount);
  return pages;
}

}  // namespace fidelis
