#include "query/scan/pipeline/selected_sites.h"

#include <algorithm>
#include <numeric>

#include "matrix/row_block.h"

namespace fidelis {
namespace {

void measure_cells(SelectedSites& selected, std::span<const FieldId> field_ids,
                   bool has_alternate_counts) {
  const SiteBlock& sites = *selected.sites;
  std::vector<uint64_t> format_sizes(sites.formats.size());
  for (const FieldId field_id : field_ids) {
    for (size_t format = 0; format < format_sizes.size(); ++format) {
      const FieldShape shape = has_alternate_counts
                                   ? kAlternateCountShape
                                   : find_field_shape(sites.formats[format], field_id);
      selected.format_shapes.push_back(shape);
      format_sizes[format] += shape.get_cell_size();
    }
  }
  selected.cell_size_sums.resize(sites.get_site_count() + 1);
  uint64_t sum = 0;
  uint64_t* next_sum = selected.cell_size_sums.data() + 1;
  for (const uint32_t format : sites.format_indexes) *next_sum++ = sum += format_sizes[format];
  selected.cell_size_sum = sum;
}

}  // namespace

SelectedSites select_sites(std::shared_ptr<const SiteBlock> page, uint32_t first_site_index,
                           std::span<const SiteRange> ranges, std::span<const FieldId> field_ids,
                           bool has_alternate_counts) {
  SelectedSites selected;
  for (const SiteRange range : ranges) selected.site_count += range.count;
  if (selected.site_count == page->get_site_count()) {
    selected.sites = std::move(page);
  } else {
    selected.sites = std::make_shared<const SiteBlock>(copy_site_ranges(*page, ranges));
  }
  selected.first_position = selected.sites->positions.front();
  selected.last_position = selected.sites->positions.back();
  selected.site_indexes.resize(selected.site_count);
  auto next_index = selected.site_indexes.begin();
  for (const SiteRange range : ranges) {
    std::iota(next_index, next_index + range.count, first_site_index + range.first);
    next_index += range.count;
  }
  measure_cells(selected, field_ids, has_alternate_counts);
  return selected;
}

uint64_t SiteSlice::measure_sites(const RowSizeModel& model, uint32_t site_count) const {
  const uint64_t* sums = page->cell_size_sums.data() + range.first;
  const uint64_t cell_bytes =
      site_count == page->site_count ? page->cell_size_sum : sums[site_count] - sums[0];
  return cell_bytes * model.sample_count + site_count * model.site_size_bytes;
}

uint32_t SiteSlice::count_fitting_sites(const RowSizeModel& model, uint64_t size_bytes) const {
  uint32_t low = 0;
  uint32_t high = range.count;
  while (low < high) {
    const uint32_t middle = high - (high - low) / 2;
    if (measure_sites(model, middle) <= size_bytes) {
      low = middle;
    } else {
      high = middle - 1;
    }
  }
  return low;
}

SiteSlice SiteSlice::take_sites(uint32_t site_count) {
  SiteSlice prefix{page, {range.first, site_count}};
  range = {range.first + site_count, range.count - site_count};
  return prefix;
}

uint64_t sum_slice_sizes(std::span<const SiteSlice> slices, const RowSizeModel& model) {
  uint64_t size_bytes = 0;
  for (const SiteSlice& slice : slices) size_bytes += slice.get_size_bytes(model);
  return size_bytes;
}

Result<std::shared_ptr<const SiteBlock>> concatenate_sites(std::span<const SiteSlice> slices) {
  if (const auto& [page, range] = slices.front(); slices.size() == 1) {
    if (page->decode_columns)
      return std::make_shared<const SiteBlock>(FIDELIS_TRY(page->decode_columns(range)));
    if (range.count == page->site_count) return page->sites;
  }
  // For fewer sites, two vectors per INFO key cost more than they save.
  constexpr uint64_t kMinKeyColumnSiteCount = 128;
  const bool keeps_keys = sum_slice_sizes(slices, {.site_size_bytes = 1}) >= kMinKeyColumnSiteCount;
  SiteBlock sites;
  for (const auto& [page, range] : slices) {
    if (page->decode_columns) {
      sites.append_sites(FIDELIS_TRY(page->decode_columns(range)), 0, range.count, keeps_keys);
    } else {
      sites.append_sites(*page->sites, range.first, range.count, keeps_keys);
    }
  }
  return std::make_shared<const SiteBlock>(std::move(sites));
}

}  // namespace fidelis
