#include "model/slot_intervals.h"

#include <algorithm>

namespace fidelis {
namespace {

/// Covers the human chromosomes. Every slot of a stripe record repeats its intervals, and an
/// assembly has thousands of small contigs.
constexpr size_t kMaxIntervalCount = 24;
constexpr uint64_t kMaxSiteCountRatio = 64;

}  // namespace

void set_slot_intervals(const proto::SiteGroup& site_group,
                        std::span<const std::string> contig_names, proto::Slot& slot) {
  std::vector<const proto::SiteSpan*> spans(site_group.spans().pointer_begin(),
                                            site_group.spans().pointer_end());
  std::ranges::sort(spans, std::greater(), &proto::SiteSpan::site_count);
  spans.resize(std::min(spans.size(), kMaxIntervalCount));
  slot.clear_intervals();
  for (const proto::SiteSpan* span : spans) {
    if (span->site_count() * kMaxSiteCountRatio < spans.front()->site_count()) break;
    proto::Interval& interval = *slot.add_intervals();
    interval.set_contig(contig_names[span->contig_index()]);
    interval.set_start(std::max<int64_t>(span->first_position(), 0));
    interval.set_end(std::max<int64_t>(span->last_position(), 0) + 1);
  }
}

}  // namespace fidelis
