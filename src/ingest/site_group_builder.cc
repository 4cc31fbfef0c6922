#include "ingest/site_group_builder.h"

#include <algorithm>

namespace fidelis {
namespace {

/// A lookup decodes one page per batch, and a page has about 100 bytes of fixed cost. Pages end
/// at its multiples, as the units of sample-major chunks do.
constexpr uint32_t kPageSiteCount = 4096;
constexpr size_t kMaxPageMemoryBytes = size_t{4} << 20;

void add_page_to_spans(const SitePage& page, bool starts_span, proto::SiteGroup& group) {
  if (starts_span) {
    proto::SiteSpan& span = *group.add_spans();
    span.set_contig_index(page.contig_index);
    span.set_first_site_index(group.site_count());
    span.set_first_position(page.first_position);
  }
  proto::SiteSpan& span = *group.mutable_spans()->rbegin();
  span.set_site_count(span.site_count() + page.site_count);
  span.set_last_position(page.last_position);
  span.set_max_end(std::max(span.max_end(), page.max_end));
  group.set_site_count(group.site_count() + page.site_count);
}

}  // namespace

void SiteGroupBuilder::add_run(const RecordRun& run) {
  const std::pair span_key(run.block->file_index, run.block->sites.contig_index);
  if (span_key_ != span_key) {
    close_page();
    span_key_ = span_key;
    starts_span_ = true;
  }
  for (uint32_t added_count = 0; added_count < run.site_count;) {
    const uint32_t site_count =
        std::min(run.site_count - added_count, kPageSiteCount - site_count_ % kPageSiteCount);
    open_page_.append_sites(run.block->sites, run.first_site + added_count, site_count);
    added_count += site_count;
    site_count_ += site_count;
    if (site_count_ % kPageSiteCount == 0 || open_page_.get_memory_size() >= kMaxPageMemoryBytes) {
      close_page();
    }
  }
}

void SiteGroupBuilder::close_page() {
  if (open_page_.get_site_count() == 0) return;
  pages_.submit_task([page = std::exchange(open_page_, {}),
                      starts_span = std::exchange(starts_span_, false)]() -> Result<FinishedPage> {
    return FinishedPage{FIDELIS_TRY(encode_site_page(page)), starts_span};
  });
}

Result<FinishedSiteGroup> SiteGroupBuilder::finish_group() {
  FinishedSiteGroup group;
  pages_.close_stage();
  while (std::optional<Result<FinishedPage>> result = pages_.take_result()) {
    FinishedPage page = FIDELIS_TRY(*result);
    group.pages.push_back(std::move(page.encoded));
    add_page_to_spans(group.pages.back().page, page.starts_span, group.description);
  }
  return group;
}

}  // namespace fidelis
