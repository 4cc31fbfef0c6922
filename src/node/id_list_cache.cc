#include "node/id_list_cache.h"

namespace fidelis {

std::optional<proto::TileTask> IdListCache::complete_task(const proto::TileTask& task) {
  constexpr size_t kEntryBytes = 256;
  const uint64_t key = task.sites().id_list_key();
  if (key == 0) return std::nullopt;
  if (const auto& hashes = task.sites().id_hashes(); !hashes.empty()) {
    lists_.insert_value(key, std::make_shared<std::vector<uint32_t>>(hashes.begin(), hashes.end()),
                        kEntryBytes + (hashes.size() * sizeof(uint32_t)));
    return std::nullopt;
  }
  const auto hashes = lists_.find_value(key);
  if (!hashes) return std::nullopt;
  proto::TileTask completed = task;
  completed.mutable_sites()->mutable_id_hashes()->Assign((*hashes)->begin(), (*hashes)->end());
  return completed;
}

}  // namespace fidelis
