#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "query/exec/pipeline/selected_sites.h"

namespace fidelis {

class BatchSlab;

/// Consecutive selected sites of one batch, and where their cells will be.
struct RowSlice {
  SiteSlice sites;
  std::shared_ptr<BatchSlab> slab;
  uint32_t first_slab_site = 0;
  /// Whether the sites belong to another block.
  bool is_context = false;
};

/// Calls `visit_site` with the page of each site, and its index in that page.
void visit_sites(std::span<const RowSlice> slices, const auto& visit_site) {
  for (const RowSlice& slice : slices) {
    const auto& [page, range] = slice.sites;
    for (uint32_t site = range.first; site < range.get_end(); ++site) visit_site(*page, site);
  }
}

/// The rows of one batch whose compressed bytes have arrived, in output order.
class RowQueue {
 public:
  /// `model` sizes a row of the merged matrix.
  explicit RowQueue(RowSizeModel model) : model_(model) {}

  void push_rows(RowSlice slice);
  /// `sites` are all those of `slab`.
  void push_slab(std::vector<SiteSlice> sites, const std::shared_ptr<BatchSlab>& slab);
  /// Promises that rows pushed from now on are not before `position`.
  void raise_frontier(RowPosition position) { frontier_ = std::max(frontier_, position); }

  uint64_t get_size_bytes() const { return size_bytes_; }
  /// kEndPosition when the queue is empty.
  RowPosition get_first_position() const;
  /// Whether all the rows at the first position are in the queue.
  bool has_complete_position() const { return get_first_position() < frontier_; }
  bool is_finished() const { return slices_.empty() && frontier_ == kEndPosition; }

  /// Returns the position, at most the frontier, before which the rows take about
  /// `target_size_bytes`. `prefers_slab_end` makes a block of a whole slab where that is
  /// near the target, so that one worker decodes and processes it.
  RowPosition propose_block_end(uint64_t target_size_bytes, bool prefers_slab_end) const;

  /// Removes and returns the rows before `end`.
  std::vector<RowSlice> take_rows(RowPosition end);

  /// The following methods serve blocks with context.

  /// Returns whether all the rows before `end` are in the queue; if not, it demands them.
  bool demand_rows(RowPosition end);
  bool lacks_demanded_rows() const { return frontier_ < demanded_end_; }
  /// Returns whether the demand has grown since the last call.
  bool take_new_demand() { return std::exchange(has_new_demand_, false); }
  /// No row that is yet to be taken is before the result.
  RowPosition get_next_position() const { return std::min(get_first_position(), frontier_); }
  /// Extends `context` to get_context_start() and get_context_end() of each row of a block from
  /// `start` to `end`, and `shift_end` to their get_shift_context_end().
  void extend_context(RowPosition start, RowPosition end, PositionRange& context,
                      int64_t& shift_end);
  /// Returns find_shift_target_end() of the rows from `start` to `end`.
  int64_t find_target_end(RowPosition start, RowPosition end) const;
  /// As take_rows(), between the earlier and copies of the later rows that overlap `context`.
  std::vector<RowSlice> take_rows_with_context(RowPosition end, PositionRange context);

 private:
  /// Returns the position of the first row past `size_bytes`, or the frontier.
  RowPosition find_size_limit(uint64_t size_bytes) const;
  /// Returns nothing when the rows before that end take more than `max_size_bytes`.
  std::optional<RowPosition> find_slab_end(uint64_t max_size_bytes) const;

  RowSizeModel model_;
  std::deque<RowSlice> slices_;
  uint64_t size_bytes_ = 0;
  RowPosition frontier_;
  /// Single sites that have been taken, and whose get_evidence_end() may be in the next block.
  std::vector<RowSlice> open_rows_;
  RowPosition demanded_end_;
  bool has_new_demand_ = false;
};

/// The rows of a RowBlock before they are merged and decoded.
struct BlockSlices {
  uint32_t contig_index = 0;
  /// One list per queue.
  std::vector<std::vector<RowSlice>> batches;
  /// Set for a block with context.
  std::optional<PositionRange> own_positions;
  /// By queue index, whether each site stays in the block. Absent for a queue that keeps all.
  std::map<size_t, std::vector<bool>> kept_sites = {};
  /// By queue index, whether each site's record is private. Absent for a queue without one.
  std::map<size_t, std::vector<bool>> private_sites = {};
};

/// Takes the next block from `queues`: whole positions of one contig. Returns nothing when the
/// queues are finished, or when one of them lacks rows that could precede or join the others'.
std::optional<BlockSlices> cut_block(std::span<RowQueue* const> queues, uint64_t target_size_bytes,
                                     bool includes_context = false);

}  // namespace fidelis
