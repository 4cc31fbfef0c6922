#pragma once

#include <algorithm>
#include <limits>
#include <memory>
#include <vector>

#include "codec/cell_block.h"
#include "codec/packed_genotypes.h"
#include "codec/site_block.h"

namespace fidelis {

/// Of every site's cells with ScanRequest::returns_alternate_counts.
inline constexpr FieldShape kAlternateCountShape{ValueType::kInt8, 1};

/// Consecutive sites of a site group, and so of its tiles.
struct SiteRun {
  uint32_t site_group_index = 0;
  uint32_t first_site_index = 0;
  uint32_t site_count = 0;
};

/// The records that one batch contributes to a RowBlock. Site i of `sites` is site i of `cells`,
/// and each belongs to exactly one row.
struct BatchRows {
  /// Never null; without sites when the batch lists none of the rows. It has at least the
  /// requested columns, and may be shared with other scans.
  std::shared_ptr<const SiteBlock> sites;
  /// The samples of ScanBatch::sample_indexes and the columns of ScanBatch::field_ids. Rows need
  /// not be adjacent. Buffer::kPaddingBytes after each are readable.
  CellBlock cells;
  /// For a few samples, the slot of each site (codec/site_cells.h), which the rows of `cells` point
  /// into. After Scan::omit_cell_columns(), the columns of `cells` then have only their field_id.
  std::vector<uint8_t*> site_slots;
  /// Per row, its site or kNoSite. Rows at one position need not be in site order when an earlier
  /// batch lists them in another order.
  std::vector<uint32_t> site_indexes;
  /// Where the sites are stored; the runs' concatenation is `sites`.
  std::vector<SiteRun> site_runs;
  /// Keeps the rows of `cells` alive.
  std::vector<Buffer> cell_storage;
  /// After Scan::pack_genotypes(), one per site in place of the columns of `cells`, and what keeps
  /// them alive.
  std::vector<PackedRow> packed_rows;
  std::vector<std::shared_ptr<const void>> packed_storage;
  /// With ScanBatch::requires_stored_ploidy, the ascending sites whose calls were narrowed.
  std::vector<uint32_t> lowered_ploidy_sites;
  /// Per site, whether its record is private (matrix/private_records.h). It may be empty for none.
  std::vector<bool> private_sites;

  bool is_private(uint32_t site_index) const {
    return !private_sites.empty() && private_sites[site_index];
  }
};

/// Consecutive stored rows of the matrix, on one contig. The rows of one position are never split
/// between blocks. Records of different batches are one row when they have the same position and
/// Record::make_row_key(); duplicates pair up in input order. Rows at one position are in the order
/// of batch and input. A block owns its data, and may outlive the scan.
///
/// With ScanPlan::includes_context, a block also has rows of its neighbors, as **context**: the
/// earlier ones that end after get_context_start() of any, and the later ones before
/// get_context_end() of any. With several batches, those extend to find_shift_target_end() of
/// the batch's rows before get_shift_context_end().
struct RowBlock {
  /// Counts the scan's blocks from 0, in row order.
  uint64_t sequence_number = 0;
  /// Index into ScanSnapshot::contigs.
  uint32_t contig_index = 0;
  /// At least 1.
  uint32_t row_count = 0;
  /// One per element of ScanSnapshot::batches.
  std::vector<BatchRows> batches;
  /// The rows outside this half-open range of positions are context.
  int64_t start_position = std::numeric_limits<int64_t>::min();
  int64_t end_position = std::numeric_limits<int64_t>::max();

  bool owns_position(int64_t position) const {
    return start_position <= position && position < end_position;
  }
  bool has_private_sites() const {
    return std::ranges::any_of(batches,
                               [](const BatchRows& rows) { return !rows.private_sites.empty(); });
  }
  /// Whether every record of a stored row is private.
  bool is_private_row(uint32_t row_index) const {
    return std::ranges::all_of(batches, [&](const BatchRows& rows) {
      return rows.site_indexes[row_index] == kNoSite ||
             rows.is_private(rows.site_indexes[row_index]);
    });
  }
  /// The same for a row's `sources`, which have a `batch_index` and a `site_index`.
  bool are_sources_private(const auto& sources) const {
    return std::ranges::all_of(sources, [&](const auto& source) {
      return batches[source.batch_index].is_private(source.site_index);
    });
  }
};

}  // namespace fidelis
