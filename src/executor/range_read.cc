#include "executor/range_read.h"

#include <algorithm>
#include <utility>

namespace fidelis {

std::vector<RequestPart> RangeRead::plan_parts(std::span<const ByteRange> ranges,
                                               uint64_t max_page_count,
                                               std::shared_ptr<RangeRead> predecessor,
                                               EdgeTrim trim) {
  runs_ = coalesce_pages(ranges);
  std::span<const PageRange> reusable_runs;
  if (predecessor && predecessor->location_ == location_ && !predecessor->has_failed_) {
    reusable_runs = predecessor->runs_;
  }
  RequestPlan plan =
      plan_requests(location_.chunk, location_.kind, runs_, reusable_runs, max_page_count);
  if (trim.trims_heads || trim.trims_tails) runs_ = trim_parts(ranges, runs_, trim, plan.parts);
  for (RequestPart& part : plan.parts) part.access = location_.access;
  pending_part_count_ = plan.parts.size();
  reused_runs_ = std::move(plan.reused_runs);
  if (reused_runs_.empty()) return std::move(plan.parts);

  if (predecessor->callback_) {
    ++pending_part_count_;
    predecessor->successors_.push_back(weak_from_this());
    predecessor_ = std::move(predecessor);
  } else {
    copy_reused_pages(*predecessor);
  }
  return std::move(plan.parts);
}

Duration RangeRead::get_age(TimePoint now) const {
  return std::max(NodeRead::get_age(now),
                  predecessor_ ? predecessor_->get_age(now) : Duration::zero());
}

void RangeRead::copy_reused_pages(const RangeRead& predecessor) {
  for (const PageRun& run : reused_runs_) {
    const ByteRange range = run.pages.get_payload_range();
    const uint8_t* const bytes = predecessor.fragments_.find_range(range);
    FIDELIS_CHECK(bytes != nullptr);
    reused_payloads_.push_back(Buffer::copy_from({bytes, range.size}));
  }
}

void RangeRead::store_reused_pages() {
  for (size_t index = 0; index < reused_runs_.size(); ++index) {
    const PageRun& run = reused_runs_[index];
    std::ranges::copy(reused_payloads_[index], run.whole_payload.data());
    fragments_.add_fragment(run.pages.get_payload_range().offset, run.whole_payload);
  }
  reused_runs_.clear();
  reused_payloads_.clear();
}

void RangeRead::finish_part(const Result<std::vector<Fragment>>& fragments) {
  if (!callback_) return;
  if (!fragments) return finish_read(fragments.get_error());
  for (const Fragment& fragment : *fragments) {
    fragments_.add_fragment(fragment.offset, fragment.bytes);
  }
  if (pending_part_count_ > 0) --pending_part_count_;
  if (!is_complete()) return;
  store_reused_pages();
  finish_read({});
}

void RangeRead::finish_read(const Status& status) {
  has_failed_ = !status;
  predecessor_.reset();
  std::exchange(callback_, {})(status ? Result<ChunkFragments>(fragments_) : status.get_error());
  for (const std::weak_ptr<RangeRead>& weak_successor : std::exchange(successors_, {})) {
    const auto successor = weak_successor.lock();
    if (!successor) continue;
    successor->predecessor_.reset();
    if (status) {
      successor->copy_reused_pages(*this);
      successor->finish_part(std::vector<Fragment>());
    } else {
      successor->finish_part(status.get_error());
    }
  }
}

}  // namespace fidelis
