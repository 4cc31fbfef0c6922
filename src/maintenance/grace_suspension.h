#pragma once

#include "base/time.h"
#include "proto/maintenance.pb.h"

namespace fidelis {

/// Tells whether an admin's `wait` is running, from the status requests that it repeats. Meanwhile
/// neither the grace period nor the erasure delay applies. Not thread-safe.
class GraceSuspension {
 public:
  /// `duration` must span the gap between two requests of one command.
  explicit GraceSuspension(Duration duration) : duration_(duration) {}

  bool is_active(TimePoint now) const { return now < end_time_; }

  /// Ignores a hedged copy of a request that arrives after its command has been answered.
  void record_request(const proto::GetStatusRequest& request, TimePoint now) {
    if (!is_answered(request)) end_time_ = now + duration_;
  }

  void record_settled_response(const proto::GetStatusRequest& request) {
    if (is_answered(request)) return;
    end_time_ = {};
    settled_wait_id_ = request.wait_id();
    answered_poll_count_ = request.poll_index() + 1;
  }

 private:
  bool is_answered(const proto::GetStatusRequest& request) const {
    return request.wait_id() == settled_wait_id_ && request.poll_index() < answered_poll_count_;
  }

  const Duration duration_;
  TimePoint end_time_;
  uint64_t settled_wait_id_ = 0;
  uint64_t answered_poll_count_ = 0;
};

}  // namespace fidelis
