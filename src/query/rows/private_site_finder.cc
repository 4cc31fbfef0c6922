#include "query/rows/private_site_finder.h"

#include <algorithm>

#include "query/exec/batch_query.h"

namespace fidelis {
namespace {

bool has_private_mark(const ScanBatch& batch, const SiteBlock& sites, uint32_t site_index) {
  const uint32_t mark = get_carrier_mark(sites, site_index);
  return mark != 0 && mark <= batch.row_withdrawal_count;
}

}  // namespace

PrivateSiteFinder::PrivateSiteFinder(const ScanSnapshot& snapshot, UsageReader* reader)
    : snapshot_(snapshot), reader_(reader) {
  for (size_t index = 0; index < snapshot.batches.size(); ++index) {
    if (snapshot.batches[index].needs_carrier_search)
      candidates_.emplace(index, *snapshot.batches[index].manifest);
  }
}

bool PrivateSiteFinder::may_omit_all_sites(const BlockSlices& slices) const {
  for (size_t index = 0; index < slices.batches.size(); ++index) {
    const ScanBatch& batch = snapshot_.batches[index];
    if (batch.needs_carrier_search || batch.needs_span_redaction) continue;
    for (const RowSlice& slice : slices.batches[index]) {
      if (batch.row_withdrawal_count == 0) return false;
      const auto& [page, range] = slice.sites;
      for (uint32_t site = range.first; !page->decode_page && site < range.get_end(); ++site) {
        if (!has_private_mark(batch, *page->sites, site)) return false;
      }
    }
  }
  return true;
}

Result<std::vector<bool>> PrivateSiteFinder::search_carriers(
    size_t batch_index, std::span<const RowSlice> slices) const {
  const PrivateCandidates& candidates = candidates_.at(batch_index);
  const ScanBatch& batch = snapshot_.batches[batch_index];
  std::vector<UsageQuery> queries;
  // These are searched too, because a recovery may have undone the withdrawal of a mark.
  std::vector<UsageQuery> marked_queries;
  uint32_t site_count = 0;
  visit_sites(slices, [&](const SelectedSites& page, uint32_t site) {
    const SiteUsage usage{.site_index = page.site_indexes[site], .output_index = site_count++};
    if (candidates.has_record(*page.sites, site,
                              make_site_key(page.site_group_index, usage.site_index)))
      add_usage_site(/*field_id=*/0, page.site_group_index, usage,
                     has_private_mark(batch, *page.sites, site) ? marked_queries : queries);
  });
  for (UsageQuery& query : marked_queries) {
    query.is_decided = true;
    queries.push_back(std::move(query));
  }
  for (UsageQuery& query : queries) query.carrier_fields = &candidates.get_fields();
  FIDELIS_TRY(reader_->read_usage(batch, UsageKind::kCarriers, queries));
  std::vector<bool> is_private(site_count);
  for (const UsageQuery& query : queries) {
    for (const SiteUsage& site : query.sites) is_private[site.output_index] = true;
  }
  return is_private;
}

Status PrivateSiteFinder::find_sites(BlockSlices& slices) const {
  for (size_t index = 0; index < slices.batches.size(); ++index) {
    const ScanBatch& batch = snapshot_.batches[index];
    std::vector<bool> is_private;
    if (batch.needs_carrier_search) {
      is_private = FIDELIS_TRY(search_carriers(index, slices.batches[index]));
    } else if (batch.row_withdrawal_count > 0) {
      visit_sites(slices.batches[index], [&](const SelectedSites& page, uint32_t site) {
        is_private.push_back(has_private_mark(batch, *page.sites, site));
      });
    }
    if (std::ranges::count(is_private, true) > 0)
      slices.private_sites[index] = std::move(is_private);
  }
  return {};
}

}  // namespace fidelis
