#include "base/shared_jobs.h"

#include "base/allocation_failure.h"
#include "base/time.h"

namespace fidelis {
namespace {

/// Covers the short jobs. A thread that sleeps instead often wakes on the core of the thread
/// that woke it, and waits there for a time slice (journal/single-scan.md).
constexpr Duration kMaxSpinDuration = 50us;

/// Leaves the core to its other hardware thread for a moment.
void pause_processor() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#endif
}

}  // namespace

void SharedJobs::run_unclaimed_jobs(const std::function<Status(size_t)>& run_job) {
  for (size_t job_index = next_index_++; job_index < job_count_; job_index = next_index_++) {
    Status status =
        has_failed_ ? Status() : catch_allocation_failure([&] { return run_job(job_index); });
    if (!status && !has_failed_.exchange(true)) status_ = std::move(status);
    if (++finished_count_ < job_count_) continue;
    const MutexLock lock(mutex_);
    condition_.notify_all();
  }
}

Status SharedJobs::wait_for_jobs() {
  const auto is_finished = [this] { return finished_count_ == job_count_; };
  const TimePoint deadline = Clock::now() + kMaxSpinDuration;
  while (!is_finished() && Clock::now() < deadline) pause_processor();
  if (!is_finished()) {
    const MutexLock lock(mutex_);
    condition_.wait(mutex_, is_finished);
  }
  return status_;
}

Status SharedJobs::finish_jobs(const std::function<Status(size_t)>& run_job) {
  run_unclaimed_jobs(run_job);
  return wait_for_jobs();
}

}  // namespace fidelis
