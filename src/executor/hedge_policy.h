#pragma once

#include <array>
#include <cstdint>
#include <mutex>

#include "base/time.h"

namespace fidelis {

/// A read from a responsive node that a second read might overtake.
struct HedgeCandidate {
  Duration age{};
  uint64_t pending_bytes = 0;
  /// All that the second read would fetch: its index and every parity source too.
  double hedge_bytes = 0;
};

struct ResponseTimes {
  Duration latency{};
  /// The longest time without a byte from the node. Keepalives keep it short on a busy disk.
  Duration inactivity{};
};

/// Decides how long a client waits for a node before it reads elsewhere. Every delay scales with
/// the client's recent latencies, and hedges have a budget, because the other sources cost up to
/// 100 times the bytes: on saturated disks they would make all reads slower still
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

  /// Charges a read that races a silent node. Such a read is never refused.
  void charge_budget(double size_bytes);

  /// Whether `candidate` has waited long enough for its cost.
  static bool is_overdue(const HedgeCandidate& candidate, Duration p90_latency);

  /// Charges the hedge of an overdue candidate, or refuses it while earlier ones are not repaid.
  /// A node that is slower by more than an order of magnitude is bypassed without a budget.
  bool take_budget(const HedgeCandidate& candidate, Duration p90_latency);

 private:
  /// Returns a guess before the first response.
  Duration get_percentile(Duration ResponseTimes::* member, size_t percent) const;

  mutable std::mutex mutex_;
  std::array<ResponseTimes, 128> recent_times_{};
  size_t response_count_ = 0;
  /// Negative after a hedge that cost more than had been earned.
  double budget_bytes_ = 0;
};

}  // namespace fidelis
