#include "storage/disk_calibrator.h"

#include <fcntl.h>

#include "base/random.h"

namespace fidelis {
namespace {

constexpr Duration kRoundInterval = 1s;
/// No read starts later in a round.
constexpr Duration kMaxRoundTime = 300ms;
constexpr int kMaxRoundReadCount = 32;
/// The pause after a round, as a multiple of its duration.
constexpr int kPauseFactor = 19;

}  // namespace

DiskCalibrator::DiskCalibrator(ChunkStore& store, std::filesystem::path fallback_path)
    : store_(store),
      fallback_path_(std::move(fallback_path)),
      task_(kRoundInterval, [this] { run_round(); }) {}

void DiskCalibrator::run_round() {
  const DiskScheduler& scheduler = store_.get_disk().get_scheduler();
  if (Clock::now() < next_round_time_ || scheduler.choose_calibration_size() == 0) return;
  const std::vector<StoredChunkPointer> chunks = store_.list_chunks();
  const TimePoint start_time = Clock::now();
  for (int index = 0; index < kMaxRoundReadCount && Clock::now() < start_time + kMaxRoundTime;
       ++index) {
    const uint64_t size_bytes = scheduler.choose_calibration_size();
    // The scrubber and the disk probe report errors.
    if (size_bytes == 0 || !read_random_range(chunks, size_bytes)) break;
  }
  const TimePoint end_time = Clock::now();
  next_round_time_ = end_time + (kPauseFactor * (end_time - start_time));
}

Status DiskCalibrator::read_random_range(std::span<const StoredChunkPointer> chunks,
                                         uint64_t size_bytes) {
  const uint64_t random_value = generate_random_id();
  const StoredChunk* chunk = chunks.empty() ? nullptr : chunks[random_value % chunks.size()].get();
  const bool uses_chunk = chunk != nullptr && chunk->file_size_bytes >= size_bytes;
  const File file =
      FIDELIS_TRY(open_direct_file(uses_chunk ? chunk->path : fallback_path_, O_RDONLY));
  const uint64_t file_page_count = FIDELIS_TRY(file.get_size()) / kPageBytes;
  const uint64_t page_count = std::min(size_bytes / kPageBytes, file_page_count);
  if (page_count == 0) return make_error(ErrorCode::kNotFound, "no file has a whole page");
  return store_.get_disk().perform_calibration_read(
      file, {mix_bits(random_value) % (file_page_count - page_count + 1), page_count});
}

}  // namespace fidelis
