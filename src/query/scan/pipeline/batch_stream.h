#pragma once

#include <deque>

#include "query/scan/pipeline/group_reader.h"

namespace fidelis {

/// Fills the RowQueue of one batch. It keeps each stage (opening groups, requesting windows,
/// decoding site pages, forming slabs) as far ahead as its limit allows, across groups, so that
/// the disks stay busy while the output is in order. Use it on the scan's control thread.
class BatchStream {
 public:
  BatchStream(FetchContext& fetch, const ScanRequest& request, const BatchPlan& plan,
              const BatchLimits& limits, const ScanLimits& scan_limits);

  /// Takes every step whose input has arrived.
  void advance_stream();

  /// Ends the stream after the rows that are already queued. Do not advance it afterwards.
  void truncate_stream() { rows_.truncate_rows(); }

  RowQueue& get_rows() { return rows_; }
  /// Exact for the groups that are open.
  uint64_t get_estimated_site_count() const { return estimated_site_count_; }

 private:
  bool open_groups();
  bool request_windows();
  void request_window(GroupReader& group, uint64_t max_size_bytes);
  bool produce_slabs();
  RowPosition find_frontier() const;

  BatchContext context_;
  const uint64_t target_queue_bytes_;
  SitePageQueue pages_;
  RowQueue rows_;
  /// The groups that have begun and not finished. The first `open_count_` are open, and all the
  /// windows of the first `requested_count_` are requested.
  std::deque<GroupReader> groups_;
  size_t open_count_ = 0;
  size_t requested_count_ = 0;
  size_t next_group_index_ = 0;
  uint64_t buffered_bytes_ = 0;
  uint64_t estimated_site_count_ = 0;
  /// Of all the windows so far.
  uint64_t requested_site_count_ = 0;
};

}  // namespace fidelis
