#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>

#include "base/mutex.h"
#include "executor/transport.h"

namespace fidelis {

/// What a client has observed about one node. A suspect node is avoided while another source
/// exists, so only the first read that meets a failure waits for it. Thread-safe.
class NodeHealth : public std::enable_shared_from_this<NodeHealth> {
 public:
  bool is_suspect() const { return is_suspect_.load(std::memory_order_relaxed); }
  /// For a connection failure, a refusal or inactivity.
  void record_failure() { is_suspect_.store(true, std::memory_order_relaxed); }
  void record_response() { is_suspect_.store(false, std::memory_order_relaxed); }
  /// Takes a coordinator's liveness hint. Only a change to "not live" counts, so that a node that
  /// this client reaches and the coordinator does not is not suspected again by every scan.
  void record_hint(bool is_live) {
    if (was_hinted_live_.exchange(is_live) && !is_live) record_failure();
  }

  /// Sends an empty read, whose response clears the suspicion. Does nothing while one is pending
  /// or has just failed.
  void probe_node(Transport& transport, const TimeSource& get_time, const std::string& address);

 private:
  std::atomic<bool> is_suspect_ = false;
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
