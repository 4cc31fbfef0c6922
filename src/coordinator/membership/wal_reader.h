#pragma once

#include <cstdint>
#include <filesystem>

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

}  // namespace fidelis
