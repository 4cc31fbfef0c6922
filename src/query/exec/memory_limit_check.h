#pragma once

#include "query/exec/plan_size.h"
#include "query/exec/scan.h"

namespace fidelis {

/// Any process takes about this much, so a lower limit only asks for the smallest buffers.
inline constexpr uint64_t kMinProcessLimitBytes = 64 << 20;
/// The program, its connections and the smallest buffers.
inline constexpr uint64_t kProcessBytes = 32 << 20;

/// The part of a memory limit that each selected sample needs, which no stage can reduce.
struct SampleMemory {
  /// Its name, its ploidy and its cell in one row.
  double base_bytes;
  /// The open tiles of a scan of many sites.
  double long_scan_bytes;
  /// The compressed units of each field after the first.
  double field_bytes = 0;
  /// The consumer reads the tiles although the scan has no fields.
  bool runs_tasks = false;
  /// The copies of each byte of its name past the eighth.
  double name_copy_count = 3;
  /// What failed machines add to `field_bytes`, beyond their usual factor.
  double degraded_field_bytes = 0;
};

// Fitted to the peaks in journal/bugs/M14-low-limit-is-exceeded.md, and those of D50 and M23.
inline constexpr SampleMemory kBlockSampleMemory = {70, 240, 170};
inline constexpr SampleMemory kRecordSampleMemory = {190, 380, 190, false, 5.5, 110};
inline constexpr SampleMemory kArraySampleMemory = {320, 300, 200, false, 5.5};
inline constexpr SampleMemory kCountSampleMemory = {20, 30, 0, true};
inline constexpr SampleMemory kGroupedSampleMemory = {350, 30, 0, true, 5.5};
inline constexpr SampleMemory kCarrierSampleMemory = {210, 70, 0, true};
inline constexpr SampleMemory kCallSampleMemory = {200, 400, 0, true};

/// What the consumer of a scan needs at any limit.
struct ConsumerMemory {
  SampleMemory sample;
  uint64_t buffer_bytes = 0;
  /// Its input and its header, which remain beside the buffers.
  MemoryTerm plan = {};
};

/// Returns what `calls` holds of rows in which every selected sample is a carrier.
uint64_t estimate_call_row_size(const ScanSnapshot& snapshot,
                                const std::optional<std::vector<std::string>>& field_names);

/// Checks the limit of the scan's request before `scan` runs. Replaces it by the part that the plan
/// leaves for buffers, and returns that. The default limit stays as it is, because the process has
/// 4 times as much. `max_site_sizes` caps Scan::estimate_stored_site_size() by batch index.
/// Errors: kInvalidArgument, which names the least limit; those of Scan::run_scan().
Result<uint64_t> apply_memory_limit(Scan& scan, const ConsumerMemory& consumer,
                                    std::span<const double> max_site_sizes = {});

}  // namespace fidelis
