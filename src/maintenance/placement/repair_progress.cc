#include "maintenance/placement/repair_progress.h"

#include <algorithm>

namespace fidelis {
namespace {

constexpr Duration kRateWindow = 60s;
constexpr Duration kHistoryInterval = 1s;

}  // namespace

void RepairProgress::record_sample(TimePoint now, uint64_t remaining_bytes,
                                   bool has_running_transfer) {
  if (remaining_bytes == 0) {
    *this = {};
    return;
  }
  if (had_running_transfer_) {
    running_time_ += now - sample_time_;
    restored_bytes_ += remaining_bytes_ - std::min(remaining_bytes_, remaining_bytes);
  }
  remaining_bytes_ = remaining_bytes;
  sample_time_ = now;
  had_running_transfer_ = has_running_transfer;
  if (running_time_ >= history_.back().first + kHistoryInterval)
    history_.emplace_back(running_time_, restored_bytes_);
  while (history_.size() > 1 && history_[1].first + kRateWindow <= running_time_)
    history_.pop_front();
}

double RepairProgress::get_bytes_per_second() const {
  const auto& [start_time, start_bytes] = history_.front();
  if (running_time_ == start_time) return 0;
  return (restored_bytes_ - start_bytes) / convert_to_seconds(running_time_ - start_time);
}

}  // namespace fidelis
