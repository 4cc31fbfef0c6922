#pragma once

#include <cstdint>
#include <set>

#include "base/mutex.h"
#include "base/time.h"

namespace fidelis {

/// Bounds the rate at which this coordinator stores the renewals of parts. Those of 1,000 writers
/// would leave etcd no time for their other steps. Thread-safe.
class RenewalLimiter {
 public:
  /// Each writer's renewal is stored once per period, which grows with the number of writers up to
  /// `max_period`.
  explicit RenewalLimiter(Duration max_period) : max_period_(max_period) {}

  /// Whether no renewal of `writer_id` has been stored in the present period.
  bool is_renewal_due(uint64_t writer_id, TimePoint now = Clock::now());
  void record_renewal(uint64_t writer_id);

 private:
  const Duration max_period_;
  Mutex mutex_;
  TimePoint period_start_ FIDELIS_GUARDED_BY(mutex_);
  std::set<uint64_t> renewed_writer_ids_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
