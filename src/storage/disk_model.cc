#include "storage/disk_model.h"

#include <functional>
#include <ranges>
#include <vector>

#include "model/page_format.h"

namespace fidelis {
namespace {

constexpr size_t kMaxSampleCount = 31;
constexpr size_t kMinSampleCount = 5;
constexpr size_t kLatestSampleCount = 15;
constexpr size_t kSlowdownSampleCount = 7;
constexpr uint64_t kMinLargeSizeBytes = 64 << 10;
constexpr uint64_t kMaxCalibrationSizeBytes = 1 << 20;
/// Bounds the transfer time of a calibration read, by the present estimate.
constexpr double kMaxCalibrationSeconds = 0.05;
constexpr Duration kFitInterval = 20ms;
constexpr Duration kHistoryInterval = 1s;
constexpr Duration kSlowHistoryInterval = 20s;
/// A shorter history may be of reads from the disk's own cache.
constexpr size_t kMinTrustedHistoryCount = 10;
constexpr size_t kMaxHistoryCount = 600;
/// Added to both times of a slowdown, so that the jitter of microsecond transfers does not count.
constexpr double kJitterSeconds = 5e-4;
/// A slowdown beyond this factor, in either direction, is a change of the disk.
constexpr double kChangeFactor = 3;
constexpr Duration kMinIdleTime = 1s;

bool is_change(double slowdown) { return slowdown > kChangeFactor || slowdown < 1 / kChangeFactor; }

template <typename Element>
void append_element(std::deque<Element>& elements, const Element& element, size_t max_count) {
  elements.push_back(element);
  if (elements.size() > max_count) elements.pop_front();
}

/// Returns the lower median. `elements` is not empty.
double compute_median(const auto& elements, const auto& get_value) {
  std::vector<double> values;
  values.reserve(elements.size());
  for (const auto& element : elements) values.push_back(std::invoke(get_value, element));
  const auto median = values.begin() + ((std::ssize(values) - 1) / 2);
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace

double DiskModel::compute_slowdown(const Sample& sample, const DiskSpeed& speed) {
  return (sample.seconds + kJitterSeconds) /
         (speed.estimate_seconds(sample.size_bytes, sample.needs_seek) + kJitterSeconds);
}

double DiskModel::compute_latest_slowdown(const DiskSpeed& speed, size_t sample_count) const {
  return compute_median(latest_samples_ | std::views::reverse | std::views::take(sample_count),
                        [&](const Sample& sample) { return compute_slowdown(sample, speed); });
}

uint64_t DiskModel::get_min_large_size() const {
  // In a shorter transfer, the variation of the seek hides the rate.
  if (large_samples_.size() < kMinSampleCount) return kMinLargeSizeBytes;
  return std::clamp(recent_speed_.get_request_cost_bytes() / 2, kMinLargeSizeBytes,
                    kMaxCalibrationSizeBytes / 2);
}

Duration DiskModel::record_transfer(const DiskTransfer& transfer) {
  const Duration service_time = transfer.end_time - std::max(transfer.start_time, last_end_time_);
  last_end_time_ = std::max(transfer.end_time, last_end_time_);
  if (transfer.size_bytes == 0 || service_time <= 0s) return 0s;

  const bool lacks_samples =
      std::min(small_samples_.size(), large_samples_.size()) < kMinSampleCount;
  const Sample sample{transfer.size_bytes, convert_to_seconds(service_time), transfer.needs_seek};
  append_element(latest_samples_, sample, kLatestSampleCount);
  if (sample.size_bytes >= get_min_large_size()) {
    append_element(large_samples_, sample, kMaxSampleCount);
  } else if (sample.needs_seek) {
    append_element(small_samples_, sample, kMaxSampleCount);
  }
  if (!lacks_samples && last_end_time_ < next_fit_time_) return service_time;
  next_fit_time_ = last_end_time_ + kFitInterval;

  fit_recent_speed();
  update_long_term_speed(last_end_time_);
  slowdown_ = compute_latest_slowdown(long_term_speed_, kSlowdownSampleCount);
  return service_time;
}

void DiskModel::fit_recent_speed() {
  if (const double slowdown = compute_latest_slowdown(recent_speed_, kLatestSampleCount);
      latest_samples_.size() == kLatestSampleCount && is_change(slowdown)) {
    // A seek time from before the change and a rate from after it would give a wrong cost.
    small_samples_.clear();
    large_samples_.clear();
    recent_speed_ = {recent_speed_.seek_seconds * slowdown,
                     recent_speed_.bytes_per_second / slowdown};
    return;
  }
  const auto get_byte_seconds = [](const Sample& sample, double seek_seconds) {
    const auto size_bytes = static_cast<double>(sample.size_bytes);
    return std::max((sample.seconds - (sample.needs_seek ? seek_seconds : 0)) / size_bytes,
                    sample.seconds / (size_bytes + DiskSpeed::kMaxCostBytes));
  };
  if (large_samples_.empty()) {
    // Small samples cannot tell the seek from the transfer, so the ratio of the two stays.
    const double cost_bytes = recent_speed_.seek_seconds * recent_speed_.bytes_per_second;
    const double byte_seconds = compute_median(latest_samples_, [&](const Sample& sample) {
      return sample.seconds /
             (static_cast<double>(sample.size_bytes) + (sample.needs_seek ? cost_bytes : 0));
    });
    recent_speed_ = {cost_bytes * byte_seconds, 1 / byte_seconds};
    return;
  }
  constexpr int kIterationCount = 3;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    recent_speed_.bytes_per_second = 1 / compute_median(large_samples_, [&](const Sample& sample) {
                                       return get_byte_seconds(sample, recent_speed_.seek_seconds);
                                     });
    if (small_samples_.empty()) return;
    recent_speed_.seek_seconds = compute_median(small_samples_, [&](const Sample& sample) {
      return std::max(0.0,
                      sample.seconds - recent_speed_.estimate_seconds(sample.size_bytes, false));
    });
  }
}

void DiskModel::update_long_term_speed(TimePoint now) {
  if (now < next_history_time_) {
    speed_history_.back() = recent_speed_;
    if (speed_history_.size() == 1) long_term_speed_ = recent_speed_;
    return;
  }
  const bool is_slow =
      slowdown_ > kChangeFactor && speed_history_.size() >= kMinTrustedHistoryCount;
  next_history_time_ = now + (is_slow ? kSlowHistoryInterval : kHistoryInterval);
  append_element(speed_history_, recent_speed_, kMaxHistoryCount);
  long_term_speed_ = {compute_median(speed_history_, &DiskSpeed::seek_seconds),
                      1 / compute_median(speed_history_, [](const DiskSpeed& speed) {
                        return 1 / speed.bytes_per_second;
                      })};
}

uint64_t DiskModel::choose_calibration_size(TimePoint now) const {
  if (small_samples_.size() < kMinSampleCount) return kPageBytes;
  if (large_samples_.size() < kMinSampleCount) {
    // Until a large read has been timed, the time of a small one may be all seek.
    if (recent_speed_.estimate_seconds(kPageBytes, large_samples_.empty()) <
        2 * kMaxCalibrationSeconds) {
      return static_cast<uint64_t>(
          std::clamp<double>(recent_speed_.bytes_per_second * kMaxCalibrationSeconds,
                             kMinLargeSizeBytes, kMaxCalibrationSizeBytes));
    }
  }
  const bool is_slow = recent_speed_.estimate_seconds(kPageBytes) > 2 * kJitterSeconds ||
                       slowdown_ > kChangeFactor / 2;
  const bool has_changed =
      is_change(compute_slowdown(latest_samples_.back(), long_term_speed_) / slowdown_);
  return has_changed || (is_slow && now >= last_end_time_ + kMinIdleTime) ? kPageBytes : 0;
}

}  // namespace fidelis
