#pragma once

#include <atomic>
#include <functional>

#include "base/mutex.h"
#include "base/result.h"

namespace fidelis {

/// A fixed set of jobs that every thread in need of their result helps to run. A thread waits only
/// for jobs that are running, so sharing a bounded pool cannot deadlock. Thread-safe.
class SharedJobs {
 public:
  /// Call it before the object is shared.
  void set_job_count(size_t job_count) { job_count_ = job_count; }

  /// Calls `run_job` for jobs that no thread has claimed, until none is left or one has failed.
  void run_unclaimed_jobs(const std::function<Status(size_t job_index)>& run_job);

  /// Call it after run_unclaimed_jobs(). Returns the first error.
  Status wait_for_jobs();

  /// Both of the above.
  Status finish_jobs(const std::function<Status(size_t job_index)>& run_job);

 private:
  size_t job_count_ = 0;
  std::atomic<size_t> next_index_ = 0;
  /// Includes the jobs that were skipped after a failure.
  std::atomic<size_t> finished_count_ = 0;
  /// The thread that sets it writes `status_`, before its job counts as finished.
  std::atomic<bool> has_failed_ = false;
  Status status_;
  /// Orders a waiter's check before or after the notification.
  Mutex mutex_;
  ConditionVariable condition_;
};

}  // namespace fidelis
