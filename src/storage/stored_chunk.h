#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <optional>

#include "model/stripe_record.h"

namespace fidelis {

enum class ChunkHealth : uint8_t {
  kIntact,
  /// Some bytes are damaged or unreadable. The other pages are still served.
  kDamaged,
  /// The pages have valid checksums but not the recorded digest. No reader could tell, so none
  /// are served.
  kWrongContent,
};

/// One published chunk file. Publishing the same chunk again creates another object.
struct StoredChunk {
  ChunkKey key;
  uint64_t generation = 0;
  std::filesystem::path path;
  uint64_t file_size_bytes = 0;
  /// Unique within the process; the key of cached descriptors and pages.
  uint64_t file_id = 0;
  std::atomic<ChunkHealth> health = ChunkHealth::kIntact;
  /// The health that a restart would find. Changed under the store's mutation mutex.
  std::atomic<ChunkHealth> durable_health = ChunkHealth::kIntact;
  /// The consecutive file checks that have found `health` damaged. Only their thread uses it.
  uint32_t damaged_check_count = 0;
  /// Set once the store no longer lists this file; nothing may cache it from then on.
  std::atomic<bool> is_removed = false;
  /// The inode whose trailer was last found valid, or 0.
  std::atomic<uint64_t> checked_inode = 0;
  /// The cache prefers this many leading pages. It is set whenever the descriptor is at hand.
  mutable std::atomic<uint64_t> preferred_page_count = 0;
  /// The only deletion that may remove this file. Guarded by the store's mutation mutex.
  std::optional<uint64_t> deletion_id;
};

using StoredChunkPointer = std::shared_ptr<StoredChunk>;

}  // namespace fidelis
