#pragma once

#include <cstdint>
#include <vector>

#include "base/mutex.h"
#include "ingest/ingest_attempt.h"
#include "proto/ingest_part.pb.h"

namespace fidelis {

/// Issues the indexes that stored chunks contain, on which all parts of a batch must agree. An
/// ingest without parts takes them from local counters. Only allocate_stripe() and
/// notify_stripe_recorded() are thread-safe, but different methods may run concurrently.
class PartAllocator {
 public:
  PartAllocator(IngestAttempt& attempt, unsigned write_window, uint32_t first_stripe_index = 0)
      : attempt_(attempt), write_window_(write_window), first_stripe_index_(first_stripe_index) {}

  /// Returns the count that the batch's first part has proposed.
  Result<uint32_t> propose_sample_group_count(uint32_t count);

  Result<uint32_t> allocate_site_group();
  /// In allocation order.
  const std::vector<uint32_t>& get_site_group_indexes() const { return site_group_indexes_; }

  /// Blocks while the stripes of all parts fill the write window.
  Result<uint32_t> allocate_stripe();
  /// Makes a blocked allocate_stripe() ask again at once.
  void notify_stripe_recorded() { stripe_recorded_.notify_all(); }
  std::vector<uint32_t> get_stripe_indexes() const {
    const MutexLock lock(stripe_mutex_);
    return stripe_indexes_;
  }

 private:
  IngestAttempt& attempt_;
  const unsigned write_window_;
  /// Of the local counter.
  const uint32_t first_stripe_index_;
  std::vector<uint32_t> site_group_indexes_;
  mutable Mutex stripe_mutex_;
  std::vector<uint32_t> stripe_indexes_ FIDELIS_GUARDED_BY(stripe_mutex_);
  Mutex wait_mutex_;
  ConditionVariable stripe_recorded_;
};

}  // namespace fidelis
