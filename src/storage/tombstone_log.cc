#include "storage/tombstone_log.h"

#include <fcntl.h>

#include <limits>

#include "base/byte_io.h"
#include "base/digest.h"
#include "base/files.h"
#include "base/log.h"

namespace fidelis {
namespace {

/// The encoded key, the generation, and a CRC32C of both.
constexpr size_t kCheckedBytes = kEncodedChunkKeyBytes + sizeof(uint64_t);
constexpr size_t kEntryBytes = kCheckedBytes + sizeof(uint32_t);

/// No chunk has this slot index.
ChunkKey make_attempt_key(uint64_t attempt_id) {
  return {.attempt_id = attempt_id, .slot_index = std::numeric_limits<uint32_t>::max()};
}

}  // namespace

Result<TombstoneLog> TombstoneLog::load_log(std::filesystem::path path) {
  TombstoneLog log(std::move(path));
  auto file_content = read_file(log.path_);
  if (file_content.has_code(ErrorCode::kNotFound)) return log;
  const std::string content = FIDELIS_TRY(file_content);
  // The previous process may have ended between its write and its fsync.
  FIDELIS_TRY(FIDELIS_TRY(File::open_path(log.path_, O_RDONLY)).sync_to_disk());

  log.durable_size_bytes_ = content.size() / kEntryBytes * kEntryBytes;
  for (size_t offset = 0; offset < log.durable_size_bytes_; offset += kEntryBytes) {
    const ByteSpan entry = view_as_bytes(content).subspan(offset, kEntryBytes);
    if (compute_crc32c(entry.first(kCheckedBytes)) !=
        load_unaligned<uint32_t>(&entry[kCheckedBytes])) {
      log_warning("skipping a damaged tombstone: path={} offset={}", log.path_.string(), offset);
      continue;
    }
    log.add_tombstone(decode_chunk_key(entry.first<kEncodedChunkKeyBytes>()),
                      load_unaligned<uint64_t>(&entry[kEncodedChunkKeyBytes]));
  }
  log.unsynced_keys_.clear();
  return log;
}

void TombstoneLog::add_tombstone(const ChunkKey& chunk, uint64_t generation) {
  if (is_deleted(chunk, generation)) return;
  generations_[chunk] = generation;
  unsynced_keys_.insert(chunk);
}

void TombstoneLog::add_removed_attempt(uint64_t attempt_id) {
  add_tombstone(make_attempt_key(attempt_id), 0);
}

Status TombstoneLog::sync_entries() {
  if (unsynced_keys_.empty()) return {};
  Bytes entries;
  for (const ChunkKey& key : unsynced_keys_) {
    append_bytes(entries, encode_chunk_key(key));
    append_fixed(entries, generations_.at(key));
    append_fixed(entries, compute_crc32c(ByteSpan(entries).last(kCheckedBytes)));
  }
  const File file = FIDELIS_TRY(File::open_path(path_, O_WRONLY | O_CREAT));
  FIDELIS_TRY(file.write_at(durable_size_bytes_, entries));
  FIDELIS_TRY(file.sync_to_disk());
  if (durable_size_bytes_ == 0) FIDELIS_TRY(sync_directory(path_.parent_path()));
  durable_size_bytes_ += entries.size();
  unsynced_keys_.clear();
  return {};
}

bool TombstoneLog::is_deleted(const ChunkKey& chunk, uint64_t generation) const {
  const auto tombstone = generations_.find(chunk);
  return (tombstone != generations_.end() && generation <= tombstone->second) ||
         generations_.contains(make_attempt_key(chunk.attempt_id));
}

}  // namespace fidelis
