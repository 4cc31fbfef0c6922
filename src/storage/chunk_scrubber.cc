#include "storage/chunk_scrubber.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/log.h"

namespace fidelis {
namespace {

/// Returns whether the payload has the digest that the trailer records.
Result<bool> compare_file_digest(Disk& disk, const StoredChunk& chunk,
                                 const std::stop_token& stop_token) {
  const File file = FIDELIS_TRY(open_direct_file(chunk.path, O_RDONLY));
  const auto descriptor = FIDELIS_TRY(read_chunk_descriptor(disk, file, chunk.key));
  return FIDELIS_TRY(compute_chunk_file_digest(disk, file, descriptor, stop_token)) ==
         Digest::parse_bytes(get_described_chunk(descriptor).digest());
}

}  // namespace

Metric& get_corrupt_chunk_counter() {
  return get_counter("fidelis_node_corrupt_chunks_total",
                     "Chunk files that were found damaged or missing.");
}

ChunkScrubber::ChunkScrubber(ChunkStore& store, Duration file_check_interval,
                             std::function<void()> on_damage)
    : store_(store),
      on_damage_(std::move(on_damage)),
      file_check_task_(file_check_interval, [this] { check_files(); }) {}

Result<bool> ChunkScrubber::verify_chunk(StoredChunk& chunk, const std::stop_token& stop_token) {
  const Result<bool> has_recorded_digest =
      compare_file_digest(store_.get_disk(), chunk, stop_token);
  if (has_recorded_digest.has_code(ErrorCode::kCancelled)) return has_recorded_digest;
  if (!has_recorded_digest) {
    return record_failure(chunk, has_recorded_digest.get_error(), ChunkHealth::kDamaged);
  }
  if (!*has_recorded_digest) {
    return record_failure(chunk, {ErrorCode::kCorruption, "digest mismatch"},
                          ChunkHealth::kWrongContent);
  }
  if (chunk.health != ChunkHealth::kIntact) {
    store_.get_reader().evict_file(chunk.file_id);
    store_.set_chunk_health(chunk, ChunkHealth::kIntact);
  }
  return true;
}

bool ChunkScrubber::record_failure(StoredChunk& chunk, const Error& error, ChunkHealth health) {
  const bool was_intact = chunk.health == ChunkHealth::kIntact;
  store_.set_chunk_health(chunk, health);
  if (chunk.is_removed) return true;
  store_.get_reader().evict_file(chunk.file_id);
  if (error.code == ErrorCode::kNotFound) store_.forget_missing_chunk(chunk);
  if (was_intact) {
    log_error("corrupt chunk: path={}: {}", chunk.path.string(), error.message);
    get_corrupt_chunk_counter().add_value();
    on_damage_();
  }
  return false;
}

void ChunkScrubber::schedule_verification(const StoredChunkPointer& chunk) {
  const MutexLock lock(mutex_);
  if (chunk->health != ChunkHealth::kIntact || !scheduled_file_ids_.insert(chunk->file_id).second) {
    return;
  }
  verification_pool_.submit_task([this, chunk] {
    // The reader may have seen a bad copy in RAM of pages that are intact on the disk.
    store_.get_reader().evict_file(chunk->file_id);
    static_cast<void>(verify_chunk(*chunk, stop_source_.get_token()));
    const MutexLock task_lock(mutex_);
    scheduled_file_ids_.erase(chunk->file_id);
  });
}

void ChunkScrubber::check_for_missing_files() {
  std::error_code error;
  const auto directory_time = std::filesystem::last_write_time(store_.get_directory(), error);
  if (!error && directory_time == checked_directory_time_.load()) return;
  for (const StoredChunkPointer& chunk : store_.list_chunks()) {
    if (access(chunk->path.c_str(), F_OK) != 0) {
      record_failure(*chunk, make_errno_error("access", chunk->path), ChunkHealth::kDamaged);
    }
  }
  checked_directory_time_ = directory_time;
}

void ChunkScrubber::check_files() {
  for (const StoredChunkPointer& chunk : store_.list_chunks()) {
    if (stop_source_.stop_requested()) return;
    struct stat file_status{};
    if (stat(chunk->path.c_str(), &file_status) != 0) {
      record_failure(*chunk, make_errno_error("stat", chunk->path), ChunkHealth::kDamaged);
      continue;
    }
    const bool is_unchanged = file_status.st_ino == chunk->checked_inode &&
                              static_cast<uint64_t>(file_status.st_size) == chunk->file_size_bytes;
    if (is_unchanged || chunk->health != ChunkHealth::kIntact) continue;
    if (const auto descriptor = store_.read_descriptor(*chunk); !descriptor) {
      record_failure(*chunk, descriptor.get_error(), ChunkHealth::kDamaged);
    }
    chunk->checked_inode = file_status.st_ino;
  }
}

}  // namespace fidelis
