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

void RequestQueue::UserQueue::push_item(Entry entry) {
  size_bytes += entries.emplace_back(std::move(entry)).size_bytes;
}

RequestQueue::Entry RequestQueue::UserQueue::remove_item(size_t entry_index) {
  const auto position = entries.begin() + static_cast<ptrdiff_t>(entry_index);
  Entry entry = std::move(*position);
  entries.erase(position);
  size_bytes -= entry.size_bytes;
  return entry;
}

RequestQueue::Entry RequestQueue::Level::remove_entry(const std::string& user_name,
                                                      size_t entry_index) {
  Entry entry = users.remove_item(user_name, entry_index);
  size_bytes -= entry.size_bytes;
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
  const std::string user_name = call->get_peer().name;
  level.users.push_item({std::move(call), size_bytes, refusal_time, std::move(task)}, user_name);
  level.size_bytes += size_bytes;
  start_calls();
  while (level.size_bytes > kMaxQueuedBytes) {
    const auto user = std::ranges::max_element(
        level.users.get_flows(), {}, [](const auto& flow) { return flow.second.queue.size_bytes; });
    refuse_call(*level.remove_entry(user->first, user->second.queue.entries.size() - 1).call);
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
    while (!level.users.is_empty() && has_free_thread(static_cast<MethodPriority>(level_index))) {
      Entry entry = level.users.pop_item(0);
      level.size_bytes -= entry.size_bytes;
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
    for (const auto& [user_name, flow] : level.users.get_flows()) {
      for (size_t index = flow.queue.entries.size(); index-- > 0;) {
        const Entry& entry = flow.queue.entries[index];
        if (entry.call->is_cancelled()) {
          level.remove_entry(user_name, index);
        } else if (now >= entry.refusal_time) {
          refuse_call(*level.remove_entry(user_name, index).call);
        }
      }
    }
  }
}

}  // namespace fidelis
