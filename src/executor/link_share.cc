#include "executor/link_share.h"

#include <pthread.h>

#include <algorithm>
#include <memory>

namespace fidelis {

ClientLink& ClientLink::get_process_link() {
  // Never destroyed, because a scan may still run when the process exits.
  static ClientLink* link = new ClientLink();
  // A forked child has none of the threads whose requests and lock the parent's link records.
  [[maybe_unused]] static const int kStatus =
      pthread_atfork(nullptr, nullptr, [] { std::construct_at(link); });
  return *link;
}

Duration ClientLink::get_queue_delay(TimePoint now) const {
  const MutexLock lock(mutex_);
  return now - response_time_ <= queue_delay_ ? queue_delay_ : Duration::zero();
}

bool ClientLink::has_room(uint64_t size_bytes) const {
  return pending_bytes_ < std::max(limit_bytes_, tuning::kMinRequestCount * size_bytes);
}

LinkShare* ClientLink::find_first_waiter() const {
  return waiters_.empty() ? nullptr : std::ranges::min(waiters_, {}, &LinkShare::get_rank);
}

void ClientLink::wake_first_waiter() const {
  const LinkShare* const first = find_first_waiter();
  if (first == nullptr) return;
  first->link_.mutex_.assume_held();
  if (has_room(first->refused_bytes_)) first->wake_scan_();
}

uint64_t LinkShare::get_scan_limit(Duration longest_wait) const {
  return std::max(
      {std::min(tuning::kInitialScanLimitBytes + received_bytes_, tuning::kRampedScanLimitBytes),
       received_bytes_ / tuning::kReceivedBytesDivisor,
       static_cast<uint64_t>(convert_to_seconds(longest_wait) * tuning::kMinScanBytesPerSecond)});
}

uint64_t LinkShare::get_rank() const {
  const uint64_t remaining_bytes = pending_bytes_ + unsent_bytes_;
  if (received_bytes_ + remaining_bytes <= tuning::kLongScanBytes) return remaining_bytes;
  if (pending_bytes_ < link_.limit_bytes_ / tuning::kLongScanShareDivisor) return 0;
  return tuning::kLongScanBytes + pending_bytes_;
}

bool LinkShare::admit_request(uint64_t size_bytes, Duration longest_wait) {
  const MutexLock lock(link_.mutex_);
  const bool was_waiting = std::erase(link_.waiters_, this) > 0;
  if (pending_bytes_ < get_scan_limit(longest_wait)) {
    bool is_first = true;
    if (const LinkShare* const first = link_.find_first_waiter()) {
      first->link_.mutex_.assume_held();
      is_first = get_rank() <= first->get_rank() + tuning::kRankToleranceBytes;
    }
    if (pending_bytes_ < tuning::kReservedScanBytes || (is_first && link_.has_room(size_bytes))) {
      pending_bytes_ += size_bytes;
      unsent_bytes_ -= std::min(unsent_bytes_, size_bytes);
      link_.pending_bytes_ += size_bytes;
      if (was_waiting) link_.wake_first_waiter();
      return true;
    }
    refused_bytes_ = size_bytes;
    link_.waiters_.push_back(this);
  }
  link_.wake_first_waiter();
  return false;
}

void LinkShare::update_state(uint64_t pending_bytes, uint64_t unsent_bytes) {
  const MutexLock lock(link_.mutex_);
  unsent_bytes_ = unsent_bytes;
  const bool stops_waiting = unsent_bytes == 0 && std::erase(link_.waiters_, this) > 0;
  if (pending_bytes == pending_bytes_ && !stops_waiting) return;
  link_.pending_bytes_ = link_.pending_bytes_ - pending_bytes_ + pending_bytes;
  pending_bytes_ = pending_bytes;
  link_.wake_first_waiter();
}

void LinkShare::record_response(uint64_t size_bytes, Duration link_delay, Duration node_time,
                                TimePoint now) {
  const MutexLock lock(link_.mutex_);
  received_bytes_ += size_bytes;
  link_.min_link_delay_ = std::min(link_.min_link_delay_, link_delay);
  const Duration queue_delay = link_delay - link_.min_link_delay_;
  link_.queue_delay_ += std::chrono::duration_cast<Duration>(
      (queue_delay - link_.queue_delay_) *
      std::clamp(size_bytes / tuning::kDelayWindowBytes, 1.0 / 256, 1.0));
  link_.response_time_ = now;
  uint64_t& limit_bytes = link_.limit_bytes_;
  if (queue_delay > std::max(tuning::kTargetQueueDelay, node_time / tuning::kNodeTimeDivisor)) {
    limit_bytes -= std::min(size_bytes / 2, limit_bytes - tuning::kMinLinkLimitBytes);
  } else if (2 * link_.pending_bytes_ >= limit_bytes) {
    limit_bytes = std::min(limit_bytes + (size_bytes / 2), tuning::kMaxLinkLimitBytes);
  }
}

}  // namespace fidelis
