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
  call_time_ = Clock::now();
  const Result<int64_t> revision = request_.get_result();
  if (revision) return revision;
  return make_error(ErrorCode::kUnavailable, "the catalog has no quorum: {}",
                    revision.get_error().message);
}

void RevisionReader::refresh_confirmation() {
  const TimePoint now = Clock::now();
  const TimePoint confirmation_time = confirmation_time_;
  if (now < call_time_.load() + kIdleTimeout && now > confirmation_time + kRefreshAge &&
      now < confirmation_time + kMaxConfirmationAge) {
    // After a failure the next caller sends a barrier.
    std::ignore = request_.get_result();
  }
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
