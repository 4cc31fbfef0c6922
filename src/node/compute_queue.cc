#include "node/compute_queue.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

namespace fidelis {
namespace {

/// A user may wait for this long, plus the factor times their own queued work, which would take
/// that much longer as pages on their one link (journal/tile-tasks.md).
constexpr Duration kMinToleratedWait = 100ms;
constexpr int kPageTimeFactor = 16;
/// For a backlog of which the user's other nodes probably have as much.
constexpr Duration kMaxToleratedWait = 1s;
/// What any work costs.
constexpr Duration kOverheadTime = 20us;
/// Work is overtaken only for this many times its own CPU time, so none starves.
constexpr int kDeferralFactor = 32;
/// Up to this much CPU time of one user runs in a row.
constexpr double kMaxBurstSeconds = 0.05;
/// The slowdown is a mean over about this many items.
constexpr int kSlowdownWindow = 64;
/// So that one pause of the process does not make the node refuse all work.
constexpr int kMaxSlowdown = 32;

}  // namespace

void ComputeQueue::UserQueue::push_item(Work work) {
  const TimePoint deadline = Clock::now() + convert_from_seconds(kDeferralFactor * work.cost);
  work_.emplace(deadline, std::move(work));
}

bool ComputeQueue::is_congested(const std::string& user_name, Duration cpu_time) const {
  const MutexLock lock(mutex_);
  const auto& users = users_.get_flows();
  const auto user = users.find(user_name);
  const Duration own_time =
      cpu_time + convert_from_seconds(user == users.end() ? 0 : user->second.queued_cost);
  // With equal shares, no user runs for longer than this one before the work has ended.
  Duration wait{};
  for (const auto& [name, other] : users) {
    wait += std::min(convert_from_seconds(other.queued_cost), own_time);
  }
  const double slowdown = convert_to_seconds(elapsed_time_) / convert_to_seconds(estimated_time_);
  return wait * slowdown / pool_.get_max_thread_count() >
         std::min(kMaxToleratedWait, kMinToleratedWait + (kPageTimeFactor * own_time));
}

void ComputeQueue::submit_work(const std::string& user_name, Duration cpu_time,
                               std::function<void()> work) {
  {
    const MutexLock lock(mutex_);
    users_.push_item({convert_to_seconds(cpu_time + kOverheadTime), std::move(work)}, user_name);
  }
  pool_.submit_task([this] { run_next_work(); });
}

void ComputeQueue::run_next_work() {
  [[maybe_unused]] thread_local const int priority_result =
      setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + nice_increment_);
  MutexLock lock(mutex_);
  const Work work = users_.pop_item(kMaxBurstSeconds);
  lock.unlock();
  const Duration cpu_time = convert_from_seconds(work.cost);
  const TimePoint start_time = Clock::now();
  work.function();
  const Duration elapsed_time =
      std::clamp(Clock::now() - start_time, cpu_time, kMaxSlowdown * cpu_time);
  const MutexLock update_lock(mutex_);
  estimated_time_ += cpu_time - (estimated_time_ / kSlowdownWindow);
  elapsed_time_ += elapsed_time - (elapsed_time_ / kSlowdownWindow);
}

}  // namespace fidelis
