#include "query/exec/pipeline/row_queue.h"

#include <algorithm>

#include "matrix/record.h"
#include "query/exec/pipeline/batch_slab.h"

namespace fidelis {
namespace {

uint32_t count_sites_before(const SiteSlice& slice, RowPosition end) {
  if (slice.get_position(0) >= end) return 0;
  if (slice.get_position(slice.range.count - 1) < end) return slice.range.count;
  const auto first = slice.page->sites->positions.begin() + slice.range.first;
  return std::lower_bound(first, first + slice.range.count, end.position) - first;
}

int64_t get_first_end(const RowSlice& slice) {
  return slice.sites.page->sites->get_end(slice.sites.range.first);
}

/// Returns `site_count` sites of `slice`, from its site `offset` on, as context.
RowSlice make_context_slice(const RowSlice& slice, uint32_t offset, uint32_t site_count) {
  return {{slice.sites.page, {slice.sites.range.first + offset, site_count}},
          slice.slab,
          slice.first_slab_site + offset,
          true};
}

/// Returns nothing until every queue has the rows of the block's context.
std::optional<BlockSlices> take_block_with_context(std::span<RowQueue* const> queues,
                                                   RowPosition start, RowPosition end) {
  PositionRange context{start.position, start.position};
  int64_t shift_end = start.position;
  for (RowQueue* queue : queues) queue->extend_context(start, end, context, shift_end);
  const RowPosition context_end{start.contig_index,
                                queues.size() > 1 ? std::max(context.end, shift_end) : context.end};
  bool has_context = true;
  for (RowQueue* queue : queues) has_context &= queue->demand_rows(context_end);
  if (!has_context) return std::nullopt;
  BlockSlices block{start.contig_index};
  RowPosition next{start.contig_index, std::numeric_limits<int64_t>::max()};
  for (RowQueue* queue : queues) {
    const int64_t target_end =
        queue->find_target_end({start.contig_index, context.end}, context_end);
    block.batches.push_back(
        queue->take_rows_with_context(end, {context.start, std::max(context.end, target_end)}));
    next = std::min(next, queue->get_next_position());
  }
  block.own_positions = {start.position, next.position};
  return block;
}

}  // namespace

void RowQueue::push_rows(RowSlice slice) {
  size_bytes_ += slice.sites.get_size_bytes(model_);
  raise_frontier(slice.sites.get_position(slice.sites.range.count - 1));
  slices_.push_back(std::move(slice));
}

void RowQueue::push_slab(std::vector<SiteSlice> sites, const std::shared_ptr<BatchSlab>& slab) {
  uint32_t first_slab_site = 0;
  for (SiteSlice& slice : sites) {
    const uint32_t site_count = slice.range.count;
    push_rows({std::move(slice), slab, first_slab_site});
    first_slab_site += site_count;
  }
}

RowPosition RowQueue::get_first_position() const {
  return slices_.empty() ? kEndPosition : slices_.front().sites.get_position(0);
}

RowPosition RowQueue::find_size_limit(uint64_t size_bytes) const {
  for (const RowSlice& slice : slices_) {
    const uint64_t slice_size_bytes = slice.sites.get_size_bytes(model_);
    if (slice_size_bytes > size_bytes) {
      return slice.sites.get_position(slice.sites.count_fitting_sites(model_, size_bytes));
    }
    size_bytes -= slice_size_bytes;
  }
  return frontier_;
}

std::optional<RowPosition> RowQueue::find_slab_end(uint64_t max_size_bytes) const {
  // The first rows may be left over from the previous slab, whose last position continued.
  const RowPosition first_position = get_first_position();
  uint64_t size_bytes = 0;
  for (const RowSlice& slice : slices_) {
    const RowPosition position = slice.sites.get_position(0);
    if (slice.first_slab_site == 0 && position > first_position) return position;
    size_bytes += slice.sites.get_size_bytes(model_);
    if (size_bytes > max_size_bytes) return std::nullopt;
  }
  return frontier_;
}

RowPosition RowQueue::propose_block_end(uint64_t target_size_bytes, bool prefers_slab_end) const {
  if (!has_complete_position()) return frontier_;
  if (prefers_slab_end) {
    if (const auto slab_end = find_slab_end(2 * target_size_bytes)) return *slab_end;
  }
  RowPosition min_end = get_first_position();
  ++min_end.position;
  return std::max(min_end, find_size_limit(target_size_bytes));
}

std::vector<RowSlice> RowQueue::take_rows(RowPosition end) {
  std::vector<RowSlice> rows;
  while (!slices_.empty()) {
    RowSlice& slice = slices_.front();
    const uint32_t site_count = count_sites_before(slice.sites, end);
    if (site_count == 0) break;
    rows.push_back({slice.sites.take_sites(site_count), slice.slab, slice.first_slab_site});
    size_bytes_ -= rows.back().sites.get_size_bytes(model_);
    slice.first_slab_site += site_count;
    if (slice.sites.range.count == 0) slices_.pop_front();
  }
  return rows;
}

bool RowQueue::demand_rows(RowPosition end) {
  if (frontier_ >= end) return true;
  has_new_demand_ |= end > demanded_end_;
  demanded_end_ = std::max(demanded_end_, end);
  return false;
}

void RowQueue::extend_context(RowPosition start, RowPosition end, PositionRange& context,
                              int64_t& shift_end) {
  std::erase_if(open_rows_, [&](const RowSlice& row) {
    const SelectedSites& page = *row.sites.page;
    return RowPosition{page.contig_index, get_evidence_end(*page.sites, row.sites.range.first)} <=
           start;
  });
  // A long record would otherwise keep its whole slab and page until its end.
  for (RowSlice& row : open_rows_) {
    const bool is_slab_queued = !slices_.empty() && slices_.front().slab == row.slab;
    if (is_slab_queued || !row.slab || row.slab->is_site_copy() || !row.slab->is_decoded())
      continue;
    const std::shared_ptr<BatchSlab> copy = row.slab->copy_site(row.sites, row.first_slab_site);
    row = {copy->get_sites()[0], copy, 0, true};
  }
  const auto add_sites = [&](const SiteSlice& slice) {
    const SiteBlock& sites = *slice.page->sites;
    const uint32_t site_count = count_sites_before(slice, end);
    for (uint32_t index = slice.range.first; index < slice.range.first + site_count; ++index) {
      context.end = std::max(context.end, get_context_end(sites, index));
      shift_end = std::max(shift_end, get_shift_context_end(sites, index));
      const int64_t min_start = sites.positions[index] - kPrecedingContextLength;
      if (min_start < context.start && get_context_start(sites, index) == min_start)
        context.start = min_start;
    }
    return site_count == slice.range.count;
  };
  for (const RowSlice& row : open_rows_) {
    if (get_first_end(row) > start.position) add_sites(row.sites);
  }
  for (const RowSlice& slice : slices_) {
    if (!add_sites(slice.sites)) break;
  }
}

int64_t RowQueue::find_target_end(RowPosition start, RowPosition end) const {
  int64_t target_end = start.position;
  for (const RowSlice& slice : slices_) {
    const uint32_t first_offset = count_sites_before(slice.sites, start);
    const uint32_t end_offset = count_sites_before(slice.sites, end);
    if (end_offset == 0) break;
    const auto& [page, range] = slice.sites;
    target_end = std::max(
        target_end,
        find_shift_target_end(*page->sites, range.first + first_offset, end_offset - first_offset));
  }
  return std::min(target_end, end.position);
}

std::vector<RowSlice> RowQueue::take_rows_with_context(RowPosition end, PositionRange context) {
  std::vector<RowSlice> rows;
  std::ranges::copy_if(open_rows_, std::back_inserter(rows),
                       [&](const RowSlice& row) { return get_first_end(row) > context.start; });
  for (RowSlice& slice : take_rows(end)) {
    const auto& [page, range] = slice.sites;
    for (uint32_t offset = 0; offset < range.count; ++offset) {
      if (page->sites->get_end(range.first + offset) + kPrecedingContextLength > end.position &&
          get_evidence_end(*page->sites, range.first + offset) > end.position) {
        open_rows_.push_back(make_context_slice(slice, offset, 1));
      }
    }
    rows.push_back(std::move(slice));
  }
  for (const RowSlice& slice : slices_) {
    const uint32_t site_count = count_sites_before(slice.sites, {end.contig_index, context.end});
    if (site_count == 0) break;
    rows.push_back(make_context_slice(slice, 0, site_count));
  }
  return rows;
}

std::optional<BlockSlices> cut_block(std::span<RowQueue* const> queues, uint64_t target_size_bytes,
                                     bool includes_context) {
  RowPosition start = kEndPosition;
  RowPosition end = kEndPosition;
  for (const RowQueue* queue : queues) {
    start = std::min(start, queue->get_first_position());
    end = std::min(end, queue->propose_block_end(target_size_bytes, queues.size() == 1));
  }
  if (start >= end) return std::nullopt;
  end = std::min(end, {start.contig_index, std::numeric_limits<int64_t>::max()});
  if (includes_context) return take_block_with_context(queues, start, end);
  BlockSlices block{start.contig_index};
  for (RowQueue* queue : queues) block.batches.push_back(queue->take_rows(end));
  return block;
}

}  // namespace fidelis
