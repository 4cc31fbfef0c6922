#include "query/exec/pipeline/block_splitter.h"

#include <algorithm>

#include "query/exec/pipeline/batch_slab.h"
#include "query/exec/pipeline/tuning.h"

namespace fidelis {
namespace {

/// Moves the leading `rows` to `queue`, up to the end of their slab or the next multiple of
/// tuning::kPartSiteCount in the site group. They get decoded pages, and a slab of their own.
Status move_slab_part(std::span<RowSlice>& rows, RowQueue& queue) {
  const std::shared_ptr<BatchSlab> slab = rows.front().slab;
  std::vector<SiteSlice> slices;
  uint32_t end_index = 0;
  while (!rows.empty() && rows.front().slab == slab) {
    SiteSlice& sites = rows.front().sites;
    if (!slices.empty() && sites.page->decode_page && sites.page->first_site_index >= end_index)
      break;
    if (sites.page->decode_page)
      sites.page = std::make_shared<const SelectedSites>(FIDELIS_TRY(sites.page->decode_page()));
    const auto indexes =
        std::span(sites.page->site_indexes).subspan(sites.range.first, sites.range.count);
    if (slices.empty())
      end_index = ((indexes.front() / tuning::kPartSiteCount) + 1) * tuning::kPartSiteCount;
    const uint32_t site_count = std::ranges::lower_bound(indexes, end_index) - indexes.begin();
    if (site_count > 0) slices.push_back(sites.take_sites(site_count));
    if (sites.range.count > 0) break;
    rows.front() = {};
    rows = rows.subspan(1);
  }
  const std::shared_ptr<BatchSlab> part = slab->make_part(slices);
  queue.push_slab(std::move(slices), part);
  return {};
}

}  // namespace

Status split_block(BlockSlices slices, const RowSizeModel& model, uint64_t block_size_bytes,
                   const std::function<Status(BlockSlices)>& visit_block) {
  RowQueue queue(model);
  RowQueue* const queue_address = &queue;
  for (std::span<RowSlice> rows = slices.batches[0]; !rows.empty();) {
    const BatchSlab* const slab = rows.front().slab.get();
    if (slab->has_deferred_pages()) {
      FIDELIS_TRY(move_slab_part(rows, queue));
    } else {
      for (; !rows.empty() && rows.front().slab.get() == slab; rows = rows.subspan(1))
        queue.push_rows(std::move(rows.front()));
    }
    queue.raise_frontier(rows.empty() ? kEndPosition : rows.front().sites.get_position(0));
    // The last rows are not worth a block of their own.
    while (queue.get_size_bytes() > (rows.empty() ? 2 * block_size_bytes : block_size_bytes / 2)) {
      std::optional<BlockSlices> block = cut_block({&queue_address, 1}, block_size_bytes);
      if (!block) break;
      FIDELIS_TRY(visit_block(std::move(*block)));
    }
  }
  if (queue.is_finished()) return {};
  slices.batches[0] = queue.take_rows(kEndPosition);
  return visit_block(std::move(slices));
}

}  // namespace fidelis
