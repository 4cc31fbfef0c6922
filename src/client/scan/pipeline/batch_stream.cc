#include "client/scan/pipeline/batch_stream.h"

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
    has_advanced |= produce_segments();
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
  while (requested_count_ < open_count_) {
    GroupReader& group = groups_[requested_count_];
    if (!group.has_unrequested_sites()) {
      ++requested_count_;
      continue;
    }
    if (buffered_bytes_ > 0 && buffered_bytes_ + context_.limits.window_size_bytes / 2 >
                                   context_.limits.prefetch_size_bytes) {
      break;
    }
    // A large window gets requests of its own, so that it does not wait for those behind it.
    const uint64_t size_bytes = group.request_window();
    buffered_bytes_ += size_bytes;
    if (size_bytes >= kMinSeparateWindowBytes) context_.fetch.fetcher.flush_requests();
  }
  return requested_count_ > previous_count;
}

bool BatchStream::produce_segments() {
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
      const bool needs_rows =
          rows_.get_size_bytes() < target_queue_bytes_ || !rows_.has_complete_position();
      if (!is_first_open || !needs_rows ||
          !groups_.front().produce_segment(rows_, buffered_bytes_)) {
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
