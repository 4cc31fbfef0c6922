#include "storage/disk_model.h"

#include <random>

#include "storage/disk_calibrator.h"
#include "tests/unit/storage/store_fixture.h"

namespace fidelis {
namespace {

constexpr DiskSpeed kRotatingDisk{8e-3, 200e6};
constexpr DiskSpeed kFlashDisk{20e-6, 500e6};

DiskSpeed slow_down(const DiskSpeed& speed, double factor) {
  return {speed.seek_seconds * factor, speed.bytes_per_second / factor};
}

class DiskModelTest : public testing::Test {
 protected:
  /// Seeks vary by half their mean. One transfer in `stall_period_` also waits 50 ms for a CPU.
  void add_transfer(const DiskSpeed& speed, uint64_t size_bytes) {
    const double seek_factor = std::uniform_real_distribution(0.5, 1.5)(generator_);
    const TimePoint start_time = now_ - device_wait_;
    now_ += convert_from_seconds(speed.estimate_seconds(size_bytes, false) +
                                 (seek_factor * speed.seek_seconds));
    if (++transfer_count_ % stall_period_ == 0) now_ += 50ms;
    model_.record_transfer({size_bytes, start_time, now_});
  }

  void run_load(const DiskSpeed& speed, Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      add_transfer(speed, kPageBytes << (generator_() % 11));
    }
  }

  /// Returns the number of reads.
  int run_calibration(const DiskSpeed& speed) {
    int read_count = 0;
    for (; read_count < 100 && model_.choose_calibration_size(now_) != 0; ++read_count) {
      add_transfer(speed, model_.choose_calibration_size(now_));
    }
    return read_count;
  }

  static void expect_speed(const DiskSpeed& actual, const DiskSpeed& expected, double tolerance) {
    EXPECT_NEAR(actual.seek_seconds / expected.seek_seconds, 1, tolerance);
    EXPECT_NEAR(actual.bytes_per_second / expected.bytes_per_second, 1, tolerance);
  }

  DiskModel model_;
  TimePoint now_ = TimePoint() + 1h;
  Duration device_wait_{};
  uint64_t stall_period_ = UINT64_MAX;
  uint64_t transfer_count_ = 0;
  std::mt19937 generator_{1};
};

TEST_F(DiskModelTest, CalibrationAloneFindsARotatingDisk) {
  EXPECT_LE(run_calibration(kRotatingDisk), 20);
  EXPECT_TRUE(model_.get_long_term_speed().is_rotating());
  EXPECT_GT(model_.get_recent_speed().get_request_cost_bytes(), 400'000);
}

TEST_F(DiskModelTest, QueueAtTheDeviceChangesNeitherTheFitNorTheSlowdown) {
  run_calibration(kRotatingDisk);
  device_wait_ = 1s;
  run_load(kRotatingDisk, 30s);
  expect_speed(model_.get_long_term_speed(), kRotatingDisk, 0.15);
  EXPECT_NEAR(model_.get_slowdown(), 1, 0.4);
}

TEST_F(DiskModelTest, StallsDoNotMakeAFlashDiskRotate) {
  stall_period_ = 5;
  run_calibration(kFlashDisk);
  for (int second = 0; second < 30; ++second) {
    EXPECT_FALSE(model_.get_long_term_speed().is_rotating());
    run_load(kFlashDisk, 1s);
  }
  expect_speed(model_.get_long_term_speed(), kFlashDisk, 0.25);
}

TEST_F(DiskModelTest, SlowdownPersistsAndEndsWithoutClients) {
  run_load(kRotatingDisk, 30s);
  for (int index = 0; index < 4; ++index) add_transfer(slow_down(kRotatingDisk, 10), 1 << 20);
  EXPECT_GT(model_.get_slowdown(), 5);
  run_load(slow_down(kRotatingDisk, 10), 5min);
  EXPECT_NEAR(model_.get_slowdown(), 10, 4);
  expect_speed(model_.get_long_term_speed(), kRotatingDisk, 0.2);
  expect_speed(model_.get_recent_speed(), slow_down(kRotatingDisk, 10), 0.3);
  EXPECT_EQ(run_calibration(kRotatingDisk), 0);
  now_ += 1s;
  run_calibration(kRotatingDisk);
  EXPECT_LT(model_.get_slowdown(), 1.6);
}

TEST_F(DiskModelTest, PermanentChangeBecomesTheLongTermSpeed) {
  run_load(kRotatingDisk, 30s);
  run_load(slow_down(kRotatingDisk, 10), 20min);
  expect_speed(model_.get_long_term_speed(), slow_down(kRotatingDisk, 10), 0.15);
}

TEST_F(DiskModelTest, StartFromTheDiskCacheIsForgottenInSeconds) {
  run_calibration(kFlashDisk);
  run_load(kRotatingDisk, 10s);
  expect_speed(model_.get_long_term_speed(), kRotatingDisk, 0.25);
}

TEST_F(DiskModelTest, IdleFlashDiskIsNotRead) {
  run_calibration(kFlashDisk);
  EXPECT_EQ(model_.choose_calibration_size(now_ + 1h), 0);
}

TEST(DiskSpeed, MajorityOfTheMeasuredDisksDecides) {
  std::vector<proto::NodeEndpoint> endpoints(5);
  const auto set_speed = [&](size_t index, const DiskSpeed& speed) {
    proto::NodeLoad& load = *endpoints[index].mutable_load();
    load.set_disk_seek_seconds(static_cast<float>(speed.seek_seconds));
    load.set_disk_bytes_per_second(static_cast<float>(speed.bytes_per_second));
  };
  EXPECT_FALSE(has_rotating_majority(endpoints));
  set_speed(0, kRotatingDisk);
  set_speed(1, slow_down(kFlashDisk, 1000));
  EXPECT_FALSE(has_rotating_majority(endpoints));
  set_speed(2, kRotatingDisk);
  EXPECT_TRUE(has_rotating_majority(endpoints));
}

using DiskCalibratorTest = StoreFixture;

TEST_F(DiskCalibratorTest, MeasuresAnIdleDisk) {
  const std::filesystem::path path = add_chunk(0)->path;
  reopen_store({.disk = {.emulated_requests_per_second = 100}});
  const DiskCalibrator calibrator(*store_, path);
  EXPECT_TRUE(wait_until([&] {
    const proto::NodeLoad load = store_->get_disk().get_scheduler().measure_load();
    return DiskSpeed::parse_load(load).estimate_seconds(kPageBytes) > 0.009;
  }));
}

}  // namespace
}  // namespace fidelis
