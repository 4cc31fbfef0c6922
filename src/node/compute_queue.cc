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
/// The slowdown is a mean over about this many items.
constexpr int kSlowdownWindow = 64;
/// So that one pause of the process does not make the node refuse all work.
constexpr int kMaxSlowdown = 32;

}  // namespace

bool ComputeQueue::is_congested(const std::string& user_name, Duration cpu_time) const {
  const MutexLock lock(mutex_);
  const auto user = users_.find(user_name);
  const Duration own_time = cpu_time + (user == users_.end() ? 0s : user->second.queued_time);
  // With equal shares, no user runs for longer than this one before the work has ended.
  Duration wait{};
  for (const auto& [name, other] : users_) wait += std::min(other.queued_time, own_time);
  const double slowdown = convert_to_seconds(elapsed_time_) / convert_to_seconds(estimated_time_);
  return wait * slowdown / pool_.get_max_thread_count() >
         std::min(kMaxToleratedWait, kMinToleratedWait + (kPageTimeFactor * own_time));
}

void ComputeQueue::submit_work(const std::string& user_name, Duration cpu_time,
                               std::function<void()> work) {
  cpu_time += kOverheadTime;
  {
    const MutexLock lock(mutex_);
    User& user = users_[user_name];
    user.virtual_time = std::max(user.virtual_time, virtual_time_);
    user.queued_time += cpu_time;
    user.queue.emplace(Clock::now() + (kDeferralFactor * cpu_time),
                       Work{cpu_time, std::move(work)});
  }
  pool_.submit_task([this] { run_next_work(); });
}

void ComputeQueue::run_next_work() {
  [[maybe_unused]] thread_local const int priority_result =
      setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + nice_increment_);
  MutexLock lock(mutex_);
  User& user = std::ranges::min_element(users_, {}, [](const auto& entry) {
                 const User& candidate = entry.second;
                 if (candidate.queue.empty()) return Duration::max();
                 return candidate.virtual_time + candidate.queue.begin()->second.cpu_time;
               })->second;
  const Work work = std::move(user.queue.extract(user.queue.begin()).mapped());
  virtual_time_ = std::max(virtual_time_, user.virtual_time);
  user.virtual_time += work.cpu_time;
  user.queued_time -= work.cpu_time;
  std::erase_if(users_, [this](const auto& entry) FIDELIS_REQUIRES(mutex_) {
    return entry.second.queue.empty() && entry.second.virtual_time <= virtual_time_;
  });
  lock.unlock();
  const TimePoint start_time = Clock::now();
  work.function();
  const Duration elapsed_time =
      std::clamp(Clock::now() - start_time, work.cpu_time, kMaxSlowdown * work.cpu_time);
  const MutexLock update_lock(mutex_);
  estimated_time_ += work.cpu_time - (estimated_time_ / kSlowdownWindow);
  elapsed_time_ += elapsed_time - (elapsed_time_ / kSlowdownWindow);
}

}  // namespace fidelis
