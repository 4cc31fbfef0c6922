#include "formats/vcf/input/block_assembler.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace fidelis {
namespace {

template <typename T>
double sum_run_shares(const std::vector<RecordRun>& runs, T RecordBlock::* quantity) {
  double sum = 0;
  for (const RecordRun& run : runs) {
    sum += static_cast<double>(*run.block.*quantity) * run.site_count / run.block->cells.site_count;
  }
  return sum;
}

}  // namespace

size_t AssembledBlock::get_memory_size() const {
  // The decoded site columns, the row addresses and the digest.
  constexpr size_t kSiteOverheadBytes = 256;
  return static_cast<size_t>(sum_run_shares(runs, &RecordBlock::record_size_bytes)) +
         site_count * kSiteOverheadBytes;
}

double AssembledBlock::get_input_size() const {
  return sum_run_shares(runs, &RecordBlock::input_size_bytes);
}

CellBlock AssembledBlock::join_cells() const {
  CellBlock cells{.site_count = site_count, .sample_count = runs.front().block->cells.sample_count};
  for (const RecordRun& run : runs) {
    const CellBlock& source = run.block->cells;
    const size_t first_output_site = cells.allele_counts.size();
    std::copy_n(source.allele_counts.begin() + run.first_site, run.site_count,
                std::back_inserter(cells.allele_counts));
    for (const FieldColumn& source_column : source.columns) {
      const auto shapes = std::span(source_column.shapes).subspan(run.first_site, run.site_count);
      // The columns of a block must not depend on how the input was cut into reads.
      if (std::ranges::all_of(shapes, [](FieldShape shape) { return shape == FieldShape{}; })) {
        continue;
      }
      FieldColumn& column = find_or_add_column(cells, source_column.field_id);
      column.shapes.resize(site_count);
      column.rows.resize(site_count);
      std::ranges::copy(shapes, column.shapes.begin() + first_output_site);
      std::copy_n(source_column.rows.begin() + run.first_site, run.site_count,
                  column.rows.begin() + first_output_site);
    }
  }
  return cells;
}

std::vector<AssembledBlock> BlockAssembler::add_records(const RecordBlocks& records) {
  std::vector<AssembledBlock> blocks;
  for (const std::shared_ptr<const RecordBlock>& source : records) {
    for (uint32_t first_site = 0; first_site < source->cells.site_count;) {
      const uint32_t site_count = std::min(source->cells.site_count - first_site,
                                           block_site_count_ - partial_block_.site_count);
      partial_block_.runs.push_back({source, first_site, site_count});
      partial_block_.site_count += site_count;
      first_site += site_count;
      if (partial_block_.site_count < block_site_count_ &&
          partial_block_.get_memory_size() > max_block_bytes_) {
        partial_block_.is_short = true;
        block_site_count_ = std::bit_floor(std::max(partial_block_.site_count / 4, 1U));
      }
      if (partial_block_.site_count >= block_site_count_) {
        blocks.push_back(std::exchange(partial_block_, {}));
      }
    }
  }
  if (records.empty() && partial_block_.site_count > 0) {
    blocks.push_back(std::exchange(partial_block_, {}));
  }
  return blocks;
}

}  // namespace fidelis
