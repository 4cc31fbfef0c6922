#include "node/compute_queue.h"

#include <algorithm>
#include <utility>

namespace fidelis {
namespace {

/// What any work costs, so that the number of queued items is bounded too.
constexpr Duration kOverheadTime = 20us;
/// Work is overtaken only for this many times its own CPU time, so none starves.
constexpr int kDeferralFactor = 32;
/// The slowdown is a mean over about this many items.
constexpr int kSlowdownWindow = 64;
/// So that one pause of the process does not make the node refuse all work.
constexpr int kMaxSlowdown = 32;

}  // namespace

bool ComputeQueue::submit_work(const std::string& user_name, Duration cpu_time,
                               std::function<void()> work) {
  const Duration max_wait = cpu_time < kShortCpuTime ? kMaxShortWorkWait : kMaxWait;
  cpu_time += kOverheadTime;
  {
    const std::lock_guard lock(mutex_);
    User& user = users_[user_name];
    // With equal shares, no user runs for longer than this one before `work` has ended.
    Duration wait{};
    for (const auto& [name, other] : users_) {
      wait += std::min(other.queued_time, user.queued_time + cpu_time);
    }
    const double slowdown = convert_to_seconds(elapsed_time_) / convert_to_seconds(estimated_time_);
    if (wait * slowdown > max_wait * pool_.get_max_thread_count()) return false;
    user.virtual_time = std::max(user.virtual_time, virtual_time_);
    user.queued_time += cpu_time;
    user.queue.emplace(Clock::now() + (kDeferralFactor * cpu_time),
                       Work{cpu_time, std::move(work)});
  }
  pool_.submit_task([this] { run_next_work(); });
  return true;
}

void ComputeQueue::run_next_work() {
  std::unique_lock lock(mutex_);
  User& user = std::ranges::min_element(users_, {}, [](const auto& entry) {
                 const User& candidate = entry.second;
                 if (candidate.queue.empty()) return Duration::max();
                 return candidate.virtual_time + candidate.queue.begin()->second.cpu_time;
               })->second;
  const Work work = std::move(user.queue.extract(user.queue.begin()).mapped());
  virtual_time_ = std::max(virtual_time_, user.virtual_time);
  user.virtual_time += work.cpu_time;
  user.queued_time -= work.cpu_time;
  std::erase_if(users_, [this](const auto& entry) {
    return entry.second.queue.empty() && entry.second.virtual_time <= virtual_time_;
  });
  lock.unlock();
  const TimePoint start_time = Clock::now();
  work.function();
  const Duration elapsed_time =
      std::clamp(Clock::now() - start_time, work.cpu_time, kMaxSlowdown * work.cpu_time);
  const std::lock_guard update_lock(mutex_);
  estimated_time_ += work.cpu_time - (estimated_time_ / kSlowdownWindow);
  elapsed_time_ += elapsed_time - (elapsed_time_ / kSlowdownWindow);
}

}  // namespace fidelis
