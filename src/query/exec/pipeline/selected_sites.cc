#include "query/exec/pipeline/selected_sites.h"

#include <algorithm>
#include <numeric>

#include "matrix/row_block.h"
#include "query/exec/pipeline/tuning.h"

namespace fidelis {
namespace {

void measure_cells(SelectedSites& selected, std::span<const FieldId> field_ids,
                   bool has_alternate_counts) {
  const SiteBlock& sites = *selected.sites;
  const std::vector<uint64_t> format_sizes =
      measure_formats(sites, field_ids, has_alternate_counts, selected.format_shapes);
  selected.cell_size_sums.resize(sites.get_site_count() + 1);
  uint64_t sum = 0;
  uint64_t* next_sum = selected.cell_size_sums.data() + 1;
  for (const uint32_t format : sites.format_indexes) *next_sum++ = sum += format_sizes[format];
  selected.cell_size_sum = sum;
}

/// Returns the size of the rows that splitting adds to those of `range`.
uint64_t measure_split_rows(const SelectedSites& page, SiteRange range, const RowSizeModel& model) {
  // The vectors of a split row have two alleles, however long the stored ones are.
  constexpr uint64_t kMaxSplitCellBytes = 128;
  uint64_t size_bytes = 0;
  for (uint32_t site = range.first; site < range.get_end(); ++site) {
    const uint64_t allele_count = page.sites->allele_counts[site];
    if (allele_count <= 2) continue;
    const uint64_t cell_bytes =
        std::min(page.cell_size_sums[site + 1] - page.cell_size_sums[site], kMaxSplitCellBytes);
    size_bytes +=
        (allele_count - 2) * ((cell_bytes * model.sample_count) + model.measure_site(page));
  }
  return size_bytes;
}

}  // namespace

std::vector<uint64_t> measure_formats(const SiteBlock& sites, std::span<const FieldId> field_ids,
                                      bool has_alternate_counts,
                                      std::vector<FieldShape>& format_shapes) {
  format_shapes.reserve(field_ids.size() * sites.formats.size());
  std::vector<uint64_t> format_sizes(sites.formats.size());
  for (const FieldId field_id : field_ids) {
    for (size_t format = 0; format < format_sizes.size(); ++format) {
      const FieldShape shape = has_alternate_counts
                                   ? kAlternateCountShape
                                   : find_field_shape(sites.formats[format], field_id);
      format_shapes.push_back(shape);
      format_sizes[format] += shape.get_cell_size();
    }
  }
  return format_sizes;
}

void SelectedSites::set_column_size(uint64_t size_bytes) {
  extra_site_bytes =
      std::max(size_bytes / site_count, tuning::kDecodedSiteBytes) - tuning::kDecodedSiteBytes;
}

SelectedSites select_sites(std::shared_ptr<const SiteBlock> page, uint32_t first_site_index,
                           std::span<const SiteRange> ranges, std::span<const FieldId> field_ids,
                           bool has_alternate_counts) {
  SelectedSites selected{.first_site_index = first_site_index};
  for (const SiteRange range : ranges) selected.site_count += range.count;
  if (selected.site_count == page->get_site_count()) {
    selected.sites = std::move(page);
  } else {
    selected.sites = std::make_shared<const SiteBlock>(copy_site_ranges(*page, ranges));
  }
  selected.set_column_size(selected.sites->get_memory_size() - sizeof(SiteBlock));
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

SelectedSites summarize_sites(SiteBlock core, uint32_t first_site_index,
                              std::span<const FieldId> field_ids, bool has_alternate_counts) {
  std::vector<FieldShape> shapes;
  const std::vector<uint64_t> format_sizes =
      measure_formats(core, field_ids, has_alternate_counts, shapes);
  SelectedSites summary{.first_site_index = first_site_index,
                        .site_count = core.get_site_count(),
                        .first_position = core.positions.front(),
                        .last_position = core.positions.back()};
  summary.cell_size_sum =
      std::transform_reduce(core.format_indexes.begin(), core.format_indexes.end(), uint64_t{0},
                            std::plus(), [&](uint32_t format) { return format_sizes[format]; });
  summary.sites = std::make_shared<const SiteBlock>(
      SiteBlock{.contig_index = core.contig_index, .positions = std::move(core.positions)});
  return summary;
}

uint64_t SiteSlice::measure_sites(const RowSizeModel& model, uint32_t site_count) const {
  const auto sum_cell_sizes = [&](uint32_t count) {
    return page->decode_page ? page->cell_size_sum * count / page->site_count
                             : page->cell_size_sums[count];
  };
  const uint64_t cell_bytes =
      site_count == page->site_count
          ? page->cell_size_sum
          : sum_cell_sizes(range.first + site_count) - sum_cell_sizes(range.first);
  return cell_bytes * model.sample_count + site_count * model.measure_site(*page) +
         (model.splits_alleles ? measure_split_rows(*page, {range.first, site_count}, model) : 0);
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

std::shared_ptr<const SiteBlock> concatenate_sites(std::span<const SiteSlice> slices) {
  if (const auto& [page, range] = slices.front();
      slices.size() == 1 && range.count == page->site_count)
    return page->sites;
  // For fewer sites, two vectors per INFO key cost more than they save.
  constexpr uint64_t kMinKeyColumnSiteCount = 128;
  const bool keeps_keys = sum_slice_sizes(slices, {.site_size_bytes = 1}) >= kMinKeyColumnSiteCount;
  SiteBlock sites;
  for (const auto& [page, range] : slices)
    sites.append_sites(*page->sites, range.first, range.count, keeps_keys);
  return std::make_shared<const SiteBlock>(std::move(sites));
}

}  // namespace fidelis
