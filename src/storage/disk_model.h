#pragma once

#include <deque>

#include "base/time.h"
#include "model/disk_speed.h"

namespace fidelis {

struct DiskTransfer {
  uint64_t size_bytes = 0;
  TimePoint start_time;
  TimePoint end_time;
  /// False if it continues the previous transfer.
  bool needs_seek = true;
};

/// Fits a DiskSpeed to the times of a disk's transfers, which may overlap. It uses medians, because
/// a thread that waits for a CPU reports a far longer time (journal/disk-model.md). No I/O. Not
/// thread-safe.
class DiskModel {
 public:
  /// Call it in about the order of the end times. Returns the service time: since the later of the
  /// transfer's start and the previous one's end.
  Duration record_transfer(const DiskTransfer& transfer);

  /// Of the last few dozen transfers.
  const DiskSpeed& get_recent_speed() const { return recent_speed_; }
  /// The median of the recent speed over the last 600 seconds that had a transfer. A second with
  /// a slowdown above 3 counts a twentieth.
  const DiskSpeed& get_long_term_speed() const { return long_term_speed_; }
  /// Returns the latest service times divided by those of the long-term speed, or 0 without any.
  double get_slowdown() const { return slowdown_; }

  /// Returns the size of a read at a random position that the fit lacks, or 0. That includes a read
  /// of a slow disk that has been idle, since no client would find out that it has recovered.
  uint64_t choose_calibration_size(TimePoint now) const;

 private:
  struct Sample {
    uint64_t size_bytes;
    double seconds;
    bool needs_seek;
  };

  static double compute_slowdown(const Sample& sample, const DiskSpeed& speed);
  double compute_latest_slowdown(const DiskSpeed& speed, size_t sample_count) const;
  uint64_t get_min_large_size() const;
  void fit_recent_speed();
  void update_long_term_speed(TimePoint now);

  /// Oldest first. Small samples determine the seek time, and large ones the rate.
  std::deque<Sample> small_samples_;
  std::deque<Sample> large_samples_;
  std::deque<Sample> latest_samples_;
  std::deque<DiskSpeed> speed_history_;
  DiskSpeed recent_speed_;
  DiskSpeed long_term_speed_;
  double slowdown_ = 0;
  TimePoint last_end_time_;
  TimePoint next_fit_time_;
  TimePoint next_history_time_;
};

}  // namespace fidelis
