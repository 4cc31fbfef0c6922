#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "model/stripe_record.h"

namespace fidelis {

/// The chunks that a node must refuse and the aborts that it has recorded, in an append-only file.
/// Not thread-safe.
class TombstoneLog {
 public:
  static constexpr std::string_view kFileName = "tombstones.log";

  /// An absent file is empty. Entries that are damaged or have another `owner` are dropped: losing
  /// one can only leave a chunk that maintenance deletes again. A file with such entries, or with
  /// those of format 1, which have no owner, is rewritten.
  static Result<TombstoneLog> load_log(std::filesystem::path path, std::string_view owner);

  /// These take effect at once, and are durable after sync_entries().
  void add_tombstone(const ChunkKey& chunk, uint64_t generation);
  void add_removed_attempt(uint64_t attempt_id);
  void add_abort(uint64_t attempt_id);
  void add_entries(const TombstoneLog& other);
  /// After an error the next call writes the entries again.
  Status sync_entries();

  /// Whether a tombstone of at least `generation`, or the removal of its attempt, covers `chunk`.
  bool is_deleted(const ChunkKey& chunk, uint64_t generation) const;
  bool has_abort(uint64_t attempt_id) const;
  /// Returns the attempt IDs of the durable aborts.
  std::vector<uint64_t> list_aborts() const;

 private:
  TombstoneLog(std::filesystem::path path, uint32_t owner_checksum)
      : path_(std::move(path)), owner_checksum_(owner_checksum) {}

  std::filesystem::path path_;
  /// Each entry's checksum continues from it.
  uint32_t owner_checksum_;
  /// While it is zero, sync_entries() replaces the file.
  uint64_t durable_size_bytes_ = 0;
  std::map<ChunkKey, uint64_t> generations_;
  std::set<ChunkKey> unsynced_keys_;
};

}  // namespace fidelis
