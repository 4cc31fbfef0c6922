#include "rpc/request_queue.h"

#include <algorithm>

#include "base/metrics.h"

namespace fidelis {
namespace {

/// More would take the CPU from the I/O threads, which send the keepalives (journal/overload.md).
constexpr unsigned kScanCallsPerCpu = 2;
/// One thread in this many is reserved for MethodPriority::kControl.
constexpr unsigned kThreadsPerControlThread = 16;
constexpr Duration kSweepInterval = 100ms;

void refuse_call(ServerCall& call) {
  static Metric& refusal_count =
      get_counter("fidelis_rpc_busy_total", "Calls that were refused because of a long queue.");
  refusal_count.add_value();
  call.send_error({ErrorCode::kBusy, "the server is overloaded"});
}

}  // namespace

RequestQueue::Entry RequestQueue::Level::remove_entry(UserMap::iterator user, size_t entry_index) {
  UserQueue& queue = user->second;
  const auto position = queue.entries.begin() + static_cast<ptrdiff_t>(entry_index);
  Entry entry = std::move(*position);
  queue.entries.erase(position);
  queue.size_bytes -= entry.size_bytes;
  size_bytes -= entry.size_bytes;
  if (queue.entries.empty()) users.erase(user);
  return entry;
}

void RequestQueue::submit_call(MethodPriority priority, std::shared_ptr<ServerCall> call,
                               size_t size_bytes, std::function<void()> task) {
  const TimePoint now = Clock::now();
  const TimePoint refusal_time = now + ((call->get_deadline() - now) / 2);
  size_bytes = std::max(size_bytes, kMaxQueuedBytes / kMaxQueuedCallCount);
  call->set_queued(true);

  const MutexLock lock(mutex_);
  Level& level = levels_[static_cast<size_t>(priority)];
  UserQueue& queue = level.users[call->get_peer().name];
  if (queue.entries.empty()) queue.turn_number = level.next_turn_number++;
  queue.entries.push_back({std::move(call), size_bytes, refusal_time, std::move(task)});
  queue.size_bytes += size_bytes;
  level.size_bytes += size_bytes;
  start_calls();
  while (level.size_bytes > kMaxQueuedBytes) {
    const auto user = std::ranges::max_element(
        level.users, {}, [](const auto& candidate) { return candidate.second.size_bytes; });
    refuse_call(*level.remove_entry(user, user->second.entries.size() - 1).call);
  }
}

void RequestQueue::start_calls() {
  if (const TimePoint now = Clock::now(); now >= next_sweep_time_) {
    next_sweep_time_ = now + kSweepInterval;
    // The affinity of a running process can change.
    max_scan_count_ = kScanCallsPerCpu * get_cpu_count();
    remove_expired_calls(now);
  }
  for (size_t level_index = 0; level_index < levels_.size(); ++level_index) {
    Level& level = levels_[level_index];
    while (!level.users.empty() && has_free_thread(static_cast<MethodPriority>(level_index))) {
      const auto user = std::ranges::min_element(
          level.users, {}, [](const auto& candidate) { return candidate.second.turn_number; });
      user->second.turn_number = level.next_turn_number++;
      Entry entry = level.remove_entry(user, 0);
      if (entry.call->is_cancelled()) continue;
      entry.call->set_queued(false);
      ++level.running_count;
      ++running_count_;
      pool_.submit_task([self = shared_from_this(), &level, task = std::move(entry.task)] {
        task();
        const MutexLock lock(self->mutex_);
        --level.running_count;
        --self->running_count_;
        self->start_calls();
      });
    }
  }
}

bool RequestQueue::has_free_thread(MethodPriority priority) const {
  const unsigned thread_count = pool_.get_max_thread_count();
  // Each priority leaves one more share of the threads to those above it.
  const unsigned reserved_count =
      static_cast<unsigned>(priority) * (thread_count / kThreadsPerControlThread);
  return running_count_ + reserved_count < thread_count &&
         (priority != MethodPriority::kScan || levels_.back().running_count < max_scan_count_);
}

void RequestQueue::remove_expired_calls(TimePoint now) {
  for (Level& level : levels_) {
    for (auto next_user = level.users.begin(); next_user != level.users.end();) {
      const auto user = next_user++;
      // Backwards, since the removal of a user's last entry invalidates `user`.
      for (size_t index = user->second.entries.size(); index-- > 0;) {
        const Entry& entry = user->second.entries[index];
        if (entry.call->is_cancelled()) {
          level.remove_entry(user, index);
        } else if (now >= entry.refusal_time) {
          refuse_call(*level.remove_entry(user, index).call);
        }
      }
    }
  }
}

}  // namespace fidelis
