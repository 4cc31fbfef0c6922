#include "storage/tombstone_log.h"

#include <fcntl.h>

#include "base/byte_io.h"
#include "base/digest.h"
#include "base/files.h"
#include "base/log.h"

namespace fidelis {
namespace {

/// The encoded key, the generation, and a CRC32C of both.
constexpr size_t kCheckedBytes = kEncodedChunkKeyBytes + sizeof(uint64_t);
constexpr size_t kEntryBytes = kCheckedBytes + sizeof(uint32_t);

/// No chunk has these slot indexes.
constexpr uint32_t kRemovalSlotIndex = 0xffffffff;
constexpr uint32_t kAbortSlotIndex = 0xfffffffe;

ChunkKey make_attempt_key(uint64_t attempt_id, uint32_t slot_index) {
  return {.attempt_id = attempt_id, .slot_index = slot_index};
}

}  // namespace

Result<TombstoneLog> TombstoneLog::load_log(std::filesystem::path path, std::string_view owner) {
  TombstoneLog log(std::move(path), compute_crc32c(view_as_bytes(owner)));
  const Result<std::string> content = read_file(log.path_);
  if (!content) {
    if (!content.has_code(ErrorCode::kNotFound)) {
      log_warning("ignoring the tombstone log: {}", content.get_error().message);
    }
    return log;
  }
  const size_t size_bytes = content->size() / kEntryBytes * kEntryBytes;
  size_t unowned_entry_count = 0;
  for (size_t offset = 0; offset < size_bytes; offset += kEntryBytes) {
    const ByteSpan entry = view_as_bytes(*content).subspan(offset, kEntryBytes);
    const auto checksum = load_unaligned<uint32_t>(&entry[kCheckedBytes]);
    if (checksum != compute_crc32c(entry.first(kCheckedBytes), log.owner_checksum_)) {
      ++unowned_entry_count;
      if (checksum != compute_crc32c(entry.first(kCheckedBytes))) continue;
    }
    log.add_tombstone(decode_chunk_key(entry.first<kEncodedChunkKeyBytes>()),
                      load_unaligned<uint64_t>(&entry[kEncodedChunkKeyBytes]));
  }
  if (unowned_entry_count != 0) {
    // After a failure, the next deletion rewrites the file.
    const Status status = log.sync_entries();
    log_warning("path={} has entry_count={} damaged, foreign or of format 1: {}",
                log.path_.string(), unowned_entry_count,
                status ? "rewritten" : status.get_error().message);
    return log;
  }
  // The previous process may have ended between its write and its fsync.
  if (const Status status = FIDELIS_TRY(File::open_path(log.path_, O_RDONLY)).sync_to_disk();
      !status) {
    // As on a file system that an error has made read-only. The next deletion rewrites the file.
    log_warning("cannot sync the tombstone log: {}", status.get_error().message);
    return log;
  }
  log.durable_size_bytes_ = size_bytes;
  log.unsynced_keys_.clear();
  return log;
}

void TombstoneLog::add_tombstone(const ChunkKey& chunk, uint64_t generation) {
  const auto [entry, is_new] = generations_.try_emplace(chunk, generation);
  if (!is_new && generation <= entry->second) return;
  entry->second = generation;
  unsynced_keys_.insert(chunk);
}

void TombstoneLog::add_removed_attempt(uint64_t attempt_id) {
  add_tombstone(make_attempt_key(attempt_id, kRemovalSlotIndex), 0);
}

void TombstoneLog::add_abort(uint64_t attempt_id) {
  add_tombstone(make_attempt_key(attempt_id, kAbortSlotIndex), 0);
}

void TombstoneLog::add_entries(const TombstoneLog& other) {
  for (const auto& [key, generation] : other.generations_) add_tombstone(key, generation);
}

Status TombstoneLog::sync_entries() {
  if (unsynced_keys_.empty() && durable_size_bytes_ != 0) return {};
  Bytes entries;
  for (const ChunkKey& key : unsynced_keys_) {
    append_bytes(entries, encode_chunk_key(key));
    append_fixed(entries, generations_.at(key));
    append_fixed(entries, compute_crc32c(ByteSpan(entries).last(kCheckedBytes), owner_checksum_));
  }
  if (durable_size_bytes_ == 0) {
    FIDELIS_TRY(write_file_atomically(path_, view_as_text(entries)));
  } else {
    File file = FIDELIS_TRY(File::open_path(path_, O_WRONLY | O_CREAT));
    FIDELIS_TRY(file.write_at(durable_size_bytes_, entries));
    FIDELIS_TRY(file.sync_to_disk());
    FIDELIS_TRY(file.close_file());
  }
  durable_size_bytes_ += entries.size();
  unsynced_keys_.clear();
  return {};
}

bool TombstoneLog::is_deleted(const ChunkKey& chunk, uint64_t generation) const {
  const auto tombstone = generations_.find(chunk);
  return (tombstone != generations_.end() && generation <= tombstone->second) ||
         generations_.contains(make_attempt_key(chunk.attempt_id, kRemovalSlotIndex));
}

std::vector<uint64_t> TombstoneLog::list_aborts() const {
  std::vector<uint64_t> attempt_ids;
  for (const auto& [key, generation] : generations_) {
    if (key.slot_index == kAbortSlotIndex && !unsynced_keys_.contains(key)) {
      attempt_ids.push_back(key.attempt_id);
    }
  }
  return attempt_ids;
}

bool TombstoneLog::has_abort(uint64_t attempt_id) const {
  return generations_.contains(make_attempt_key(attempt_id, kAbortSlotIndex));
}

}  // namespace fidelis
