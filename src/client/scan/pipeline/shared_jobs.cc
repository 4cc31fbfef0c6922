#include "client/scan/pipeline/shared_jobs.h"

namespace fidelis {

void SharedJobs::run_unclaimed_jobs(const std::function<Status(size_t)>& run_job) {
  std::unique_lock lock(mutex_);
  while (claimed_count_ < job_count_ && status_) {
    const size_t job_index = claimed_count_++;
    ++running_count_;
    lock.unlock();
    Status status = run_job(job_index);
    lock.lock();
    if (status_) status_ = std::move(status);
    --running_count_;
  }
  if (running_count_ == 0) condition_.notify_all();
}

Status SharedJobs::wait_for_jobs() {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [this] { return running_count_ == 0; });
  return status_;
}

}  // namespace fidelis
