#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "base/fair_queue.h"
#include "base/mutex.h"
#include "rpc/rpc_server.h"

namespace fidelis {

/// Admits calls to one thread pool: by priority, and within a priority to each user in turn. A new
/// user's turn comes last, so one quorum check serves a whole rotation (journal/overload.md). Only
/// a few scan calls per CPU run at once, so that the I/O threads, which answer heartbeats and
/// votes, do not compete with hundreds of handlers. Thread-safe.
///
/// A call whose caller has cancelled or timed out is dropped. One that has waited for half of its
/// timeout is refused with kBusy, so its caller learns that the server is live. So is the newest
/// call of the user with the longest queue, when the calls of one priority exceed kMaxQueuedBytes.
class RequestQueue : public std::enable_shared_from_this<RequestQueue> {
 public:
  static constexpr size_t kMaxQueuedBytes = 256 << 20;
  /// Each call is charged at least kMaxQueuedBytes / kMaxQueuedCallCount.
  static constexpr size_t kMaxQueuedCallCount = 2048;

  explicit RequestQueue(ThreadPool& pool) : pool_(pool) {}

  /// `task` answers `call`, whose request takes `size_bytes`.
  void submit_call(MethodPriority priority, std::shared_ptr<ServerCall> call, size_t size_bytes,
                   std::function<void()> task);

 private:
  struct Entry {
    std::shared_ptr<ServerCall> call;
    size_t size_bytes;
    TimePoint refusal_time;
    std::function<void()> task;
    double cost = 1;
  };
  struct UserQueue {
    using Item = Entry;

    void push_item(Entry entry);
    Entry pop_item() { return remove_item(0); }
    Entry remove_item(size_t entry_index);

    std::deque<Entry> entries;
    size_t size_bytes = 0;
  };
  /// The calls of one priority.
  struct Level {
    Entry remove_entry(const std::string& user_name, size_t entry_index);

    FairQueue<std::string, UserQueue> users;
    size_t size_bytes = 0;
    unsigned running_count = 0;
  };

  void start_calls() FIDELIS_REQUIRES(mutex_);
  bool has_free_thread(MethodPriority priority) const FIDELIS_REQUIRES(mutex_);
  void remove_expired_calls(TimePoint now) FIDELIS_REQUIRES(mutex_);

  ThreadPool& pool_;
  Mutex mutex_;
  /// By MethodPriority.
  std::array<Level, 3> levels_ FIDELIS_GUARDED_BY(mutex_);
  unsigned running_count_ FIDELIS_GUARDED_BY(mutex_) = 0;
  unsigned max_scan_count_ FIDELIS_GUARDED_BY(mutex_) = 0;
  TimePoint next_sweep_time_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
