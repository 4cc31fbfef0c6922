#include "query/exec/pipeline/merged_rows.h"

#include <algorithm>
#include <bit>
#include <string_view>

#include "base/random.h"

namespace fidelis {

double estimate_row_expansion(const BlockSlices& block) {
  // The control thread compares the records of only about this many positions of each batch.
  constexpr uint64_t kSampledSiteCount = 32;
  uint64_t site_count = 0;
  uint64_t max_site_count = 0;
  for (const std::vector<RowSlice>& batch : block.batches) {
    uint64_t batch_site_count = 0;
    for (const RowSlice& slice : batch)
      batch_site_count += slice.is_context ? 0 : slice.sites.range.count;
    site_count += batch_site_count;
    max_site_count = std::max(max_site_count, batch_site_count);
  }
  if (site_count == max_site_count) return 1;

  const uint64_t sample_mask = std::bit_floor((max_site_count / kSampledSiteCount) | 1) - 1;
  std::vector<uint64_t> keys;
  for (const std::vector<RowSlice>& batch : block.batches) {
    for (const RowSlice& slice : batch) {
      const auto& [page, range] = slice.sites;
      for (uint32_t site = range.first; site < range.get_end() && !slice.is_context; ++site) {
        const uint64_t hash = mix_bits(page->sites->positions[site]);
        if ((hash & sample_mask) != 0) continue;
        keys.push_back(hash ^ std::hash<std::string_view>()(
                                  view_as_text(page->sites->alleles.get_value(site))));
      }
    }
  }
  std::ranges::sort(keys);
  const size_t repeated_count = std::ranges::unique(keys).size();
  const double distinct_fraction = 1 - (1.0 * repeated_count / std::max<size_t>(keys.size(), 1));
  return std::max(1.0, distinct_fraction * site_count / max_site_count);
}

}  // namespace fidelis
