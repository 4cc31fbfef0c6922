#include "executor/link_share.h"

#include <pthread.h>

#include <algorithm>
#include <memory>

namespace fidelis {
namespace {

/// However large the requests are, this many overlap their disks with the link.
constexpr uint64_t kMinRequestCount = 4;
/// A scan yields only to one that ranks lower by more, so that two do not alternate per request.
constexpr uint64_t kRankToleranceBytes = 1 << 20;
/// The queue delay is a mean over about this many bytes.
constexpr double kDelayWindowBytes = 4 << 20;

}  // namespace

ClientLink& ClientLink::get_process_link() {
  // Never destroyed, because a scan may still run when the process exits.
  static ClientLink* link = new ClientLink();
  // A forked child has none of the threads whose requests and lock the parent's link records.
  [[maybe_unused]] static const int kStatus =
      pthread_atfork(nullptr, nullptr, [] { std::construct_at(link); });
  return *link;
}

Duration ClientLink::get_queue_delay(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return now - response_time_ <= queue_delay_ ? queue_delay_ : Duration::zero();
}

bool ClientLink::has_room(uint64_t size_bytes) const {
  return pending_bytes_ < std::max(limit_bytes_, kMinRequestCount * size_bytes);
}

LinkShare* ClientLink::find_first_waiter() const {
  return waiters_.empty() ? nullptr : std::ranges::min(waiters_, {}, &LinkShare::get_rank);
}

void ClientLink::wake_first_waiter() const {
  const LinkShare* const first = find_first_waiter();
  if (first != nullptr && has_room(first->refused_bytes_)) first->wake_scan_();
}

uint64_t LinkShare::get_scan_limit(Duration longest_wait) const {
  // The limit never holds a scan under this rate.
  constexpr double kMinBytesPerSecond = 1e9;
  constexpr uint64_t kReceivedBytesDivisor = 4;
  return std::max({std::min(kInitialLimitBytes + received_bytes_, kShortScanBytes),
                   received_bytes_ / kReceivedBytesDivisor,
                   static_cast<uint64_t>(convert_to_seconds(longest_wait) * kMinBytesPerSecond)});
}

uint64_t LinkShare::get_rank() const {
  constexpr uint64_t kShortScanWeight = 4;
  return pending_bytes_ * (received_bytes_ < kShortScanBytes ? 1 : kShortScanWeight);
}

bool LinkShare::admit_request(uint64_t size_bytes, Duration longest_wait) {
  const std::lock_guard lock(link_.mutex_);
  const bool was_waiting = std::erase(link_.waiters_, this) > 0;
  if (pending_bytes_ < get_scan_limit(longest_wait)) {
    const LinkShare* const first = link_.find_first_waiter();
    const bool is_first = first == nullptr || get_rank() <= first->get_rank() + kRankToleranceBytes;
    if (pending_bytes_ < kReservedBytes || (is_first && link_.has_room(size_bytes))) {
      pending_bytes_ += size_bytes;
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

void LinkShare::update_state(uint64_t pending_bytes, bool has_requests) {
  const std::lock_guard lock(link_.mutex_);
  const bool stops_waiting = !has_requests && std::erase(link_.waiters_, this) > 0;
  if (pending_bytes == pending_bytes_ && !stops_waiting) return;
  link_.pending_bytes_ = link_.pending_bytes_ - pending_bytes_ + pending_bytes;
  pending_bytes_ = pending_bytes;
  link_.wake_first_waiter();
}

void LinkShare::record_response(uint64_t size_bytes, Duration link_delay, TimePoint now) {
  const std::lock_guard lock(link_.mutex_);
  received_bytes_ += size_bytes;
  link_.min_link_delay_ = std::min(link_.min_link_delay_, link_delay);
  const Duration queue_delay = link_delay - link_.min_link_delay_;
  link_.queue_delay_ += std::chrono::duration_cast<Duration>(
      (queue_delay - link_.queue_delay_) *
      std::clamp(size_bytes / kDelayWindowBytes, 1.0 / 256, 1.0));
  link_.response_time_ = now;
  uint64_t& limit_bytes = link_.limit_bytes_;
  if (queue_delay > ClientLink::kTargetQueueDelay) {
    limit_bytes -= std::min(size_bytes / 2, limit_bytes - ClientLink::kMinLimitBytes);
  } else if (2 * link_.pending_bytes_ >= limit_bytes) {
    limit_bytes = std::min(limit_bytes + (size_bytes / 2), ClientLink::kMaxLimitBytes);
  }
}

}  // namespace fidelis
