#include "catalog/revision_reader.h"

namespace fidelis {
namespace {

/// A member that is cut off answers nothing for 7 s; the client is better off elsewhere.
constexpr Duration kReadTimeout = 1s;
constexpr Duration kFirstBarrierTimeout = 300ms;
constexpr Duration kLastBarrierTimeout = 2s;
/// Below etcd's 500 ms between copies of a ReadIndex.
constexpr Duration kMaxConfirmationAge = 450ms;
constexpr Duration kRefreshAge = 250ms;
constexpr Duration kIdleTimeout = 60s;

/// A leader drops proposals silently while it hands over, so the barrier is sent again early.
Result<int64_t> commit_barrier(EtcdClient& etcd) {
  for (Duration timeout = kFirstBarrierTimeout;; timeout *= 2) {
    Result<int64_t> revision = etcd.commit_barrier(timeout);
    if (!revision.has_code(ErrorCode::kTimeout) || timeout >= kLastBarrierTimeout) return revision;
  }
}

}  // namespace

Result<int64_t> RevisionReader::read_revision() {
  std::unique_lock lock(mutex_);
  call_time_ = Clock::now();
  const Result<int64_t> revision = share_request(lock);
  if (revision) return revision;
  return make_error(ErrorCode::kUnavailable, "the catalog has no quorum: {}",
                    revision.get_error().message);
}

void RevisionReader::refresh_confirmation() {
  std::unique_lock lock(mutex_);
  const TimePoint now = Clock::now();
  const TimePoint confirmation_time = confirmation_time_;
  if (now < call_time_ + kIdleTimeout && now > confirmation_time + kRefreshAge &&
      now < confirmation_time + kMaxConfirmationAge && started_count_ == completed_count_) {
    // After a failure the next caller sends a barrier.
    std::ignore = share_request(lock);
  }
}

Result<int64_t> RevisionReader::share_request(std::unique_lock<std::mutex>& lock) {
  // A request in progress may have been answered before this call began, so only its failure
  // applies to this caller.
  const uint64_t required_count = started_count_ + 1;
  while (completed_count_ < required_count) {
    if (started_count_ > completed_count_) {
      const uint64_t running_count = started_count_;
      condition_.wait(lock, [&] { return completed_count_ >= running_count; });
      if (!latest_result_) break;
      continue;
    }
    ++started_count_;
    lock.unlock();
    Result<int64_t> revision = send_request();
    lock.lock();
    latest_result_ = std::move(revision);
    ++completed_count_;
    condition_.notify_all();
  }
  return latest_result_;
}

Result<int64_t> RevisionReader::send_request() {
  const TimePoint start = Clock::now();
  // The read comes first in any case: an election ends it at once, but leaves a barrier waiting.
  const int64_t revision = FIDELIS_TRY(etcd_.read_range({.key = kAllKeys}, kReadTimeout)).revision;
  if (Clock::now() < confirmation_time_.load() + kMaxConfirmationAge) {
    confirmation_time_ = start;
    return revision;
  }
  const int64_t barrier_revision = FIDELIS_TRY(commit_barrier(etcd_));
  // Not its start, or one slow fsync would call for the next barrier.
  confirmation_time_ = Clock::now();
  return barrier_revision;
}

}  // namespace fidelis
