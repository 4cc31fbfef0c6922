#include "query/exec/pipeline/batch_stream.h"

#include "query/exec/pipeline/tuning.h"

namespace fidelis {

BatchStream::BatchStream(BatchContext& context) : context_(context), pages_(context) {
  estimated_site_count_ = context.estimated_site_count;
}

bool BatchStream::advance_opening(bool is_blocking_output) {
  do {
    open_groups(is_blocking_output);
  } while (pass_complete_groups() && context_.fetch.get_status());
  return has_unrequested_sites();
}

void BatchStream::open_groups(bool is_blocking_output) {
  const size_t limit = context_.limits.open_group_count;
  while (next_group_index_ < context_.plan.groups.size() &&
         groups_.size() < requested_count_ + limit &&
         groups_.size() < tuning::kMaxPrefetchedGroupFactor * limit) {
    groups_.emplace_back(context_, context_.plan.groups[next_group_index_++], pages_);
  }
  for (size_t i = open_count_; i < groups_.size(); ++i) {
    if (!groups_[i].advance_opening(is_blocking_output && i == open_count_) || i != open_count_)
      continue;
    ++open_count_;
    estimated_site_count_ += groups_[i].get_site_count();
    estimated_site_count_ -= groups_[i].get_plan().estimated_site_count;
  }
}

bool BatchStream::pass_complete_groups() {
  bool has_passed = false;
  while (requested_count_ < open_count_ && !groups_[requested_count_].has_unrequested_sites()) {
    ++requested_count_;
    has_passed = true;
  }
  while (requested_count_ > 0 && groups_.front().is_finished()) {
    groups_.pop_front();
    --open_count_;
    --requested_count_;
    has_passed = true;
  }
  return has_passed;
}

void BatchStream::request_window(RankRange ranks, double output_fraction) {
  groups_[requested_count_].request_window(ranks, output_fraction);
  pass_complete_groups();
}

void BatchStream::release_window(uint32_t end_rank) {
  groups_.front().release_window(end_rank);
  pass_complete_groups();
}

void BatchStream::start_page_decodes() {
  pages_.start_decodes(open_count_ > 0 ? groups_.front().get_unit_site_count() : 0);
}

RowPosition BatchStream::find_frontier() const {
  if (const auto position = pages_.get_next_position()) return *position;
  const size_t group_index = next_group_index_ - groups_.size() + requested_count_;
  if (group_index == context_.plan.groups.size()) return kEndPosition;
  const SelectedSpan& first = context_.plan.groups[group_index].spans.front();
  return {first.contig_index, first.span->first_position()};
}

}  // namespace fidelis
