#include "query/exec/pipeline/batch_prefetcher.h"

#include "query/exec/pipeline/tuning.h"

namespace fidelis {

BatchPrefetcher::BatchPrefetcher(FetchContext& fetch, const ScanRequest& request,
                                 const BatchPlan& plan, const BatchLimits& limits,
                                 const ScanLimits& scan_limits)
    : context_{fetch, request, plan, limits},
      target_queue_bytes_(2 * scan_limits.target_block_size_bytes),
      rows_(scan_limits.row_model) {}

void BatchPrefetcher::advance_stream() {
  // Each step may make room for the one before it.
  bool has_advanced = true;
  while (has_advanced && context_.fetch.get_status()) {
    has_advanced = stream_.advance_opening(/*is_blocking_output=*/true) && request_windows();
    while (produce_slab()) has_advanced = true;
  }
}

bool BatchPrefetcher::request_windows() {
  const size_t previous_count = windows_.size();
  const uint64_t min_read_bytes = context_.fetch.resources.read_sizer.get_min_tile_read_bytes();
  const uint64_t window_bytes = context_.limits.get_window_size(min_read_bytes);
  prefetch_budget_.set_capacity(context_.limits.get_prefetch_size(min_read_bytes));
  // A row's context may keep a slab until later windows have arrived.
  if (decoding_window_ && (decoding_window_->last_slab.expired() || windows_.empty()))
    decoding_window_.reset();
  while (stream_.has_unrequested_sites() && prefetch_budget_.has_room(window_bytes / 2)) {
    const auto [ranks, size_bytes] = stream_.choose_window(window_bytes);
    stream_.request_window(ranks, 1.0 * requested_site_count_ / get_estimated_site_count());
    requested_site_count_ += ranks.end - ranks.first;
    windows_.push_back({ranks.end, prefetch_budget_.reserve_bytes(size_bytes)});
    if (size_bytes >= tuning::kMinSeparateWindowBytes) context_.fetch.fetcher.close_requests();
  }
  return windows_.size() > previous_count;
}

bool BatchPrefetcher::produce_slab() {
  stream_.start_page_decodes();
  rows_.raise_frontier(stream_.find_frontier());
  const bool needs_rows = rows_.get_size_bytes() < target_queue_bytes_ ||
                          !rows_.has_complete_position() || rows_.lacks_demanded_rows();
  if (!needs_rows || windows_.empty() || !stream_.check_arrival()) return false;
  const RankRange ranks = stream_.choose_slab();
  if (ranks.end == ranks.first) return false;

  SlabRows slab_rows = stream_.make_slab(ranks);
  rows_.push_slab(std::move(slab_rows.sites), slab_rows.slab);
  if (ranks.end == windows_.front().end_rank) {
    stream_.release_window(ranks.end);
    decoding_window_ = std::move(windows_.front());
    decoding_window_->last_slab = slab_rows.slab;
    windows_.pop_front();
  }
  return true;
}

}  // namespace fidelis
