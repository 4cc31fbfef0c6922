#include "query/exec/pipeline/block_builder.h"

#include "matrix/row_merge.h"
#include "matrix/shape_narrowing.h"
#include "query/exec/pipeline/batch_slab.h"

namespace fidelis {
namespace {

std::vector<std::shared_ptr<BatchSlab>> list_slabs(const BlockSlices& slices) {
  std::vector<std::shared_ptr<BatchSlab>> slabs;
  for (const std::vector<RowSlice>& batch : slices.batches) {
    for (const RowSlice& slice : batch) {
      if (slabs.empty() || slabs.back() != slice.slab) slabs.push_back(slice.slab);
    }
  }
  return slabs;
}

Status decode_slabs(std::span<const std::shared_ptr<BatchSlab>> slabs, ThreadPool& thread_pool,
                    size_t max_thread_count) {
  size_t job_count = 0;
  for (const auto& slab : slabs) job_count += slab->get_job_count();
  // Waking a thread costs a good part of a job.
  const size_t thread_count = std::max<size_t>(1, std::min(max_thread_count, job_count / 2));
  return thread_pool.run_parallel(thread_count, [&](size_t) -> Status {
    for (const auto& slab : slabs) slab->help_decode_stages();
    for (const auto& slab : slabs) FIDELIS_TRY(slab->wait_for_stages());
    // Workers start at different slabs, so that few of them wait for one to be allocated.
    const size_t first_index =
        std::hash<std::thread::id>()(std::this_thread::get_id()) % slabs.size();
    for (size_t index = 0; index < slabs.size(); ++index) {
      slabs[(first_index + index) % slabs.size()]->help_decode();
    }
    for (const auto& slab : slabs) FIDELIS_TRY(slab->wait_for_cells());
    return {};
  });
}

template <typename T>
void append_range(std::vector<T>& output, const std::vector<T>& input, SiteRange range) {
  output.insert(output.end(), input.begin() + range.first, input.begin() + range.get_end());
}

void add_cells(BatchRows& rows, const BatchPlan& plan, std::span<const RowSlice> slices,
               bool has_context) {
  CellBlock& cells = rows.cells;
  const uint32_t site_count = rows.sites->get_site_count();
  // No other block then has rows of the slab.
  const bool takes_slab = !has_context && !slices.empty() &&
                          slices.front().slab == slices.back().slab &&
                          slices.front().slab->get_site_count() == site_count;
  if (takes_slab) {
    cells = std::move(slices.front().slab->get_cells());
    rows.site_slots = std::move(slices.front().slab->get_site_slots());
    rows.cell_storage.push_back(std::move(cells.storage));
    if (!plan.omits_cell_columns) return;
    cells.columns.clear();
  } else {
    cells.site_count = site_count;
    cells.sample_count = static_cast<uint32_t>(plan.batch->sample_indexes.size());
    cells.allele_counts = rows.sites->allele_counts;
  }
  for (const FieldId field_id : plan.batch->field_ids) cells.columns.push_back({field_id});
  if (takes_slab) return;
  const std::span filled_columns(cells.columns.data(),
                                 plan.omits_cell_columns ? 0 : cells.columns.size());
  for (FieldColumn& column : filled_columns) {
    column.shapes.reserve(site_count);
    column.rows.reserve(site_count);
  }
  for (const RowSlice& slice : slices) {
    const CellBlock& source = slice.slab->get_cells();
    const SiteRange range{slice.first_slab_site, slice.sites.range.count};
    for (size_t i = 0; i < filled_columns.size(); ++i) {
      append_range(filled_columns[i].shapes, source.columns[i].shapes, range);
      append_range(filled_columns[i].rows, source.columns[i].rows, range);
    }
    if (plan.has_site_slots()) append_range(rows.site_slots, slice.slab->get_site_slots(), range);
    if (rows.cell_storage.empty() || rows.cell_storage.back().data() != source.storage.data()) {
      rows.cell_storage.push_back(source.storage);
    }
  }
}

void add_packed_rows(BatchRows& rows, std::span<const RowSlice> slices) {
  rows.cells.site_count = rows.sites->get_site_count();
  rows.cells.sample_count = slices.front().slab->get_cells().sample_count;
  for (const RowSlice& slice : slices) {
    const std::shared_ptr<PackedRows>& source = slice.slab->get_packed_rows();
    const auto added = source->get_rows().subspan(slice.first_slab_site, slice.sites.range.count);
    rows.packed_rows.insert(rows.packed_rows.end(), added.begin(), added.end());
    rows.packed_storage.push_back(source);
  }
}

void add_site_runs(std::vector<SiteRun>& runs, const SiteSlice& slice) {
  const uint32_t group = slice.page->site_group_index;
  auto site_indexes =
      std::span(slice.page->site_indexes).subspan(slice.range.first, slice.range.count);
  const bool is_consecutive = site_indexes.back() - site_indexes.front() + 1 == site_indexes.size();
  const uint32_t step = is_consecutive ? slice.range.count : 1;
  for (size_t i = 0; i < site_indexes.size(); i += step) {
    if (runs.empty() || runs.back().site_group_index != group ||
        runs.back().first_site_index + runs.back().site_count != site_indexes[i]) {
      runs.push_back({group, site_indexes[i], 0});
    }
    runs.back().site_count += step;
  }
}

void add_sites(BatchRows& rows, std::span<const RowSlice> slices) {
  static const auto kNoSites = std::make_shared<const SiteBlock>();
  std::vector<SiteSlice> site_slices;
  for (const RowSlice& slice : slices) {
    site_slices.push_back(slice.sites);
    add_site_runs(rows.site_runs, slice.sites);
  }
  rows.sites = slices.empty() ? kNoSites : concatenate_sites(site_slices);
}

/// Returns the sites of `slices` whose element of `is_kept` is true.
std::vector<RowSlice> select_slices(std::span<const RowSlice> slices,
                                    const std::vector<bool>& is_kept) {
  std::vector<RowSlice> selected;
  size_t index = 0;
  for (const RowSlice& slice : slices) {
    const auto& [page, range] = slice.sites;
    for (uint32_t offset = 0; offset < range.count; ++offset, ++index) {
      if (!is_kept[index]) continue;
      if (offset == 0 || !is_kept[index - 1]) {
        selected.push_back({{page, {range.first + offset, 0}},
                            slice.slab,
                            slice.first_slab_site + offset,
                            slice.is_context});
      }
      ++selected.back().sites.range.count;
    }
  }
  return selected;
}

/// Removes the sites of a batch whose element of `is_kept` is false.
void keep_sites(const std::vector<bool>& is_kept, size_t batch_index, BlockSlices& slices) {
  slices.batches[batch_index] = select_slices(slices.batches[batch_index], is_kept);
  const auto entry = slices.private_sites.find(batch_index);
  if (entry == slices.private_sites.end()) return;
  const std::vector<bool> is_private = std::exchange(entry->second, {});
  for (size_t index = 0; index < is_private.size(); ++index) {
    if (is_kept[index]) entry->second.push_back(is_private[index]);
  }
}

/// Returns the rows of `slices`, without cells.
RowBlock merge_sites(const BlockSlices& slices, std::span<const RecordSchema> schemas) {
  RowBlock block{.contig_index = slices.contig_index};
  if (slices.own_positions) {
    block.start_position = slices.own_positions->start;
    block.end_position = slices.own_positions->end;
  }
  block.batches.resize(slices.batches.size());
  for (size_t i = 0; i < block.batches.size(); ++i) add_sites(block.batches[i], slices.batches[i]);
  for (const auto& [index, flags] : slices.private_sites)
    block.batches[index].private_sites = flags;
  merge_rows(block, schemas);
  return block;
}

/// `block` is merge_sites() of `slices`.
void omit_private_rows(const RowBlock& block, BlockSlices& slices) {
  for (size_t index = 0; index < block.batches.size(); ++index) {
    const BatchRows& rows = block.batches[index];
    if (rows.private_sites.empty()) continue;
    std::vector<bool> is_kept(rows.private_sites.size(), true);
    for (uint32_t row_index = 0; row_index < block.row_count; ++row_index) {
      const uint32_t site = rows.site_indexes[row_index];
      if (site != kNoSite && rows.is_private(site))
        is_kept[site] = !block.is_private_row(row_index);
    }
    keep_sites(is_kept, index, slices);
  }
}

/// By site.
std::vector<uint64_t> sum_ploidies(const CallFields& fields, const BatchRows& rows) {
  std::vector<uint64_t> sums(rows.sites->get_site_count());
  for (const FieldColumn& column : rows.cells.columns) {
    if (column.field_id != fields.genotype && column.field_id != fields.local_genotype) continue;
    for (size_t site = 0; site < column.shapes.size(); ++site)
      sums[site] += column.shapes[site].value_count;
  }
  return sums;
}

void narrow_batch_shapes(const ScanBatch& batch, const CallFields& fields,
                         PositionRange own_positions, BatchRows& rows) {
  omit_unused_fields(rows, fields, batch.key_withdrawal_count, batch.decides_unused_keys());
  if (!batch.requires_stored_ploidy) return narrow_shapes(rows, fields, own_positions);
  const std::vector<uint64_t> stored_sums = sum_ploidies(fields, rows);
  narrow_shapes(rows, fields, own_positions);
  const std::vector<uint64_t> sums = sum_ploidies(fields, rows);
  for (uint32_t site = 0; site < sums.size(); ++site) {
    if (sums[site] != stored_sums[site]) rows.lowered_ploidy_sites.push_back(site);
  }
}

}  // namespace

Result<RowBlock> build_row_block(std::span<const BatchPlan> plans,
                                 std::span<const RecordSchema> schemas, BlockSlices slices,
                                 bool omits_private_rows, ThreadPool& thread_pool,
                                 size_t max_thread_count) {
  // Those of omitted sites are decoded too, which releases their compressed bytes.
  const std::vector<std::shared_ptr<BatchSlab>> slabs = list_slabs(slices);
  for (const auto& [index, is_kept] : slices.kept_sites) keep_sites(is_kept, index, slices);
  RowBlock block = merge_sites(slices, schemas);
  if (omits_private_rows && block.has_private_sites()) {
    omit_private_rows(block, slices);
    block = merge_sites(slices, schemas);
  }
  // Last, so that the cells are still in the cache when the block is processed.
  FIDELIS_TRY(decode_slabs(slabs, thread_pool, max_thread_count));
  for (size_t i = 0; i < block.batches.size(); ++i) {
    const std::span<const RowSlice> batch_slices = slices.batches[i];
    if (!batch_slices.empty() && batch_slices.front().slab->get_packed_rows()) {
      add_packed_rows(block.batches[i], batch_slices);
      if (const ScanBatch& batch = *plans[i].batch; batch.removed_fields) {
        omit_unused_fields(block.batches[i], schemas[i].fields, batch.key_withdrawal_count,
                           /*has_all_samples=*/false);
      }
      continue;
    }
    add_cells(block.batches[i], plans[i], batch_slices, slices.own_positions.has_value());
    if (plans[i].narrows_shapes()) {
      narrow_batch_shapes(*plans[i].batch, schemas[i].fields,
                          {block.start_position, block.end_position}, block.batches[i]);
    }
  }
  return block;
}

}  // namespace fidelis
