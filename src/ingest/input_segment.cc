#include "ingest/input_segment.h"

#include <algorithm>

#include "base/digest.h"

namespace fidelis {
namespace {

Buffer copy_rows(const CellBlock& cells) {
  const Buffer bytes = Buffer::allocate(cells.sum_cell_sizes() * cells.sample_count);
  uint8_t* end = bytes.data();
  for (const FieldColumn& column : cells.columns) {
    for (uint32_t site = 0; site < cells.site_count; ++site) {
      end = std::copy_n(column.rows[site], column.shapes[site].get_cell_size() * cells.sample_count,
                        end);
    }
  }
  return bytes;
}

/// `cells` already has the site count of all parts.
void append_sites(const CellBlock& part, CellBlock& cells) {
  const size_t first_site = cells.allele_counts.size();
  std::ranges::copy(part.allele_counts, std::back_inserter(cells.allele_counts));
  for (const FieldColumn& source : part.columns) {
    FieldColumn& column = find_or_add_column(cells, source.field_id);
    column.shapes.resize(cells.site_count);
    column.rows.resize(cells.site_count);
    std::ranges::copy(source.shapes, column.shapes.begin() + first_site);
    std::ranges::copy(source.rows, column.rows.begin() + first_site);
  }
}

}  // namespace

void InputSegment::add_block(AssembledBlock records, CellBlock cells) {
  site_count_ += cells.site_count;
  memory_size_bytes_ += records.get_memory_size();
  blocks_.push_back({std::move(cells), std::move(records)});
}

Status InputSegment::spill_block(CellBlock cells, SpillStore& store) {
  SpillWriter writer =
      FIDELIS_TRY(store.create_writer(cells.sum_cell_sizes() * cells.sample_count));
  std::vector<uint32_t> checksums(sample_group_starts_.size() - 1);
  for (size_t group = 0; group < checksums.size(); ++group) {
    const Buffer rows =
        copy_rows(slice_samples(cells, sample_group_starts_[group], get_sample_count(group)));
    checksums[group] = compute_crc32c(rows);
    FIDELIS_TRY(writer.append_bytes(rows));
  }
  for (FieldColumn& column : cells.columns) column.rows.clear();
  site_count_ += cells.site_count;
  blocks_.push_back({.cells = std::move(cells),
                     .spilled_rows = FIDELIS_TRY(std::move(writer).finish_bytes()).get_source(),
                     .checksums = std::move(checksums)});
  return {};
}

Result<Buffer> InputSegment::load_rows(const Block& block, size_t sample_group) const {
  const uint64_t sample_size_bytes = block.cells.sum_cell_sizes();
  Buffer rows = FIDELIS_TRY(
      block.spilled_rows.load_range({sample_group_starts_[sample_group] * sample_size_bytes,
                                     get_sample_count(sample_group) * sample_size_bytes}));
  FIDELIS_TRY(check_spilled_bytes(rows, block.checksums[sample_group]));
  return rows;
}

Result<CellBlock> InputSegment::load_cells(size_t sample_group) const {
  CellBlock cells{.site_count = site_count_, .sample_count = get_sample_count(sample_group)};
  size_t spilled_sample_bytes = 0;
  for (const Block& block : blocks_)
    spilled_sample_bytes += block.spilled_rows.get_size() / block.cells.sample_count;
  cells.storage = Buffer::allocate(spilled_sample_bytes * cells.sample_count);
  uint8_t* unused = cells.storage.data();
  for (const Block& block : blocks_) {
    if (block.checksums.empty()) {
      append_sites(
          slice_samples(block.cells, sample_group_starts_[sample_group], cells.sample_count),
          cells);
      continue;
    }
    CellBlock part = block.cells;
    part.sample_count = cells.sample_count;
    part.assign_rows(unused);
    append_sites(part, cells);
    unused = std::ranges::copy(FIDELIS_TRY(load_rows(block, sample_group)).get_span(), unused).out;
  }
  return cells;
}

}  // namespace fidelis
