#include "query/scan/memory_limit_check.h"

#include <algorithm>

#include "executor/scan_request.h"

namespace fidelis {
namespace {

constexpr uint64_t kProcessBytes = 32 << 20;
/// A header may define many more fields than a record has.
constexpr uint64_t kMaxFieldCount = 5;
/// Any process takes about this much, so a lower limit only asks for the smallest buffers.
constexpr uint64_t kMinProcessLimitBytes = 64 << 20;

/// The sites from which a scan takes all of SampleMemory::long_scan_bytes and field_bytes.
constexpr double kLongScanSiteCount = 2560;
constexpr double kFullUnitSiteCount = 160;

double estimate_sample_size(const SampleMemory& memory, uint64_t field_count, double site_count) {
  const uint64_t further_count = std::clamp<uint64_t>(field_count, 1, kMaxFieldCount) - 1;
  return memory.base_bytes +
         std::max(
             memory.long_scan_bytes * std::min(1.0, site_count / kLongScanSiteCount),
             further_count * memory.field_bytes * std::min(1.0, site_count / kFullUnitSiteCount));
}

}  // namespace

Status check_memory_limit(const Scan& scan, uint64_t limit_bytes, const SampleMemory& memory) {
  uint64_t sample_count = 0;
  uint64_t size_bytes = kProcessBytes;
  for (size_t index = 0; const ScanBatch& batch : scan.get_snapshot().batches) {
    const uint64_t site_count = scan.estimate_site_count(index++);
    if (site_count == 0 || (batch.field_ids.empty() && !memory.runs_tasks)) continue;
    sample_count += batch.sample_indexes.size();
    size_bytes +=
        static_cast<uint64_t>(batch.sample_indexes.size() *
                              estimate_sample_size(memory, batch.field_ids.size(), site_count));
  }
  if (size_bytes <= std::max(limit_bytes, kMinProcessLimitBytes) ||
      limit_bytes == ScanRequest().memory_limit_bytes) {
    return {};
  }
  const uint64_t min_limit_mebibytes = (size_bytes >> 20) + 1;
  return make_error(ErrorCode::kInvalidArgument,
                    "the memory limit of {} bytes is too low for sample_count={}; use at least "
                    "--memory-limit {}M (memory_limit_bytes={}), or select fewer samples",
                    limit_bytes, sample_count, min_limit_mebibytes, min_limit_mebibytes << 20);
}

}  // namespace fidelis
