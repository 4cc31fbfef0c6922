#include "executor/link_share.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>

namespace fidelis {
namespace {

constexpr uint64_t kRequestBytes = 500'000;

/// Scans whose requests wait for a disk each, and then for one first-in, first-out link.
class LinkSimulation {
 public:
  LinkSimulation(double bytes_per_second, Duration disk_time)
      : transfer_time_(
            std::chrono::duration_cast<Duration>(1s * (kRequestBytes / bytes_per_second))),
        disk_time_(disk_time) {}

  /// The result is the scan's duration in seconds, once run_until() has passed its end.
  const double& start_scan(uint64_t size_bytes) {
    SimulatedScan& scan = scans_.emplace_back(*this, size_bytes / kRequestBytes);
    send_requests(scan);
    return scan.seconds;
  }

  void run_until(Duration time) {
    while (!events_.empty() && events_.begin()->first <= TimePoint(time)) {
      const auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    now_ = TimePoint(time);
  }

  Duration get_queue_delay() const { return link_.get_queue_delay(now_); }

 private:
  struct SimulatedScan {
    SimulatedScan(LinkSimulation& simulation, uint64_t request_count)
        : share(simulation.link_,
                [this, &simulation] {
                  simulation.events_.emplace(
                      simulation.now_, [this, &simulation] { simulation.send_requests(*this); });
                }),
          start_time(simulation.now_),
          unsent_count(request_count) {}

    LinkShare share;
    TimePoint start_time;
    uint64_t unsent_count;
    uint64_t pending_count = 0;
    double seconds = 1e9;
  };

  void send_requests(SimulatedScan& scan) {
    scan.share.update_state(scan.pending_count * kRequestBytes, scan.unsent_count * kRequestBytes);
    for (; scan.unsent_count > 0 && scan.share.admit_request(kRequestBytes, disk_time_);
         --scan.unsent_count, ++scan.pending_count) {
      const TimePoint ready_time = now_ + disk_time_;
      link_free_time_ = std::max(link_free_time_, ready_time) + transfer_time_;
      events_.emplace(link_free_time_, [this, &scan, ready_time] {
        scan.share.record_response(kRequestBytes, now_ - ready_time, disk_time_, now_);
        if (--scan.pending_count + scan.unsent_count == 0) {
          scan.seconds = convert_to_seconds(now_ - scan.start_time);
        }
        send_requests(scan);
      });
    }
  }

  const Duration transfer_time_;
  const Duration disk_time_;
  TimePoint now_;
  TimePoint link_free_time_;
  std::multimap<TimePoint, std::function<void()>> events_;
  ClientLink link_;
  std::deque<SimulatedScan> scans_;
};

TEST(ClientLink, ShortScanOvertakesLongOnesThatFillTheLinkEqually) {
  LinkSimulation simulation(180e6, 125ms);
  const double& first_seconds = simulation.start_scan(900e6);
  const double& second_seconds = simulation.start_scan(900e6);
  simulation.run_until(4s);
  const double& short_seconds = simulation.start_scan(8e6);
  simulation.run_until(20s);
  // With 128 MiB in flight, it would wait for 0.75 s.
  EXPECT_LT(short_seconds, 0.35);
  for (const double seconds : {first_seconds, second_seconds}) EXPECT_NEAR(seconds, 10, 0.6);
}

TEST(ClientLink, ScanWithFewerRemainingBytesEndsFirst) {
  LinkSimulation simulation(200e6, 20ms);
  std::vector<const double*> seconds;
  for (int index = 1; index <= 4; ++index) {
    seconds.push_back(&simulation.start_scan(200e6));
    simulation.run_until(index * 300ms);
  }
  simulation.run_until(10s);
  // Each needs the link for 1 s. With equal shares, none would end within 2.5 s.
  EXPECT_LT(*seconds.front(), 1.5);
  for (const double* scan_seconds : seconds) EXPECT_LT(*scan_seconds, 3.2);
}

TEST(ClientLink, StreamOfShortScansDoesNotStarveALongOne) {
  LinkSimulation simulation(200e6, 20ms);
  const double& long_seconds = simulation.start_scan(600e6);
  for (int index = 1; index <= 60; ++index) {
    simulation.start_scan(100e6);
    simulation.run_until(index * 500ms);
  }
  EXPECT_LT(long_seconds, 30);
}

TEST(ClientLink, SlowDisksRaiseTheLimitToItsMaximum) {
  LinkSimulation simulation(10e9, 1s);
  const double& seconds = simulation.start_scan(20 * tuning::kMaxLinkLimitBytes);
  simulation.run_until(60s);
  EXPECT_NEAR(seconds, 21, 1);
}

TEST(ClientLink, QueueDelayLowersTheLimitOnlyIfItIsLongBesideTheTimeOnTheNode) {
  for (const auto& [node_time, is_lowered] : {std::pair(10ms, true), std::pair(2000ms, false)}) {
    ClientLink link;
    LinkShare share(link, [] {});
    share.record_response(1, 0s, node_time, TimePoint());
    share.record_response(tuning::kInitialLinkLimitBytes, 200ms, node_time, TimePoint());
    EXPECT_TRUE(share.admit_request(tuning::kInitialLinkLimitBytes - 1, 1s));
    EXPECT_EQ(share.admit_request(1, 1s), !is_lowered);
  }
}

TEST(ClientLink, QueueDelayShowsCongestionUntilTheLinkIsIdle) {
  LinkSimulation simulation(20e6, 125ms);
  simulation.start_scan(40e6);
  simulation.run_until(1500ms);
  EXPECT_GT(simulation.get_queue_delay(), 1s);
  simulation.run_until(5s);
  EXPECT_EQ(simulation.get_queue_delay(), 0s);
}

TEST(ClientLink, ScanStartsBelowTheLimitAndALookupNeverWaits) {
  ClientLink link;
  LinkShare first(link, [] {});
  EXPECT_TRUE(first.admit_request(tuning::kInitialScanLimitBytes, 1ms));
  EXPECT_FALSE(first.admit_request(1, 1ms));
  EXPECT_TRUE(first.admit_request(tuning::kMaxLinkLimitBytes, 200ms));
  LinkShare lookup(link, [] {});
  EXPECT_TRUE(lookup.admit_request(tuning::kReservedScanBytes, 1ms));
  EXPECT_FALSE(lookup.admit_request(1, 1ms));
}

TEST(ClientLink, LongScanOfFastNodesExceedsTheLimitOfAShortScan) {
  ClientLink link;
  LinkShare share(link, [] {});
  EXPECT_TRUE(share.admit_request(tuning::kInitialLinkLimitBytes - 1, 1ms));
  EXPECT_FALSE(share.admit_request(1, 1ms));
  share.record_response(uint64_t{1} << 30, 1ms, 1ms, TimePoint());
  EXPECT_TRUE(share.admit_request(1, 1ms));
}

TEST(ClientLink, DestroyedScanReleasesItsPendingBytes) {
  ClientLink link;
  bool was_woken = false;
  LinkShare first(link, [&] { was_woken = true; });
  EXPECT_TRUE(first.admit_request(tuning::kReservedScanBytes, 1s));
  {
    LinkShare second(link, [] {});
    EXPECT_TRUE(second.admit_request(tuning::kMaxLinkLimitBytes, 1s));
    EXPECT_FALSE(first.admit_request(1, 1s));
    EXPECT_FALSE(was_woken);
  }
  EXPECT_TRUE(was_woken);
  EXPECT_TRUE(first.admit_request(1, 1s));
}

}  // namespace
}  // namespace fidelis
