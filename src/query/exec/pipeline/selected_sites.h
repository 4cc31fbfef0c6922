#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/result.h"
#include "query/exec/pipeline/site_selection.h"

namespace fidelis {

/// A point in the output order.
struct RowPosition {
  /// Index into ScanSnapshot::contigs.
  uint32_t contig_index = 0;
  int64_t position = std::numeric_limits<int64_t>::min();

  auto operator<=>(const RowPosition&) const = default;
};

/// Follows every row.
inline constexpr RowPosition kEndPosition{std::numeric_limits<uint32_t>::max(), 0};

/// The selected sites of one site page, with what sizing and decoding their cells needs. Immutable.
struct SelectedSites {
  std::shared_ptr<const SiteBlock> sites;
  /// If set, the page is **deferred**: all of its sites are selected, `sites` has only the
  /// positions, and the vectors are empty. This returns the complete page.
  std::function<Result<SelectedSites>()> decode_page;
  /// Index into ScanSnapshot::contigs.
  uint32_t contig_index = 0;
  uint32_t site_group_index = 0;
  /// Of the page, in the site group.
  uint32_t first_site_index = 0;
  /// These repeat the ends of the columns. The control thread mostly needs no other element, and
  /// each would be a miss in its cache.
  uint32_t site_count = 0;
  int64_t first_position = 0;
  int64_t last_position = 0;
  uint64_t cell_size_sum = 0;
  /// By how much the site columns of the mean site exceed tuning::kDecodedSiteBytes.
  uint64_t extra_site_bytes = 0;
  /// Per site, its index in the site group.
  std::vector<uint32_t> site_indexes;
  /// Element column_index * format_count + format_index is the shape of a selected field.
  std::vector<FieldShape> format_shapes;
  /// Element i is the bytes per sample of the selected fields in the first i sites.
  std::vector<uint64_t> cell_size_sums;

  /// Sets `extra_site_bytes` from the decoded size of the site columns.
  void set_column_size(uint64_t size_bytes);
};

/// Returns the bytes per sample of each format, and appends to `format_shapes` as in SelectedSites.
std::vector<uint64_t> measure_formats(const SiteBlock& sites, std::span<const FieldId> field_ids,
                                      bool has_alternate_counts,
                                      std::vector<FieldShape>& format_shapes);

/// Keeps the non-empty `ranges` of `page`, whose first site has `first_site_index` in its site
/// group. `page` may have only those sites already. The last two arguments are those of the
/// ScanBatch.
SelectedSites select_sites(std::shared_ptr<const SiteBlock> page, uint32_t first_site_index,
                           std::span<const SiteRange> ranges, std::span<const FieldId> field_ids,
                           bool has_alternate_counts = false);

/// Returns a deferred page without its function. `core` needs only kSiteCore. The other arguments
/// are those of select_sites().
SelectedSites summarize_sites(SiteBlock core, uint32_t first_site_index,
                              std::span<const FieldId> field_ids, bool has_alternate_counts);

/// Estimates the memory of decoded rows.
struct RowSizeModel {
  uint64_t sample_count = 0;
  /// Site columns, shapes and row pointers.
  uint64_t site_size_bytes = 0;
  /// How many times SelectedSites::extra_site_bytes counts.
  uint64_t site_copy_count = 0;
  /// Whether a site gives a row for each ALT allele. Its page is then not deferred.
  bool splits_alleles = false;

  uint64_t measure_site(const SelectedSites& page) const {
    return site_size_bytes + (site_copy_count * page.extra_site_bytes);
  }
};

/// Consecutive sites of a SelectedSites.
struct SiteSlice {
  std::shared_ptr<const SelectedSites> page;
  SiteRange range;

  /// `offset` is relative to the slice.
  RowPosition get_position(uint32_t offset) const {
    const uint32_t index = range.first + offset;
    if (index == 0) return {page->contig_index, page->first_position};
    if (index + 1 == page->site_count) return {page->contig_index, page->last_position};
    return {page->contig_index, page->sites->positions[index]};
  }
  /// Of the first `site_count` sites. Those of a deferred page count as equally large.
  uint64_t measure_sites(const RowSizeModel& model, uint32_t site_count) const;
  uint64_t get_size_bytes(const RowSizeModel& model) const {
    return measure_sites(model, range.count);
  }
  /// Returns how many sites from the start fit in `size_bytes`.
  uint32_t count_fitting_sites(const RowSizeModel& model, uint64_t size_bytes) const;
  /// Removes the first `site_count` sites, and returns them.
  SiteSlice take_sites(uint32_t site_count);
};

uint64_t sum_slice_sizes(std::span<const SiteSlice> slices, const RowSizeModel& model);

/// Returns the sites of the non-empty `slices` in one block; without a copy for one whole page.
std::shared_ptr<const SiteBlock> concatenate_sites(std::span<const SiteSlice> slices);

}  // namespace fidelis
