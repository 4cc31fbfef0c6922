#pragma once

#include <deque>

#include "query/exec/pipeline/group_stream.h"

namespace fidelis {

/// The sites of one batch: its GroupStreams, one after the other. It opens groups ahead of the
/// requests, so that the disks stay busy across them.
class BatchStream final : public SiteStream<SlabRows> {
 public:
  explicit BatchStream(BatchContext& context);

  bool advance_opening(bool is_blocking_output) override;
  void request_window(RankRange ranks, double output_fraction) override;
  bool check_arrival() override { return groups_.front().check_arrival(); }
  SlabRows make_slab(RankRange ranks) override { return groups_.front().make_slab(ranks); }
  void release_window(uint32_t end_rank) override;

  /// Whether an open group has unrequested sites, which choose_window() needs.
  bool has_unrequested_sites() const { return requested_count_ < open_count_; }
  /// These two are as in GroupStream.
  WindowChoice choose_window(uint64_t max_size_bytes) const {
    return groups_[requested_count_].choose_window(max_size_bytes);
  }
  RankRange choose_slab() const { return groups_.front().choose_slab(); }

  /// Starts decoding the site pages of the next slabs.
  void start_page_decodes();
  /// Returns a position that no later slab has a site before.
  RowPosition find_frontier() const;
  /// Exact for the groups that are open.
  uint64_t get_estimated_site_count() const { return estimated_site_count_; }

 private:
  void open_groups(bool is_blocking_output);
  /// Passes the groups that are wholly requested, and drops those that are finished. Returns
  /// whether there was any, which makes room to open more.
  bool pass_complete_groups();

  BatchContext& context_;
  SitePageQueue pages_;
  /// The groups that have begun and not finished. The first `open_count_` are open, and all the
  /// windows of the first `requested_count_` are requested.
  std::deque<GroupStream> groups_;
  size_t open_count_ = 0;
  size_t requested_count_ = 0;
  size_t next_group_index_ = 0;
  uint64_t estimated_site_count_ = 0;
};

}  // namespace fidelis
