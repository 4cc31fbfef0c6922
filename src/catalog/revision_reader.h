#pragma once

#include <atomic>

#include "base/shared_request.h"
#include "etcd/etcd_client.h"

namespace fidelis {

/// Reads etcd's revision linearizably, one request at a time. The callers that arrive during a
/// request share the next one. Thread-safe.
///
/// etcd 3.4 repeats an unanswered ReadIndex under the same ID after 500 ms, and a former leader
/// that wakes up can then confirm a new read with old acknowledgments (journal/catalog.md). So a
/// read counts only when the previous one shows that the leader has not stalled for that long;
/// otherwise a barrier through the Raft log follows it.
class RevisionReader {
 public:
  /// How often to call refresh_confirmation().
  static constexpr Duration kRefreshInterval = 100ms;

  explicit RevisionReader(EtcdClient& etcd) : etcd_(etcd) {}

  /// Returns a revision no older than any write that completed before the call.
  /// Errors: kUnavailable.
  Result<int64_t> read_revision();

  /// Fills the gaps between recent callers with reads, which spares them the barrier's fsync.
  void refresh_confirmation();

 private:
  Result<int64_t> send_request();

  EtcdClient& etcd_;
  SharedRequest<int64_t> request_{[this] { return send_request(); }};
  std::atomic<TimePoint> call_time_ = TimePoint::min();
  /// When the leader was last known to be current. Only the sender of a request writes it.
  std::atomic<TimePoint> confirmation_time_ = TimePoint::min();
};

}  // namespace fidelis
