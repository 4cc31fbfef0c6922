#pragma once

#include "base/time.h"
#include "executor/source_choice.h"

/// The expected time of a read: queue delay, seeks, bytes over a rate, and decoding. It decides
/// when a costlier source replaces or races a cheaper one (journal/cost-model.md). No I/O.
namespace fidelis {

/// The state of the node that would serve a read.
struct SourceLoad {
  /// As in proto::NodeLoad.
  double active_user_count = 0;
  double disk_bytes_per_second = 1;
  /// What the node has yet to read for this scan's pages and tasks.
  double backlog_bytes = 0;
  /// What the disk transfers in the time of a seek.
  double seek_bytes = 0;
  /// As DiskSpeeds::is_slow().
  bool is_slow = false;
};

struct ReadCost {
  /// Without the latency that all sources share.
  Duration time{};
  /// What it reads from all disks together.
  double size_bytes = 0;
  /// `time` adds up the work of all disks; this is the wait for the slowest of them.
  Duration parallel_time{};
};

/// Returns the cost of reading `fraction` of the selection of `ranked`.
///
/// The queue delay is a multiple of the work, because a node's users get equal shares. A busy
/// cluster thus makes a larger read dearer in proportion, and no client gains by reading more.
ReadCost estimate_read_cost(const RankedSource& ranked, double fraction, const SourceLoad& load);

/// Returns how many times sooner than in `remaining_time` a read of `cost` would end.
double estimate_gain(Duration remaining_time, const ReadCost& cost, Duration base_latency);

}  // namespace fidelis
