#include "executor/disk_speeds.h"

#include <algorithm>
#include <vector>

#include "executor/tuning.h"
#include "model/page_format.h"

namespace fidelis {
namespace {

/// Returns the lower or upper median of the nodes that have measured their disks, or 0 unless they
/// are most.
float compute_median(std::span<const proto::NodeLoad* const> loads,
                     float (proto::NodeLoad::*get_value)() const, bool takes_upper = false) {
  std::vector<float> values;
  for (const proto::NodeLoad* load : loads) {
    if (load->disk_bytes_per_second() > 0) values.push_back((load->*get_value)());
  }
  if (2 * values.size() <= loads.size()) return 0;
  const auto median = values.begin() + ((std::ssize(values) - (takes_upper ? 0 : 1)) / 2);
  std::ranges::nth_element(values, median);
  return *median;
}

/// Includes a constant, so that differences of microseconds do not count.
double estimate_page_seconds(const proto::NodeLoad& load) {
  constexpr double kJitterSeconds = 5e-4;
  return kJitterSeconds + load.disk_seek_seconds() +
         (kPageBytes / std::max(1.0F, load.disk_bytes_per_second()));
}

double compute_seek_bytes(const proto::NodeLoad& load) {
  return std::max<double>(tuning::kRangeCostBytes,
                          load.disk_seek_seconds() * load.disk_bytes_per_second());
}

}  // namespace

DiskSpeeds::DiskSpeeds(std::span<const proto::NodeLoad* const> loads) {
  median_load_.set_disk_bytes_per_second(
      compute_median(loads, &proto::NodeLoad::disk_bytes_per_second, /*takes_upper=*/true));
  median_load_.set_disk_seek_seconds(compute_median(loads, &proto::NodeLoad::disk_seek_seconds));
  median_load_.set_disk_slowdown(compute_median(loads, &proto::NodeLoad::disk_slowdown));
  float user_count = 0;
  for (const proto::NodeLoad* load : loads) user_count += load->active_user_count();
  if (!loads.empty()) median_load_.set_active_user_count(user_count / loads.size());
}

bool DiskSpeeds::is_slow(const proto::NodeLoad& load) const {
  if (!(load.disk_bytes_per_second() > 0)) return false;
  const double slowdown = std::max(1.0F, load.disk_slowdown());
  const double mebibyte_seconds =
      slowdown * (load.disk_seek_seconds() + ((1 << 20) / load.disk_bytes_per_second()));
  if (mebibyte_seconds < convert_to_seconds(tuning::kMinSlowMebibyteTime)) return false;
  const double relative_slowdown = slowdown / std::max(1.0F, median_load_.disk_slowdown());
  if (relative_slowdown >= tuning::kSlowDiskFactor) return true;
  // A node that has only transferred single pages underestimates its rate, so a page must take
  // longer too.
  if (relative_slowdown * estimate_page_seconds(load) <
      tuning::kSlowDiskFactor * estimate_page_seconds(median_load_))
    return false;
  // A fault keeps the ratio of a seek to a transfer, unlike a rotating disk among SSDs.
  return compute_seek_bytes(load) < tuning::kSlowDiskFactor * compute_seek_bytes(median_load_) &&
         relative_slowdown * median_load_.disk_bytes_per_second() >=
             tuning::kSlowDiskFactor * load.disk_bytes_per_second();
}

}  // namespace fidelis
