#pragma once

#include <array>
#include <cstdint>

#include "base/mutex.h"
#include "base/time.h"

namespace fidelis {

struct ResponseTimes {
  Duration latency{};
  /// The longest time without a byte from the node. Keepalives keep it short on a busy disk.
  Duration inactivity{};
};

/// A client's recent latencies, and its token bucket for all speculative reads. The other sources
/// cost up to 100 times the bytes, so on saturated disks they would make all reads slower still
/// (journal/hedging.md). Thread-safe.
class HedgePolicy {
 public:
  void record_response(ResponseTimes times, uint64_t size_bytes);

  /// The 90th percentile of the recent requests.
  Duration get_p90_latency() const;

  /// Returns the inactivity after which a node that has pending requests counts as failed. It
  /// follows mainly the recent periods of inactivity, which grow with the load on the network and
  /// not on the disks. An overdrawn budget makes it up to 4 times as long, so that false alarms
  /// limit themselves.
  Duration get_inactivity_timeout() const;

  /// Charges a read that races an unresponsive node. Such a read is never refused.
  void charge_budget(double size_bytes);

  /// Decides on a hedge that reads `size_bytes` and ends `gain` times sooner, and charges it. A
  /// moderate gain is refused while earlier hedges are not repaid.
  bool admit_hedge(double gain, double size_bytes);
  /// Charges `size_bytes`, or returns false while earlier charges are not repaid.
  bool take_tokens(double size_bytes);

 private:
  /// Returns a guess before the first response.
  Duration get_percentile(Duration ResponseTimes::* member, size_t percent) const;

  mutable Mutex mutex_;
  std::array<ResponseTimes, 128> recent_times_ FIDELIS_GUARDED_BY(mutex_){};
  size_t response_count_ FIDELIS_GUARDED_BY(mutex_) = 0;
  /// Negative after a hedge that cost more than had been earned.
  double budget_bytes_ FIDELIS_GUARDED_BY(mutex_) = 0;
};

}  // namespace fidelis
