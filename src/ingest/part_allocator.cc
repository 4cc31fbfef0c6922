#include "ingest/part_allocator.h"

#include <algorithm>

#include "rpc/retry_policy.h"

namespace fidelis {
namespace {

/// A poll of the write window is repeated after a multiple of its latency, so that hundreds of
/// waiting parts do not hold up the few that write.
constexpr int kPollDelayFactor = 20;
constexpr Duration kMaxPollDelay = 4s;

}  // namespace

Result<uint32_t> PartAllocator::propose_sample_group_count(uint32_t count) {
  if (!attempt_.is_part()) return count;
  proto::AllocateIndexesRequest request;
  request.set_sample_group_count(count);
  return FIDELIS_TRY(attempt_.call_as_writer<proto::AllocateIndexesResponse>(request))
      .sample_group_count();
}

Result<uint32_t> PartAllocator::allocate_site_group() {
  const auto count = static_cast<int>(site_group_indexes_.size());
  if (!attempt_.is_part()) return site_group_indexes_.emplace_back(count);
  proto::AllocateIndexesRequest request;
  request.set_site_group_count(count + 1);
  const auto response =
      FIDELIS_TRY(attempt_.call_as_writer<proto::AllocateIndexesResponse>(request));
  if (response.writer().site_group_indexes_size() <= count) {
    return make_error(ErrorCode::kCorruption, "the catalog has site_group_count={}, expected {}",
                      response.writer().site_group_indexes_size(), count + 1);
  }
  return site_group_indexes_.emplace_back(response.writer().site_group_indexes(count));
}

Result<uint32_t> PartAllocator::allocate_stripe() {
  const MutexLock lock(stripe_mutex_);
  const auto count = static_cast<int>(stripe_indexes_.size());
  if (!attempt_.is_part()) return stripe_indexes_.emplace_back(first_stripe_index_ + count);
  proto::AllocateIndexesRequest request;
  request.set_stripe_count(count + 1);
  request.set_write_window(write_window_);
  const MutexLock wait_lock(wait_mutex_);
  for (Backoff backoff(10ms, 500ms);;) {
    FIDELIS_TRY(attempt_.check_active());
    const TimePoint start_time = Clock::now();
    const auto response =
        FIDELIS_TRY(attempt_.call_as_writer<proto::AllocateIndexesResponse>(request));
    if (response.writer().stripe_indexes_size() > count) {
      return stripe_indexes_.emplace_back(response.writer().stripe_indexes(count));
    }
    const Duration load_delay =
        std::min(kPollDelayFactor * (Clock::now() - start_time), kMaxPollDelay);
    stripe_recorded_.wait_for(
        wait_mutex_, std::max(backoff.take_delay(), draw_duration(load_delay / 2, load_delay)));
  }
}

}  // namespace fidelis
