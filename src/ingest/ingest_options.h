#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/progress.h"
#include "base/result.h"
#include "matrix/matrix_options.h"

namespace fidelis {

struct IngestPart {
  /// From 1 to `count`.
  int64_t number = 1;
  int64_t count = 1;
};

struct IngestOptions {
  std::string batch_name;
  /// VCF or BCF files with the same samples and disjoint regions; "-" is stdin.
  std::vector<std::string> paths;
  /// Stores `paths` as one part of the batch, which stays invisible until commit_parts().
  std::optional<IngestPart> part;
  /// Accepts a pipe in `paths` without `part`. It is off by default because the output of a failed
  /// producer can end like a complete one; see journal/bugs/L56-pipe-commits-partial-batch.md.
  bool commits_at_eof = false;
  /// The FORMAT keys that the position-major layout holds; absent for all of them. Listing only GT
  /// stores about 45% fewer bytes. It is off by default because region scans of the other fields
  /// then read sample-major chunks, and repair reads a whole stripe for one chunk. Use it for data
  /// that the codec cannot shrink; see journal/position-fields.md.
  std::optional<std::vector<std::string>> position_fields;
  /// Accepts the names of samples that were withdrawn.
  bool allows_reused_names = false;
  /// What the batch's cells are where it has no record; absent when the producer has not said.
  std::optional<Unlisted> unlisted;
  /// A BED file that limits Unlisted::kReference.
  std::optional<std::string> callable_path;

  /// For each of the following, zero or empty selects the default (docs/reference/ingest.md).
  uint32_t samples_per_tile = 0;
  /// The compressed bytes of one sample in one tile.
  uint64_t extent_size_bytes = 0;
  uint64_t memory_limit_bytes = 0;
  unsigned thread_count = 0;
  /// The most machines that are written at one time by all parts together, in whole stripes.
  unsigned write_window = 0;
  std::filesystem::path spill_directory;

  /// Counts the bytes of the input files.
  ProgressCallback progress;
};

/// Returns `options` with the defaults that do not depend on the batch filled in.
/// Errors: kInvalidArgument for a value out of range, or for a pipe without `part` or
/// `commits_at_eof`; those of creating a spill file.
Result<IngestOptions> complete_options(IngestOptions options);

/// Each unit of `write_window` is divided between several stripes, which are each written to that
/// much fewer machines at a time. More hosts then send at once to the same number of machines.
struct WriteWindow {
  /// Of all parts together.
  unsigned stripe_count = 1;
  unsigned stripes_per_unit = 1;
};

/// `options` comes from complete_options(). All parts of a batch divide the window alike.
WriteWindow plan_write_window(const IngestOptions& options);

/// How an ingest divides its memory limit. The rest is for the allocator.
struct MemoryPlan {
  /// Fewer than the option's when the limit cannot hold the codec's buffers of each thread.
  unsigned thread_count = 1;
  /// Of decompressed input, at one time.
  size_t read_size_bytes = 0;
  /// Of records: in one block; in the segment that is being read, and in those being encoded.
  size_t block_bytes = 0;
  size_t segment_bytes = 0;
  /// Encoded segments and chunks that are kept out of the spill files.
  size_t chunk_store_bytes = 0;
  size_t reference_store_bytes = 0;
  size_t transfer_bytes = 0;
  /// Bounds the sites of a site group, whose columns are held until it ends.
  size_t max_tile_size_bytes = 0;
};

/// `options` comes from complete_options().
MemoryPlan plan_memory(const IngestOptions& options);

}  // namespace fidelis
