#include "query/rows/private_site_finder.h"

#include <algorithm>

#include "query/exec/batch_query.h"

namespace fidelis {
namespace {

uint64_t make_page_site_key(const SelectedSites& page, uint32_t site_index) {
  return make_site_key(page.site_group_index, page.site_indexes[site_index]);
}

}  // namespace

bool has_private_mark(const ScanBatch& batch, const SiteBlock& sites, uint32_t site_index) {
  const uint32_t mark = get_carrier_mark(sites, site_index);
  return mark != 0 && mark <= batch.row_withdrawal_count;
}

Status search_private_records(UsageReader& reader, const ScanBatch& batch,
                              const CarrierFields& fields,
                              std::span<const PrivateCandidate> records,
                              std::vector<uint64_t>& private_keys, bool tolerates_withdrawals) {
  std::vector<UsageQuery> queries;
  std::vector<UsageQuery> marked_queries;
  for (const auto [key, is_marked] : records) {
    add_usage_site(/*field_id=*/0, key >> 32, {.site_index = static_cast<uint32_t>(key)},
                   is_marked ? marked_queries : queries);
  }
  for (UsageQuery& query : queries) query.is_decided = batch.drops_carrierless_rows;
  for (UsageQuery& query : marked_queries) {
    query.is_decided = true;
    queries.push_back(std::move(query));
  }
  for (UsageQuery& query : queries) query.carrier_fields = &fields;
  FIDELIS_TRY(reader.read_usage(batch, UsageKind::kCarriers, queries, tolerates_withdrawals));
  for (const UsageQuery& query : queries) {
    for (const SiteUsage& site : query.sites)
      private_keys.push_back(make_site_key(query.site_group_index, site.site_index));
  }
  return {};
}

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
    if (batch.needs_carrier_search || batch.private_site_keys || batch.needs_span_redaction)
      continue;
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

Result<std::vector<uint64_t>> PrivateSiteFinder::search_carriers(
    size_t batch_index, std::span<const RowSlice> slices) const {
  const PrivateCandidates& candidates = candidates_.at(batch_index);
  const ScanBatch& batch = snapshot_.batches[batch_index];
  std::vector<PrivateCandidate> records;
  visit_sites(slices, [&](const SelectedSites& page, uint32_t site) {
    const uint64_t key = make_page_site_key(page, site);
    if (candidates.has_record(*page.sites, site, key))
      records.push_back({key, has_private_mark(batch, *page.sites, site)});
  });
  std::vector<uint64_t> keys;
  FIDELIS_TRY(search_private_records(*reader_, batch, candidates.get_fields(), records, keys));
  std::ranges::sort(keys);
  return keys;
}

Status PrivateSiteFinder::find_sites(BlockSlices& slices) const {
  for (size_t index = 0; index < slices.batches.size(); ++index) {
    const ScanBatch& batch = snapshot_.batches[index];
    std::vector<bool> is_private;
    const auto select_keys = [&](std::span<const uint64_t> keys) {
      visit_sites(slices.batches[index], [&](const SelectedSites& page, uint32_t site) {
        is_private.push_back(std::ranges::binary_search(keys, make_page_site_key(page, site)));
      });
    };
    if (batch.needs_carrier_search) {
      select_keys(FIDELIS_TRY(search_carriers(index, slices.batches[index])));
    } else if (batch.private_site_keys) {
      select_keys(*batch.private_site_keys);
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
