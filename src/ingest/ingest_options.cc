#include "ingest/ingest_options.h"

#include <algorithm>
#include <cstdlib>

#include "base/files.h"
#include "base/process_limits.h"
#include "base/stream_path.h"
#include "base/thread_pool.h"
#include "codec/tile_encoder.h"
#include "ingest/geometry.h"
#include "model/part_limits.h"

namespace fidelis {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;
constexpr uint64_t kMinMemoryLimitBytes = 256 * kMebibyte;
constexpr uint64_t kMaxDefaultMemoryLimitBytes = 64 * 1024 * kMebibyte;
constexpr uint64_t kMaxTileSizeBytes = 2048 * kMebibyte;
/// For the program, the header, the connections and the first thread.
constexpr uint64_t kReservedBytes = 128 * kMebibyte;
/// The working memory of one thread with GT:AD:DP:GQ:PL, which does not depend on the tile size.
constexpr uint64_t kThreadBytes = 96 * kMebibyte;
/// What each sample of an explicit tile width adds to that: its cells of one segment.
constexpr uint64_t kSampleSegmentBytes = 16 * kSegmentSiteCount;
constexpr unsigned kDefaultWriteWindow = 2;
/// At most 80 machines.
constexpr unsigned kDefaultPartWriteWindow = 4;
constexpr unsigned kMaxWriteWindow = 64;
/// A stripe is then written to 4 machines at a time, which still fill a host's link.
constexpr int64_t kMaxStripesPerUnit = 5;
constexpr unsigned kMaxThreadCount = 1024;

Status check_range(std::string_view name, uint64_t value, uint64_t min_value, uint64_t max_value) {
  if (value >= min_value && value <= max_value) return {};
  return make_error(ErrorCode::kInvalidArgument, "{}={} is not in the range {} to {}", name, value,
                    min_value, max_value);
}

Status check_not_pipe(const std::string& path) {
  if (!is_stream_path(path)) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "{} is a pipe or another stream, whose end does not show whether its producer failed; "
      "nothing was read. Either ingest it with `--part 1/1`, and run `fidelis ingest --batch NAME "
      "--commit` once the producer has exited with 0, or pass `--commit-at-eof` to commit whatever "
      "arrives (in Python: part=(1, 1) and commit_ingest(), or commit_at_eof=True)",
      path == "-" ? "stdin" : path);
}

}  // namespace

Result<IngestOptions> complete_options(IngestOptions options) {
  if (options.thread_count == 0) options.thread_count = get_cpu_count();
  if (options.part) FIDELIS_TRY(check_part_number(options.part->number, options.part->count));
  if (!options.part && !options.commits_at_eof) {
    for (const std::string& path : options.paths) FIDELIS_TRY(check_not_pipe(path));
    if (options.callable_path) FIDELIS_TRY(check_not_pipe(*options.callable_path));
  }
  if (options.position_fields && options.position_fields->empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the list of position fields is empty");
  }
  if (options.write_window == 0) {
    options.write_window = options.part ? kDefaultPartWriteWindow : kDefaultWriteWindow;
  }
  if (options.memory_limit_bytes == 0) {
    options.memory_limit_bytes =
        std::clamp(get_memory_limit() / 2, kMinMemoryLimitBytes, kMaxDefaultMemoryLimitBytes);
  }
  if (options.spill_directory.empty()) {
    // /tmp is often held in memory.
    const char* directory = std::getenv("TMPDIR");
    options.spill_directory = directory != nullptr && *directory != '\0' ? directory : "/var/tmp";
  }
  FIDELIS_TRY(check_range("threads", options.thread_count, 1, kMaxThreadCount));
  FIDELIS_TRY(check_range("write-window", options.write_window, 1, kMaxWriteWindow));
  FIDELIS_TRY(check_range("samples-per-tile", options.samples_per_tile, 0, kMaxSamplesPerTile));
  FIDELIS_TRY(check_range(
      "extent-size", options.extent_size_bytes, 0,
      kMaxTileSizeBytes /
          (options.samples_per_tile == 0 ? kDefaultSamplesPerTile : options.samples_per_tile)));
  FIDELIS_TRY(
      check_range("memory-limit", options.memory_limit_bytes, kMinMemoryLimitBytes, INT64_MAX));
  const Result<File> probe = File::create_temporary(options.spill_directory);
  if (!probe) return probe.get_error().add_context("unusable spill-directory");
  return options;
}

WriteWindow plan_write_window(const IngestOptions& options) {
  const auto stripes_per_unit = static_cast<unsigned>(
      std::clamp<int64_t>(options.part.value_or(IngestPart()).count / 2, 1, kMaxStripesPerUnit));
  return {options.write_window * stripes_per_unit, stripes_per_unit};
}

MemoryPlan plan_memory(const IngestOptions& options) {
  const uint64_t limit = options.memory_limit_bytes - kReservedBytes;
  const uint64_t thread_bytes = kThreadBytes + options.samples_per_tile * kSampleSegmentBytes;
  const auto thread_count = std::clamp<uint64_t>(limit / 2 / thread_bytes, 1, options.thread_count);
  // Segments and tiles have different allocators, so each may retain a chunk store's worth.
  const uint64_t spare_bytes = limit / 2 - std::min(limit / 2, thread_count * thread_bytes);
  return {.thread_count = static_cast<unsigned>(thread_count),
          .read_size_bytes = std::min(limit / 256, std::max<uint64_t>(thread_count, 4) * kMebibyte),
          .block_bytes = limit / 64,
          .segment_bytes = limit / 8,
          .chunk_store_bytes = limit / 8 + spare_bytes / 2,
          .reference_store_bytes = std::min(limit / 128, 16 * kMebibyte),
          .transfer_bytes = std::min(limit / 16, 48 * kMebibyte),
          .max_tile_size_bytes = limit / 48};
}

}  // namespace fidelis
