#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <optional>

#include "base/clock.h"
#include "base/mutex.h"

namespace fidelis {

/// In order of severity. A slow peer is avoided while another one can do its work.
enum class Health : uint8_t { kUp, kSlow, kDown };

/// When a peer is slow or down. A threshold with its default value is never reached.
struct FailureThresholds {
  /// Times since the peer's latest message or response. With `down_inactivity`, a peer is also down
  /// before its first one.
  Duration slow_inactivity = Duration::max();
  Duration down_inactivity = Duration::max();
  /// The failed calls since its latest response, and the time since the first of them. Below both,
  /// a failed call makes it slow.
  unsigned down_failure_count = std::numeric_limits<unsigned>::max();
  Duration down_failure_duration = Duration::max();
};

/// What one process has observed of one peer. Not thread-safe.
class PeerObservations {
 public:
  /// For a heartbeat or a request. It ends no failure, since a link can work in one direction.
  void record_message(TimePoint now) { message_time_ = now; }
  /// The peer is slow until its next response if `is_slow`, which the caller determines.
  void record_response(TimePoint now, bool is_slow = false);
  /// For a call that was refused or timed out.
  void record_failure(TimePoint now);

  Health get_health(const FailureThresholds& thresholds, TimePoint now) const;
  /// Of the latest message or response.
  std::optional<TimePoint> get_message_time() const { return message_time_; }
  /// Since the latest response.
  unsigned get_failure_count() const { return failure_count_; }

 private:
  std::optional<TimePoint> message_time_;
  TimePoint first_failure_time_;
  unsigned failure_count_ = 0;
  bool is_slow_ = false;
};

/// Decides which peers are up, slow or down. Probes, heartbeats and calls only report to it.
/// Thread-safe.
template <typename Key>
class FailureMonitor {
 public:
  /// `clock` must outlive the monitor. A server passes a RunningClock, so that it does not take its
  /// own pause for a failure of every peer.
  FailureMonitor(const MonotonicClock& clock, const FailureThresholds& thresholds)
      : clock_(clock), thresholds_(thresholds) {}

  // As in PeerObservations.
  void record_message(const Key& peer) {
    const MutexLock lock(mutex_);
    peers_[peer].record_message(clock_.get_time());
  }
  void record_response(const Key& peer, bool is_slow = false) {
    const MutexLock lock(mutex_);
    peers_[peer].record_response(clock_.get_time(), is_slow);
  }
  void record_failure(const Key& peer) {
    const MutexLock lock(mutex_);
    peers_[peer].record_failure(clock_.get_time());
  }
  void remove_peer(const Key& peer) {
    const MutexLock lock(mutex_);
    peers_.erase(peer);
  }

  PeerObservations get_observations(const Key& peer) const {
    const MutexLock lock(mutex_);
    const auto entry = peers_.find(peer);
    return entry == peers_.end() ? PeerObservations() : entry->second;
  }
  Health get_health(const Key& peer) const {
    return get_observations(peer).get_health(thresholds_, clock_.get_time());
  }
  bool is_down(const Key& peer) const { return get_health(peer) == Health::kDown; }

 private:
  const MonotonicClock& clock_;
  const FailureThresholds thresholds_;
  mutable Mutex mutex_;
  std::map<Key, PeerObservations> peers_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
