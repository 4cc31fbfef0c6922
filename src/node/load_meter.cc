#include "node/load_meter.h"

#include <cmath>

#include "storage/user_counters.h"

namespace fidelis {
namespace {

constexpr double kTimeConstantSeconds = 0.5;

}  // namespace

std::shared_ptr<void> LoadMeter::begin_request(const std::string& user_name) {
  MutexLock lock(mutex_);
  update_mean();
  const auto entry = request_counts_.try_emplace(user_name).first;
  ++entry->second;
  lock.unlock();
  UserCounters& counters = get_user_counters(user_name);
  ++counters.pending_request_count;
  return {nullptr, [meter = shared_from_this(), entry, &counters](void*) {
            --counters.pending_request_count;
            const MutexLock end_lock(meter->mutex_);
            meter->update_mean();
            if (--entry->second == 0) meter->request_counts_.erase(entry);
          }};
}

double LoadMeter::get_active_user_count() {
  const MutexLock lock(mutex_);
  update_mean();
  return mean_user_count_;
}

void LoadMeter::update_mean() {
  const TimePoint now = Clock::now();
  const double weight = -std::expm1(-convert_to_seconds(now - update_time_) / kTimeConstantSeconds);
  mean_user_count_ += weight * (static_cast<double>(request_counts_.size()) - mean_user_count_);
  update_time_ = now;
}

}  // namespace fidelis
