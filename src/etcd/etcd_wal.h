#pragma once

#include <cstdint>
#include <filesystem>

#include "base/result.h"

namespace fidelis {

struct WalSummary {
  /// Zero when there is no readable log.
  uint64_t member_id = 0;
  uint64_t cluster_id = 0;
  /// The position that Raft compares in elections.
  uint64_t last_term = 0;
  uint64_t last_index = 0;
};

/// Reads the write-ahead log under the data directory of a stopped etcd member, up to its first
/// torn or corrupt record. Damage can only lower the position, as an old disk does.
WalSummary read_wal_summary(const std::filesystem::path& etcd_directory);

/// Gives a member that has no data a log without entries. etcd then waits for the leader to fill
/// it. Without a log it would first query every peer, which takes 10 s for each paused one and
/// deadlocks with another member that is doing the same.
Status create_empty_wal(const std::filesystem::path& etcd_directory, uint64_t cluster_id,
                        uint64_t member_id);

}  // namespace fidelis
