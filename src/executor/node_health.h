#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>

#include "base/mutex.h"
#include "cluster/failure_monitor.h"
#include "executor/transport.h"

namespace fidelis {

/// What a client has observed about one node. A suspect node is avoided while another source
/// exists, so only the first read that meets a failure waits for it. Thread-safe.
class NodeHealth : public std::enable_shared_from_this<NodeHealth> {
 public:
  bool is_suspect() const { return health_.load(std::memory_order_relaxed) == Health::kDown; }
  /// For a connection failure, a refusal or inactivity.
  void record_failure(TimePoint now);
  void record_response(TimePoint now);
  /// Takes a coordinator's liveness hint. Only a change to "not live" counts, so that a node that
  /// this client reaches and the coordinator does not is not suspected again by every scan.
  void record_hint(bool is_live, TimePoint now) {
    if (was_hinted_live_.exchange(is_live) && !is_live) record_failure(now);
  }

  /// As in proto::NodeLoad, from the latest plan, response or probe of any scan.
  float get_disk_slowdown() const { return disk_slowdown_.load(std::memory_order_relaxed); }
  void set_disk_slowdown(float slowdown) {
    disk_slowdown_.store(slowdown, std::memory_order_relaxed);
  }

  /// Sends an empty read, whose response clears the suspicion and has the disk's slowdown. Does
  /// nothing while one is pending or has just ended.
  void probe_node(Transport& transport, const TimeSource& get_time, const std::string& address);

 private:
  Mutex mutex_;
  PeerObservations observations_ FIDELIS_GUARDED_BY(mutex_);
  /// Of `observations_`. Every pending read polls it.
  std::atomic<Health> health_ = Health::kUp;
  std::atomic<float> disk_slowdown_ = 0;
  std::atomic<bool> was_hinted_live_ = true;
  std::atomic<TimePoint> next_probe_time_ = TimePoint::min();
};

/// Thread-safe.
class NodeHealthTable {
 public:
  std::shared_ptr<NodeHealth> get_health(uint32_t node_id);

 private:
  Mutex mutex_;
  std::map<uint32_t, std::shared_ptr<NodeHealth>> nodes_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
