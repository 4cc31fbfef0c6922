#include "storage/disk_scheduler.h"

#include <future>
#include <latch>

#include "model/page_format.h"
#include "tests/unit/storage/test_support.h"

namespace fidelis {
namespace {

constexpr uint64_t kLargeBytes = 1 << 20;

/// Queues requests behind a blocked one, then records the order in which they run.
class DiskSchedulerTest : public testing::Test {
 protected:
  DiskSchedulerTest() {
    scheduler_->submit_request({}, 0,
                               [released = release_.get_future().share()] { released.wait(); });
  }

  void submit_requests(char label, size_t count, const DiskFlow& flow,
                       uint64_t size_bytes = kLargeBytes) {
    for (size_t index = 0; index < count; ++index) {
      scheduler_->submit_request(flow, size_bytes, [this, label] { order_ += label; });
    }
  }

  std::string run_requests() {
    release_.set_value();
    scheduler_.reset();
    return order_;
  }

  std::string order_;
  std::promise<void> release_;
  std::unique_ptr<DiskScheduler> scheduler_ =
      std::make_unique<DiskScheduler>(DiskSchedulerOptions{.queue_depth = 1});
};

TEST_F(DiskSchedulerTest, LookupDoesNotWaitBehindAnExport) {
  submit_requests('e', 100, {proto::TRAFFIC_CLASS_SCAN, "exporter", 1});
  submit_requests('l', 10, {proto::TRAFFIC_CLASS_SCAN, "researcher", 2}, 4096);
  EXPECT_EQ(run_requests().rfind('l'), 9);
}

TEST_F(DiskSchedulerTest, NewUserWithLittleWorkGoesFirst) {
  submit_requests('e', 10, {proto::TRAFFIC_CLASS_SCAN, "exporter", 1});
  scheduler_->submit_request({proto::TRAFFIC_CLASS_SCAN, "exporter", 1}, kLargeBytes,
                             [this, scheduler = scheduler_.get()] {
                               for (int index = 0; index < 20; ++index) {
                                 scheduler->submit_request({proto::TRAFFIC_CLASS_SCAN, "idle", 2},
                                                           kLargeBytes / 4,
                                                           [this] { order_ += 'i'; });
                               }
                             });
  submit_requests('e', 10, {proto::TRAFFIC_CLASS_SCAN, "exporter", 1});
  EXPECT_EQ(run_requests().substr(10, 20), std::string(20, 'i'));
}

TEST_F(DiskSchedulerTest, LookupDoesNotWaitBehindADegradedRead) {
  submit_requests(
      'd', 5,
      {.traffic_class = proto::TRAFFIC_CLASS_SCAN, .user_name = "bob", .amplification = 32});
  submit_requests('l', 10, {proto::TRAFFIC_CLASS_SCAN, "alice"}, 65536);
  EXPECT_EQ(run_requests().rfind('l'), 9);
}

TEST_F(DiskSchedulerTest, MaintenanceKeepsItsShareBesideDegradedReads) {
  submit_requests('m', 100, {proto::TRAFFIC_CLASS_MAINTENANCE});
  submit_requests('d', 200, {.traffic_class = proto::TRAFFIC_CLASS_SCAN, .amplification = 32});
  EXPECT_NEAR(std::ranges::count(run_requests().substr(0, 200), 'm'), 20, 1);
}

TEST_F(DiskSchedulerTest, AllDemandedBuildsTogetherGetTheShareOfOneUser) {
  for (const char* const machine : {"machine-1", "machine-2", "machine-3"})
    submit_requests('d', 50, {.user_name = machine, .is_demanded = true});
  submit_requests('a', 100, {proto::TRAFFIC_CLASS_SCAN, "alice"});
  submit_requests('b', 100, {proto::TRAFFIC_CLASS_SCAN, "bob"});
  EXPECT_NEAR(std::ranges::count(run_requests().substr(0, 150), 'd'), 50, 1);
}

TEST_F(DiskSchedulerTest, DegradedReadIsChargedAsTheReadThatItReplaces) {
  submit_requests('h', 100, {proto::TRAFFIC_CLASS_SCAN, "alice"});
  submit_requests(
      'd', 100,
      {.traffic_class = proto::TRAFFIC_CLASS_SCAN, .user_name = "bob", .amplification = 4});
  submit_requests('x', 100,
                  {.traffic_class = proto::TRAFFIC_CLASS_SCAN,
                   .user_name = "carol",
                   .amplification = UINT32_MAX});
  const std::string order = run_requests().substr(0, 2 * (1 + 4 + 32));
  EXPECT_EQ(std::ranges::count(order, 'h'), 2);
  EXPECT_EQ(std::ranges::count(order, 'd'), 8);
}

TEST_F(DiskSchedulerTest, ScansOfOneConnectionShareEqually) {
  submit_requests('a', 50, {proto::TRAFFIC_CLASS_SCAN, "alice", 1, 1});
  submit_requests('b', 50, {proto::TRAFFIC_CLASS_SCAN, "alice", 1, 2});
  EXPECT_EQ(std::ranges::count(run_requests().substr(0, 20), 'b'), 10);
}

TEST_F(DiskSchedulerTest, MoreConnectionsGiveAUserNoLargerShare) {
  for (uint64_t connection_id = 0; connection_id < 10; ++connection_id) {
    submit_requests('a', 10, {proto::TRAFFIC_CLASS_SCAN, "alice", connection_id});
  }
  submit_requests('b', 100, {proto::TRAFFIC_CLASS_SCAN, "bob", 99});
  EXPECT_EQ(std::ranges::count(run_requests().substr(0, 100), 'b'), 50);
}

TEST_F(DiskSchedulerTest, ConnectionsOfOneUserShareEqually) {
  submit_requests('a', 50, {proto::TRAFFIC_CLASS_SCAN, "alice", 1});
  submit_requests('b', 50, {proto::TRAFFIC_CLASS_SCAN, "alice", 2});
  EXPECT_EQ(std::ranges::count(run_requests().substr(0, 20), 'b'), 10);
}

TEST_F(DiskSchedulerTest, BackgroundGetsItsShareAndThenAllIdleTime) {
  submit_requests('i', 100, {proto::TRAFFIC_CLASS_INGEST});
  submit_requests('m', 100, {proto::TRAFFIC_CLASS_MAINTENANCE});
  submit_requests('s', 200, {proto::TRAFFIC_CLASS_SCAN});
  const std::string order = run_requests();
  EXPECT_NEAR(std::ranges::count(order.substr(0, 200), 'i'), 10, 1);
  EXPECT_NEAR(std::ranges::count(order.substr(0, 200), 'm'), 10, 1);
  EXPECT_EQ(order.size(), 400);
}

TEST_F(DiskSchedulerTest, IngestsOfManyHostsTogetherGetOneShare) {
  for (uint64_t host = 0; host < 20; ++host) {
    submit_requests('i', 5, {proto::TRAFFIC_CLASS_INGEST, "writer" + std::to_string(host), host});
  }
  submit_requests('s', 300, {proto::TRAFFIC_CLASS_SCAN});
  EXPECT_NEAR(std::ranges::count(run_requests().substr(0, 190), 'i'), 10, 1);
}

TEST_F(DiskSchedulerTest, FlowWithOneRequestAtATimeGetsOnlyItsShare) {
  std::function<void()> submit_next = [&, scheduler = scheduler_.get()] {
    order_ += 'm';
    if (order_.size() < 200) scheduler->submit_request({}, kLargeBytes, submit_next);
  };
  scheduler_->submit_request({}, kLargeBytes, submit_next);
  submit_requests('s', 200, {proto::TRAFFIC_CLASS_SCAN});
  EXPECT_NEAR(std::ranges::count(run_requests().substr(0, 190), 'm'), 19, 1);
}

TEST(DiskScheduler, SlowDiskGetsOneLargeRequestAtATime) {
  std::string order;
  std::promise<void> release;
  {
    DiskScheduler scheduler({});
    scheduler.record_transfer({kLargeBytes, {}, TimePoint() + 1s});
    const DiskFlow exporter{proto::TRAFFIC_CLASS_SCAN, "exporter"};
    scheduler.submit_request(exporter, kLargeBytes,
                             [released = release.get_future().share()] { released.wait(); });
    scheduler.submit_request({}, kLargeBytes, [&] { order += 'm'; });
    scheduler.submit_request(exporter, kLargeBytes, [&] { order += 'e'; });
    release.set_value();
  }
  EXPECT_EQ(order, "em");
}

TEST(DiskScheduler, ScanRequestsAreShortOnASlowDiskUnlessItSeeks) {
  const auto get_request_size = [](uint64_t request_cost_bytes, Duration transfer_time) {
    DiskScheduler scheduler(
        {.request_size_bytes = kLargeBytes, .request_cost_bytes = request_cost_bytes});
    scheduler.record_transfer({kLargeBytes, {}, TimePoint() + transfer_time});
    return scheduler.get_request_page_count(proto::TRAFFIC_CLASS_SCAN) * kPageBytes;
  };
  EXPECT_EQ(get_request_size(0, 1s), 64 << 10);
  EXPECT_EQ(get_request_size(200'000, 1s), 1 << 20);
  EXPECT_EQ(get_request_size(0, 1ms), 1 << 20);
}

TEST(DiskScheduler, FastDiskGetsLargeRequestsUpToTheQueueDepth) {
  constexpr uint64_t kQueueDepth = 8;
  std::latch all_started(static_cast<ptrdiff_t>(kQueueDepth));
  std::atomic<uint64_t> parallel_count = 0;
  {
    DiskScheduler scheduler({});
    scheduler.record_transfer({kLargeBytes, {}, TimePoint() + 300us});
    for (uint64_t index = 0; index < kQueueDepth; ++index) {
      scheduler.submit_request({proto::TRAFFIC_CLASS_SCAN}, kLargeBytes, [&] {
        all_started.count_down();
        parallel_count += wait_until([&] { return all_started.try_wait(); });
      });
    }
  }
  EXPECT_EQ(parallel_count, kQueueDepth);
}

TEST(DiskScheduler, SettingsFollowFromARotatingDisksTimes) {
  constexpr DiskSpeed kSpeed{8e-3, 200e6};
  DiskScheduler scheduler({});
  TimePoint time;
  for (int index = 0; index < 40; ++index) {
    const uint64_t size_bytes = index % 2 == 0 ? kPageBytes : kLargeBytes;
    const TimePoint start_time = time + 1s;
    time = start_time + convert_from_seconds(kSpeed.estimate_seconds(size_bytes));
    scheduler.record_transfer({size_bytes, start_time, time});
  }
  EXPECT_NEAR(scheduler.get_request_cost_bytes(), 1.6e6, 1e4);
  EXPECT_EQ(scheduler.get_request_page_count(proto::TRAFFIC_CLASS_SCAN), kMaxReadPageCount);
  EXPECT_NEAR(scheduler.measure_load().disk_seek_seconds(), 8e-3, 1e-4);
  EXPECT_NEAR(scheduler.measure_load().disk_slowdown(), 1, 0.01);
}

}  // namespace
}  // namespace fidelis
