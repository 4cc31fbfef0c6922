#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/mutex.h"
#include "base/time.h"
#include "rpc/frame.h"

namespace fidelis {

/// Bounds the unsent responses of all of a server's users together. Each user also has a small
/// share beyond the capacity, so that others cannot keep it out. Thread-safe. Create it with
/// make_shared.
class ResponseBudget : public std::enable_shared_from_this<ResponseBudget> {
 public:
  explicit ResponseBudget(std::function<void()> reclaim_memory)
      : reclaim_memory_(std::move(reclaim_memory)) {}

  /// Makes `frame` hold its size until its last byte is released. Errors: kBusy.
  Status reserve_frame(const std::string& user_name, EncodedFrame& frame);
  /// Calls `reclaim_memory`, at most once a second. Call it on an I/O thread after a refusal.
  void request_memory();

 private:
  class Reservation;

  const std::function<void()> reclaim_memory_;
  Mutex mutex_;
  std::map<std::string, uint64_t> user_bytes_ FIDELIS_GUARDED_BY(mutex_);
  uint64_t used_bytes_ FIDELIS_GUARDED_BY(mutex_) = 0;
  TimePoint next_reclaim_time_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
