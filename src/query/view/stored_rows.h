#pragma once

#include <span>
#include <vector>

#include "matrix/allele_counts.h"
#include "query/view/computed_info.h"

namespace fidelis {

/// A returned field of a stored FORMAT.
struct StoredField {
  OutputField field;
  /// Its cells, by site.
  const uint8_t* const* rows = nullptr;
};

struct StoredRow {
  uint32_t site_index = 0;
  /// Into StoredRows::get_formats().
  uint32_t format_index = 0;
  /// With the stored INFO.
  OutputSite site;
  /// As from count_row_alleles(), where they are needed.
  std::span<const uint32_t> allele_counts;
};

/// Reads the rows of a scan of one batch straight from the block's columns. It is inline, because a
/// few calls per row would cost a one-sample scan more than its decoding. Not thread-safe.
class StoredRows {
 public:
  /// `plan` has one batch. Both arguments must outlive the reader.
  StoredRows(const ViewPlan& plan, const RowBlock& block);

  const std::vector<std::vector<StoredField>>& get_formats() const { return formats_; }

  /// Calls `visit_row` with each output row as a StoredRow, and returns its first error.
  template <typename Visitor>
  [[gnu::always_inline]] Status visit_rows(const Visitor& visit_row) {
    // Copies, which the visitor's byte stores cannot alias.
    const ColumnAddresses columns = addresses_;
    for (uint32_t index = first_site_index_, site_count = sites_.get_site_count();
         index < site_count; ++index) {
      if (!rules_.passes_filters(sites_, index)) continue;
      const uint32_t allele_count = columns.allele_counts[index];
      const std::span<const uint32_t> allele_counts = count_alleles(index, allele_count);
      if (is_non_reference_only_ &&
          !may_have_carrier(allele_count, allele_counts, !allele_counts.empty()))
        continue;
      const StoredRow row{.site_index = index,
                          .format_index = columns.format_indexes[index],
                          .site = {.contig_index = contig_index_,
                                   .position = columns.positions[index],
                                   .reference_length = columns.reference_lengths[index],
                                   .quality_bits = columns.quality_bits[index],
                                   .allele_count = allele_count,
                                   .info_pair_count = columns.pair_counts[index],
                                   .id = columns.ids.get_value(index),
                                   .alleles = columns.alleles.get_value(index),
                                   .filters = columns.filters.get_value(index),
                                   .info = columns.info.get_value(index)},
                          .allele_counts = allele_counts};
      [[clang::always_inline]] FIDELIS_TRY(visit_row(row));
    }
    return {};
  }

  /// Whether the stored INFO has to pass through write_subset_info().
  bool recomputes_info() const { return recomputes_info_; }

 private:
  struct ByteColumnAddresses {
    const uint32_t* offsets;
    const uint8_t* bytes;

    ByteSpan get_value(size_t index) const {
      return {bytes + offsets[index], bytes + offsets[index + 1]};
    }
  };
  struct ColumnAddresses {
    const int64_t* positions;
    const uint32_t* reference_lengths;
    const uint32_t* quality_bits;
    const uint32_t* format_indexes;
    const uint16_t* allele_counts;
    const uint16_t* pair_counts;
    ByteColumnAddresses ids;
    ByteColumnAddresses alleles;
    ByteColumnAddresses filters;
    ByteColumnAddresses info;
  };
  /// This many counts are cleared by one store.
  static constexpr size_t kUsualAlleleCount = 4;

  static ColumnAddresses get_addresses(const SiteBlock& sites, const InfoColumn& info);

  FieldCells convert_local_genotypes(uint32_t site_index);

  [[gnu::always_inline]] std::span<const uint32_t> count_alleles(size_t site_index,
                                                                 size_t allele_count) {
    if (!counts_alleles_) return {};
    const FieldCells cells = genotypes_ != nullptr ? FieldCells{genotypes_->shapes[site_index],
                                                                genotypes_->rows[site_index]}
                                                   : convert_local_genotypes(site_index);
    const TypedValue codes = cells.get_cells(sample_count_);
    if (!codes.is_integer()) return {};
    const std::span counts(allele_counts_.data(), allele_count);
    std::fill_n(counts.data(), kUsualAlleleCount, 0);
    if (allele_count > kUsualAlleleCount) std::ranges::fill(counts, 0);
    add_calls(codes, counts);
    return counts;
  }

  const SiteBlock& sites_;
  const CellBlock& cells_;
  const BatchRules& rules_;
  const ColumnAddresses addresses_;
  const int32_t contig_index_;
  const uint32_t first_site_index_;
  const size_t sample_count_;
  const bool is_non_reference_only_;
  const bool recomputes_info_;
  const bool counts_alleles_;
  /// By SiteBlock::formats.
  std::vector<std::vector<StoredField>> formats_;
  /// Null when GT is not read.
  const FieldColumn* genotypes_ = nullptr;
  ScratchArena arena_;
  std::vector<uint32_t> allele_counts_;
};

}  // namespace fidelis
