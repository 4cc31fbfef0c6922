#pragma once

#include <cstdint>

namespace fidelis {

/// Ranks [first, end) of a SiteSelection.
struct RankRange {
  uint32_t first = 0;
  uint32_t end = 0;
};

/// The protocol of each level of a scan's input. A TileStream reads one tile, a GroupStream joins
/// the TileStreams of a site group, and a BatchStream concatenates the GroupStreams of a batch;
/// each implements a step by calling the same step of the level below. A BatchPrefetcher drives
/// the top level.
///
/// Sites are requested in windows, and windows are consumed in the same order, in slabs. A window
/// lies in one site group, whose ranks it uses. No method blocks: call it again after the next
/// event. An error fails the scan through its FetchContext. Use it on the scan's control thread.
template <typename Slab>
class SiteStream {
 public:
  virtual ~SiteStream() = default;

  /// Advances the reads of the indexes. Returns whether the next window can be requested.
  /// `is_blocking_output` says that the scan is waiting for these reads.
  virtual bool advance_opening(bool is_blocking_output) = 0;

  /// Starts reading `ranks`, which follow the previous window. `output_fraction` is as in
  /// ReadOrder.
  virtual void request_window(RankRange ranks, double output_fraction) = 0;

  /// Returns whether the oldest window has arrived. If not, its reads are blocking the output.
  virtual bool check_arrival() = 0;

  /// Returns the undecoded `ranks` of the oldest window, which has arrived. Calls ascend by rank.
  virtual Slab make_slab(RankRange ranks) = 0;

  /// Drops the oldest window, which ends at `end_rank`. Slabs keep the bytes that they need.
  virtual void release_window(uint32_t end_rank) = 0;
};

}  // namespace fidelis
