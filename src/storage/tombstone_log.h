#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "base/result.h"
#include "model/stripe_record.h"

namespace fidelis {

/// The chunks that a node must refuse, in an append-only file. Not thread-safe.
class TombstoneLog {
 public:
  /// An absent file is empty. Damaged entries are skipped: losing one can only leave a chunk that
  /// maintenance deletes again.
  static Result<TombstoneLog> load_log(std::filesystem::path path);

  /// These take effect at once, and are durable after sync_entries().
  void add_tombstone(const ChunkKey& chunk, uint64_t generation);
  void add_removed_attempt(uint64_t attempt_id);
  /// After an error the next call writes the entries again.
  Status sync_entries();

  /// Whether a tombstone of at least `generation`, or the removal of its attempt, covers `chunk`.
  bool is_deleted(const ChunkKey& chunk, uint64_t generation) const;

 private:
  explicit TombstoneLog(std::filesystem::path path) : path_(std::move(path)) {}

  std::filesystem::path path_;
  uint64_t durable_size_bytes_ = 0;
  std::map<ChunkKey, uint64_t> generations_;
  std::set<ChunkKey> unsynced_keys_;
};

}  // namespace fidelis
