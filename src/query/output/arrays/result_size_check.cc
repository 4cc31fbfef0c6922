#include "query/output/arrays/result_size_check.h"

#include "base/process_limits.h"
#include "base/text.h"

namespace fidelis {
namespace {

/// Rows differ in size and filters keep them unevenly, so an extrapolation needs a large basis, and
/// must exceed the memory several times.
constexpr uint64_t kMinExtrapolatedBytes = 256 << 20;
constexpr double kExtrapolationTolerance = 8;

}  // namespace

ProgressCallback ResultSizeCheck::make_progress_callback() {
  return [this](double completed, double total) {
    if (completed > 0 && total > 0) completed_fraction_ = completed / total;
  };
}

Status ResultSizeCheck::check_size(uint64_t pending_bytes) {
  if (pending_bytes < next_checked_bytes_) return {};
  next_checked_bytes_ = pending_bytes + kCheckIntervalBytes;
  const auto available_bytes = static_cast<double>(read_available_memory());
  const double estimated_bytes = static_cast<double>(next_checked_bytes_) / completed_fraction_;
  if (static_cast<double>(next_checked_bytes_) <= available_bytes &&
      (pending_bytes < kMinExtrapolatedBytes ||
       estimated_bytes <= kExtrapolationTolerance * available_bytes)) {
    return {};
  }
  return make_error(ErrorCode::kOutOfMemory,
                    "the result needs about {}, and {} of memory is available; select fewer "
                    "regions, samples or fields, or read it in blocks with scan()",
                    format_byte_count(estimated_bytes), format_byte_count(available_bytes));
}

}  // namespace fidelis
