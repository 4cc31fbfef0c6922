#include "coordinator/ingest/renewal_limiter.h"

#include <algorithm>

namespace fidelis {
namespace {

constexpr Duration kPeriodPerWriter = 200ms;

}  // namespace

bool RenewalLimiter::is_renewal_due(uint64_t writer_id, TimePoint now) {
  const MutexLock lock(mutex_);
  const Duration period = std::min(kPeriodPerWriter * std::ssize(renewed_writer_ids_), max_period_);
  if (now >= period_start_ + period) {
    period_start_ = now;
    renewed_writer_ids_.clear();
  }
  return !renewed_writer_ids_.contains(writer_id);
}

void RenewalLimiter::record_renewal(uint64_t writer_id) {
  const MutexLock lock(mutex_);
  renewed_writer_ids_.insert(writer_id);
}

}  // namespace fidelis
