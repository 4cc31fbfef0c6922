#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/mutex.h"
#include "executor/tuning.h"

namespace fidelis {

class LinkShare;

/// Bounds the bytes that all the scans of a process have requested and not yet received.
///
/// Hundreds of nodes can send far faster than one client receives. The excess queues in the
/// network: a lookup waits behind it, and connections starve until healthy nodes look dead. The
/// limit therefore follows the link delay, which is a request's latency without its time on the
/// node, so a slow disk does not lower it (journal/client-link.md). Thread-safe.
class ClientLink {
 public:
  static ClientLink& get_process_link();

  /// Returns the link delay of the recent bytes beyond the round trip; zero once the link is idle.
  Duration get_queue_delay(TimePoint now) const;

 private:
  friend class LinkShare;

  bool has_room(uint64_t size_bytes) const FIDELIS_REQUIRES(mutex_);
  LinkShare* find_first_waiter() const FIDELIS_REQUIRES(mutex_);
  void wake_first_waiter() const FIDELIS_REQUIRES(mutex_);

  mutable Mutex mutex_;
  uint64_t limit_bytes_ FIDELIS_GUARDED_BY(mutex_) = tuning::kInitialLinkLimitBytes;
  uint64_t pending_bytes_ FIDELIS_GUARDED_BY(mutex_) = 0;
  std::vector<LinkShare*> waiters_ FIDELIS_GUARDED_BY(mutex_);
  Duration min_link_delay_ FIDELIS_GUARDED_BY(mutex_) = Duration::max();
  Duration queue_delay_ FIDELIS_GUARDED_BY(mutex_){};
  TimePoint response_time_ FIDELIS_GUARDED_BY(mutex_);
};

/// One scan's use of a ClientLink. The scan with the fewest remaining bytes goes first, so it ends
/// and frees its buffers while the others wait. Long scans share the rest equally, and each keeps
/// an eighth of the link. Use it on one thread.
class LinkShare {
 public:
  /// `wake_scan` runs on any thread, and must not use the link.
  LinkShare(ClientLink& link, std::function<void()> wake_scan)
      : link_(link), wake_scan_(std::move(wake_scan)) {}
  LinkShare(const LinkShare&) = delete;
  LinkShare& operator=(const LinkShare&) = delete;
  ~LinkShare() { update_state(0, 0); }

  /// Counts a request as pending, or refuses it; `wake_scan` then runs when the link has room.
  /// `longest_wait` is the age of the scan's oldest pending request.
  bool admit_request(uint64_t size_bytes, Duration longest_wait);

  /// Sets the bytes that live nodes have yet to send. Without `unsent_bytes`, it stops waiting.
  void update_state(uint64_t pending_bytes, uint64_t unsent_bytes);

  /// The request's latency is `link_delay` + `node_time`.
  void record_response(uint64_t size_bytes, Duration link_delay, Duration node_time, TimePoint now);

 private:
  friend class ClientLink;

  /// Requests that share a bottleneck finish together, so a short scan that sent all of them at
  /// once would decode nothing until the end (journal/single-scan.md). A scan therefore starts with
  /// little, and takes more as it gets longer or when its nodes prove slow.
  uint64_t get_scan_limit(Duration longest_wait) const FIDELIS_REQUIRES(link_.mutex_);
  /// The lowest is admitted first.
  uint64_t get_rank() const FIDELIS_REQUIRES(link_.mutex_);

  ClientLink& link_;
  const std::function<void()> wake_scan_;
  uint64_t pending_bytes_ FIDELIS_GUARDED_BY(link_.mutex_) = 0;
  uint64_t unsent_bytes_ FIDELIS_GUARDED_BY(link_.mutex_) = 0;
  uint64_t received_bytes_ FIDELIS_GUARDED_BY(link_.mutex_) = 0;
  uint64_t refused_bytes_ FIDELIS_GUARDED_BY(link_.mutex_) = 0;
};

}  // namespace fidelis
