#pragma once

#include "base/mutex.h"
#include "base/result.h"
#include "base/time.h"
#include "rpc/decaying_peak.h"

/// When a failed or slow request is sent again (docs/internals/format/wire.md).
namespace fidelis {

/// A write that fails after this time excludes its machine, whose other disks may fail as slowly.
inline constexpr Duration kSlowFailureDuration = 500ms;

/// Whether a fault of one server can cause `error`, so that another one may succeed. A server with
/// an expired certificate or a wrong trust file causes kPermissionDenied, for example.
bool may_be_server_fault(const Error& error);

/// Returns a uniformly random duration between `min` and `max`.
Duration draw_duration(Duration min, Duration max);

/// Exponential backoff with jitter, so that clients that failed together do not retry together.
class Backoff {
 public:
  explicit Backoff(Duration initial_limit = 50ms, Duration max_limit = 1s)
      : limit_(initial_limit), max_limit_(max_limit) {}

  /// Returns a delay between half of the limit and the limit, and doubles the limit.
  Duration take_delay();

 private:
  Duration limit_;
  Duration max_limit_;
};

/// A token bucket that successful requests fill, and that hedges and immediate retries share. It
/// bounds the load that a client adds when all servers are slow. Thread-safe.
class RetryBudget {
 public:
  /// One hedge per 10 successes.
  static constexpr int kHedgeCost = 10;
  static constexpr int kRetryCost = 3;
  /// A full bucket passes 3 paused servers.
  static constexpr int kCapacity = (3 * kHedgeCost) + kRetryCost;
  static constexpr Duration kLatencyHalfLife = 4s;

  /// Takes nothing and returns false when the bucket has fewer than `token_count`.
  bool take_tokens(int token_count);
  /// Adds one token.
  void record_success();

  /// Records how long a server took to answer, including its queues.
  void record_latency(Duration latency, TimePoint now = Clock::now());
  /// Returns the maximum of the recorded latencies, each halved per kLatencyHalfLife of its age.
  /// A server that has been unresponsive for less is more likely short of CPU than paused.
  Duration get_recent_latency(TimePoint now = Clock::now());

 private:
  Mutex mutex_;
  int token_count_ FIDELIS_GUARDED_BY(mutex_) = kCapacity;
  DecayingPeak peak_latency_ FIDELIS_GUARDED_BY(mutex_){kLatencyHalfLife};
};

}  // namespace fidelis
