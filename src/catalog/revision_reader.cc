#include "catalog/revision_reader.h"

namespace fidelis {
namespace {

/// Longer than an election. A member that is cut off answers nothing for 7 s.
constexpr Duration kReadTimeout = 2s;

}  // namespace

Result<int64_t> RevisionReader::read_revision() {
  std::unique_lock lock(mutex_);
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
    const Result<RangeResponse> response = etcd_.read_range({.key = kAllKeys}, kReadTimeout);
    lock.lock();
    latest_result_ = response ? Result<int64_t>(response->revision)
                              : make_error(ErrorCode::kUnavailable, "the catalog has no quorum: {}",
                                           response.get_error().message);
    ++completed_count_;
    condition_.notify_all();
  }
  return latest_result_;
}

}  // namespace fidelis
