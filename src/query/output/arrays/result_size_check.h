#pragma once

#include <cstdint>

#include "base/progress.h"
#include "base/result.h"

namespace fidelis {

/// Stops a query whose result is collected in memory before it outgrows that memory. Linux grants
/// most allocations beyond it, and then kills the process. Not thread-safe.
class ResultSizeCheck {
 public:
  /// The query's progress lets the check refuse a far too large result early.
  ProgressCallback make_progress_callback();

  /// `pending_bytes` is what returning the rows so far would allocate. Errors: kOutOfMemory.
  Status check_size(uint64_t pending_bytes);

 private:
  static constexpr uint64_t kCheckIntervalBytes = 16 << 20;

  uint64_t next_checked_bytes_ = kCheckIntervalBytes;
  double completed_fraction_ = 1;
};

}  // namespace fidelis
