#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/mutex.h"
#include "base/time.h"

namespace fidelis {

/// Counts the users who wait for this node. The disk and the CPU are shared equally between them,
/// so the count is the factor by which one more user's work is slowed. Thread-safe.
class LoadMeter : public std::enable_shared_from_this<LoadMeter> {
 public:
  /// `user_name` is active until the result is released.
  std::shared_ptr<void> begin_request(const std::string& user_name);

  /// Returns a mean over about the last second.
  double get_active_user_count();

 private:
  void update_mean() FIDELIS_REQUIRES(mutex_);

  Mutex mutex_;
  /// The unanswered requests of each active user.
  std::map<std::string, size_t> request_counts_ FIDELIS_GUARDED_BY(mutex_);
  double mean_user_count_ FIDELIS_GUARDED_BY(mutex_) = 0;
  TimePoint update_time_ FIDELIS_GUARDED_BY(mutex_) = Clock::now();
};

}  // namespace fidelis
