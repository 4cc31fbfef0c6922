#include "storage/chunk_scrubber.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <bit>

#include "base/file_operation_monitor.h"
#include "base/log.h"
#include "codec/sparse/sparse_index.h"
#include "model/sparse_slot.h"
#include "storage/directory_listing.h"

namespace fidelis {
namespace {

/// A damaged chunk is verified again at file check 1, 2, 4 and so on, and then at this interval.
constexpr uint32_t kMaxVerificationCheckCount = 64;
constexpr Duration kSlowProbeDuration = 500ms;
constexpr Duration kMaxProbeInterval = 20s;
constexpr Duration kMaxFailingProbeDuration = 2s;

/// Bypasses the scheduler, whose queue may be longer than the timeout of an inventory request.
Status read_first_page(const StoredChunk& chunk) {
  const File file = FIDELIS_TRY(open_direct_file(chunk.path, O_RDONLY));
  const Buffer page = Buffer::allocate(kPageBytes, kPageBytes);
  // File::read_at() would count as progress of the scheduled reads.
  const FileOperationScope operation(FileOperationKind::kProbe, chunk.path);
  if (TEMP_FAILURE_RETRY(pread(file.get_descriptor(), page.data(), page.size(), 0)) >= 0) return {};
  return make_errno_error("read", chunk.path);
}

/// An earlier release could store a sparse page that a temporary file had changed, under a valid
/// digest. Returns false for such a chunk.
Result<bool> check_sparse_pages(Disk& disk, const File& file, const ChunkKey& key,
                                uint64_t size_bytes) {
  Status read_status;
  const auto read_payload = [&](ByteRange range) -> Result<Buffer> {
    const PageRange pages = get_page_range(range);
    const ByteRange page_payload = pages.get_payload_range();
    Buffer payload = Buffer::allocate(page_payload.size);
    FIDELIS_TRY(extract_payload(key, pages.first_page,
                                FIDELIS_TRY(disk.read_pages(file, pages, {})).get_span(),
                                payload.get_span()));
    return payload.get_slice(range.offset - page_payload.offset, range.size);
  };
  const Status status = verify_sparse_chunk({size_bytes, [&](ByteRange range) {
                                               Result<Buffer> bytes = read_payload(range);
                                               if (!bytes) read_status = bytes.get_error();
                                               return bytes;
                                             }});
  FIDELIS_TRY(read_status);
  return !status.has_code(ErrorCode::kCorruption);
}

/// Returns whether the payload has the digest that the trailer records.
Result<bool> compare_file_digest(Disk& disk, const StoredChunk& chunk,
                                 const std::stop_token& stop_token) {
  const File file = FIDELIS_TRY(open_direct_file(chunk.path, O_RDONLY));
  const auto descriptor = FIDELIS_TRY(read_chunk_descriptor(disk, file, chunk.key));
  const proto::Chunk& record = get_described_chunk(descriptor);
  if (FIDELIS_TRY(compute_chunk_file_digest(disk, file, descriptor, stop_token)) !=
      Digest::parse_bytes(record.digest())) {
    return false;
  }
  if (!is_sparse_slot_index(chunk.key.slot_index)) return true;
  return check_sparse_pages(disk, file, chunk.key, record.size_bytes());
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
      file_check_task_(file_check_interval, [this] {
        if (const Status status = check_files(); !status) {
          log_error("cannot check the chunk files: {}", status.get_error().message);
        }
      }) {}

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

Result<bool> ChunkScrubber::record_failure(StoredChunk& chunk, const Error& error,
                                           ChunkHealth health) {
  // A lack of descriptors or memory, or an absent disk, says nothing about the file.
  if (error.code == ErrorCode::kResourceExhausted) return error;
  FIDELIS_TRY(store_.check_directory());
  const bool was_intact = chunk.health == ChunkHealth::kIntact;
  if (error.code != ErrorCode::kNotFound || !store_.forget_missing_chunk(chunk)) {
    // Wrong content that has become unreadable must not be served when it is readable again.
    store_.set_chunk_health(chunk, std::max(health, chunk.health.load()));
    if (chunk.is_removed) return true;
    store_.get_reader().evict_file(chunk.file_id);
  }
  if (was_intact) {
    log_error("corrupt chunk: path={}: {}", chunk.path.string(), error.message);
    get_corrupt_chunk_counter().add_value();
    on_damage_();
  }
  return false;
}

void ChunkScrubber::schedule_verification(const StoredChunkPointer& chunk) {
  if (chunk->health == ChunkHealth::kIntact) enqueue_verification(chunk);
}

void ChunkScrubber::restore_damage(const StoredChunkPointer& chunk) {
  if (chunk->health != ChunkHealth::kIntact) return;
  store_.set_chunk_health(*chunk, ChunkHealth::kDamaged);
  enqueue_verification(chunk);
}

void ChunkScrubber::enqueue_verification(const StoredChunkPointer& chunk) {
  const MutexLock lock(mutex_);
  if (!scheduled_file_ids_.insert(chunk->file_id).second) return;
  verification_pool_.submit_task([this, chunk] {
    // The reader may have seen a bad copy in RAM of pages that are intact on the disk.
    store_.get_reader().evict_file(chunk->file_id);
    static_cast<void>(verify_chunk(*chunk, stop_source_.get_token()));
    const MutexLock task_lock(mutex_);
    scheduled_file_ids_.erase(chunk->file_id);
  });
}

Status ChunkScrubber::check_reads() const {
  if (!has_slow_failures_) return {};
  return make_error(ErrorCode::kIoError, "the reads of data_directory={} fail slowly",
                    store_.get_directory().string());
}

Status ChunkScrubber::refresh_inventory() {
  FIDELIS_TRY(check_reads());
  for (const StoredChunkPointer& chunk : FIDELIS_TRY(store_.scan_directory())) {
    if (const auto file_status = read_file_status(chunk->path); !file_status)
      FIDELIS_TRY(record_failure(*chunk, file_status.get_error(), ChunkHealth::kDamaged));
  }
  const TimePoint start_time = Clock::now();
  if (start_time < next_probe_time_.load()) return {};
  FIDELIS_TRY(probe_chunks(/*is_background=*/false));
  // A slow disk must not delay every inventory, since a fresh status waits only briefly for them.
  if (const Duration duration = Clock::now() - start_time; duration > kSlowProbeDuration) {
    next_probe_time_ = Clock::now() + std::min(2 * duration, kMaxProbeInterval);
  }
  return {};
}

Status ChunkScrubber::probe_chunks(bool is_background) {
  const TimePoint start_time = Clock::now();
  size_t failure_count = 0;
  for (const StoredChunkPointer& chunk : store_.list_chunks()) {
    if (stop_source_.stop_requested()) break;
    if (chunk->health != ChunkHealth::kIntact) continue;
    const Status status = read_first_page(*chunk);
    if (status) break;
    FIDELIS_TRY(record_failure(*chunk, status.get_error(), ChunkHealth::kDamaged));
    // One bad sector says nothing about the other chunks, and neither does a deleted file.
    if (is_background || !status.has_code(ErrorCode::kIoError) || ++failure_count < 2 ||
        Clock::now() - start_time < kMaxFailingProbeDuration) {
      continue;
    }
    if (!has_slow_failures_.exchange(true)) {
      probe_pool_.submit_task([this] {
        static_cast<void>(probe_chunks(/*is_background=*/true));
        has_slow_failures_ = false;
      });
    }
    return check_reads();
  }
  return {};
}

Status ChunkScrubber::check_files() {
  FIDELIS_TRY(refresh_inventory());
  for (const StoredChunkPointer& chunk : store_.list_chunks()) {
    if (stop_source_.stop_requested()) break;
    if (chunk->health != ChunkHealth::kIntact) {
      const uint32_t check_count = ++chunk->damaged_check_count;
      if (std::has_single_bit(check_count) || check_count % kMaxVerificationCheckCount == 0) {
        enqueue_verification(chunk);
      }
      continue;
    }
    chunk->damaged_check_count = 0;
    if (const Status status = check_file(*chunk); !status) {
      FIDELIS_TRY(record_failure(*chunk, status.get_error(), ChunkHealth::kDamaged));
    }
  }
  return {};
}

Status ChunkScrubber::check_file(StoredChunk& chunk) {
  const struct stat file_status = FIDELIS_TRY(read_file_status(chunk.path));
  if (file_status.st_ino == chunk.checked_inode &&
      static_cast<uint64_t>(file_status.st_size) == chunk.file_size_bytes) {
    return {};
  }
  FIDELIS_TRY(store_.read_descriptor(chunk));
  chunk.checked_inode = file_status.st_ino;
  return {};
}

}  // namespace fidelis
