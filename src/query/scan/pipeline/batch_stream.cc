#include "query/scan/pipeline/batch_stream.h"

namespace fidelis {
namespace {

/// Windows of a few bytes would otherwise let the indexes of a whole genome pile up.
constexpr size_t kMaxPrefetchedGroupFactor = 4;
constexpr uint64_t kMinSeparateWindowBytes = 256 << 10;

}  // namespace

BatchStream::BatchStream(FetchContext& fetch, const ScanRequest& request, const BatchPlan& plan,
                         const BatchLimits& limits, const ScanLimits& scan_limits)
    : context_{fetch, request, plan, limits},
      target_queue_bytes_(2 * scan_limits.target_block_size_bytes),
      pages_(context_),
      rows_(scan_limits.row_model) {
  for (const GroupPlan& group : plan.groups) estimated_site_count_ += group.estimated_site_count;
}

void BatchStream::advance_stream() {
  // Each stage may make room for the one before it.
  bool has_advanced = true;
  while (has_advanced && context_.fetch.get_status()) {
    has_advanced = open_groups();
    has_advanced |= request_windows();
    has_advanced |= produce_slabs();
  }
}

bool BatchStream::open_groups() {
  const size_t limit = context_.limits.open_group_count;
  while (next_group_index_ < context_.plan.groups.size() &&
         groups_.size() < requested_count_ + limit &&
         groups_.size() < kMaxPrefetchedGroupFactor * limit) {
    groups_.emplace_back(context_, context_.plan.groups[next_group_index_++], pages_);
  }
  const size_t previous_count = open_count_;
  for (size_t i = open_count_; i < groups_.size(); ++i) {
    if (!groups_[i].advance_opening(i == open_count_) || i != open_count_) continue;
    ++open_count_;
    estimated_site_count_ += groups_[i].get_site_count();
    estimated_site_count_ -= groups_[i].get_plan().estimated_site_count;
  }
  return open_count_ > previous_count;
}

bool BatchStream::request_windows() {
  const size_t previous_count = requested_count_;
  const uint64_t min_read_bytes = context_.fetch.resources.read_sizer.get_min_tile_read_bytes();
  const uint64_t prefetch_bytes = context_.limits.get_prefetch_size(min_read_bytes);
  const uint64_t window_bytes = context_.limits.get_window_size(min_read_bytes);
  while (requested_count_ < open_count_) {
    GroupReader& group = groups_[requested_count_];
    if (!group.has_unrequested_sites()) {
      ++requested_count_;
      continue;
    }
    if (buffered_bytes_ > 0 && buffered_bytes_ + window_bytes / 2 > prefetch_bytes) break;
    request_window(group, window_bytes);
  }
  return requested_count_ > previous_count;
}

void BatchStream::request_window(GroupReader& group, uint64_t max_size_bytes) {
  const uint32_t first_rank = group.get_requested_site_count();
  const uint64_t size_bytes =
      group.request_window(max_size_bytes, 1.0 * requested_site_count_ / estimated_site_count_);
  requested_site_count_ += group.get_requested_site_count() - first_rank;
  buffered_bytes_ += size_bytes;
  if (size_bytes >= kMinSeparateWindowBytes) context_.fetch.fetcher.close_requests();
}

bool BatchStream::produce_slabs() {
  bool has_advanced = false;
  while (true) {
    const bool is_first_open = open_count_ > 0;
    if (requested_count_ > 0 && groups_.front().is_finished()) {
      groups_.pop_front();
      --open_count_;
      --requested_count_;
    } else {
      pages_.start_decodes(is_first_open ? groups_.front().get_unit_site_count() : 0);
      rows_.raise_frontier(find_frontier());
      const bool needs_rows = rows_.get_size_bytes() < target_queue_bytes_ ||
                              !rows_.has_complete_position() || rows_.lacks_demanded_rows();
      if (!is_first_open || !needs_rows || !groups_.front().produce_slab(rows_, buffered_bytes_)) {
        return has_advanced;
      }
    }
    has_advanced = true;
  }
}

RowPosition BatchStream::find_frontier() const {
  if (const auto position = pages_.get_next_position()) return *position;
  const size_t group_index = next_group_index_ - groups_.size() + requested_count_;
  if (group_index == context_.plan.groups.size()) return kEndPosition;
  const SelectedSpan& first = context_.plan.groups[group_index].spans.front();
  return {first.contig_index, first.span->first_position()};
}

}  // namespace fidelis
