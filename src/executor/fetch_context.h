#pragma once

#include <deque>
#include <list>
#include <memory>
#include <set>

#include "base/byte_budget.h"
#include "executor/grant_directory.h"
#include "executor/stripe_directory.h"

namespace fidelis {

/// A read that has a timer: for hedging, or for a retry.
class TimedRead {
 public:
  virtual ~TimedRead() = default;
  /// Called periodically until it returns false.
  virtual bool check_progress(TimePoint now) = 0;
};

/// What the reads of one scan share. Use it on the scan's control thread.
class FetchContext {
 public:
  /// Parity reads wait while those in progress would hold more than `parity_limit_bytes`, and
  /// so do the tasks that the client runs.
  FetchContext(ScanResources& client_resources, std::shared_ptr<EventLoop> event_loop,
               const ScanRequest& request, size_t parity_limit_bytes, ScanStats& scan_stats);

  void watch_read(std::weak_ptr<TimedRead> read) { timed_reads_.push_back(std::move(read)); }

  /// Runs `callback` once `task_input_budget` is within its capacity.
  void wait_for_task_memory(std::function<void()> callback) {
    task_memory_waiters_.push_back(std::move(callback));
  }

  /// Sends the queued requests, and runs the events and the timers. With `waits_for_event` it first
  /// waits for one.
  void run_events(bool waits_for_event);

  /// As rank_tile_sources(), with the stripe's width and the measured disks.
  std::vector<RankedSource> rank_sources(const proto::LocatedSlot& located, TileReadShape shape,
                                         std::optional<Layout> forced_layout) const;

  /// Returns how many times sooner an unsent read would end from `next` than from `current`.
  double estimate_switch_gain(const ReadCost& current, const ReadCost& next) const;
  /// The same for a read that was sent `age` ago, which is taken to need as long again.
  double estimate_hedge_gain(Duration age, const ReadCost& next) const;
  /// Decides on moving an unsent read from `node_id`, and counts it as a hedge.
  bool admit_switch(uint32_t node_id, const ReadCost& current, const ReadCost& next);
  /// Whether reads should avoid `node_id`, which they never do without hedging.
  bool has_slow_disk(uint32_t node_id);
  /// The same, if that delays a read of `ranges` noticeably. A busy virtual disk often seems slow
  /// for a moment, but still answers within milliseconds.
  bool is_delayed_by_slow_disk(uint32_t node_id, std::span<const ByteRange> ranges);
  /// Decides on replacing or racing a read from the slow disk of `node_id`, and counts it likewise.
  bool admit_slow_disk_read(uint32_t node_id, const ReadCost& cost);
  /// Decides on a hedge of a read from `node_id`, as HedgePolicy does, and counts it.
  bool admit_hedge(uint32_t node_id, double gain, const ReadCost& cost);

  /// Makes the scan fail. The first error is kept.
  void fail_scan(const Error& error);
  const Status& get_status() const { return status_; }

  /// For the sources of parity decodes, and for the pages of the tasks that the client runs. A read
  /// starts while its budget is within the capacity, whatever its own size.
  const uint64_t parity_capacity_bytes;
  ByteBudget parity_budget;
  ByteBudget task_input_budget;
  ScanResources& resources;
  const std::shared_ptr<EventLoop> loop;
  const proto::TrafficClass traffic_class;
  ScanStats& stats;
  RangeFetcher fetcher;
  StripeDirectory directory;
  GrantDirectory grants;
  /// The SitesOperator.id_list_key of ScanRequest::id_hashes, or 0 until a search needs one.
  uint64_t id_list_key = 0;
  /// The sites of the searches whose nodes lacked that list, since the scan last sent it.
  uint64_t unsearched_site_count = 0;

 private:
  /// Returns whether reads may leave `node_id` without tokens, which holds for the first machines.
  bool exempt_node(uint32_t node_id);
  /// A weak pointer keeps the memory of its read.
  void remove_ended_reads();
  void check_timed_reads(TimePoint now);

  std::list<std::weak_ptr<TimedRead>> timed_reads_;
  /// The size of `timed_reads_` after remove_ended_reads().
  size_t live_read_count_ = 0;
  std::deque<std::function<void()>> task_memory_waiters_;
  TimePoint next_check_time_;
  TimePoint read_check_time_;
  /// What any request of this client takes now, whatever its node. As of the latest check.
  Duration base_latency_;
  std::set<std::string> exempt_machines_;
  Status status_;
};

}  // namespace fidelis
