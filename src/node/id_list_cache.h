#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/lru_cache.h"
#include "proto/tile_task.pb.h"

namespace fidelis {

/// The ID lists of recent site searches, which may be larger than the sites of a task. Thread-safe.
class IdListCache {
 public:
  /// Caches the `id_hashes` of a task that has an `id_list_key`. If it has only the key, and the
  /// hashes are cached, returns a copy of `task` with them.
  std::optional<proto::TileTask> complete_task(const proto::TileTask& task);

 private:
  static constexpr size_t kCapacityBytes = size_t{32} << 20;

  LruCache<uint64_t, std::shared_ptr<const std::vector<uint32_t>>> lists_{kCapacityBytes};
};

}  // namespace fidelis
