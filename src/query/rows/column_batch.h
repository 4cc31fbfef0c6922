#pragma once

#include <list>
#include <memory>
#include <vector>

#include "formats/vcf/output_record.h"
#include "matrix/format_column.h"
#include "query/output/view/view_plan.h"

namespace fidelis {

/// Whole INFO pairs of each row.
struct InfoPart {
  /// kNoKey when a row may have several pairs, of any keys.
  int32_t key_index = kNoKey;
  const ByteColumn* pairs = nullptr;
  /// For pairs that follow from the allele counts: by row, its value of `pairs`, of which a few
  /// samples have only a few. Otherwise empty.
  std::span<const uint32_t> entry_indexes;

  ByteSpan get_pairs(size_t row_index) const {
    return pairs->get_value(entry_indexes.empty() ? row_index : entry_indexes[row_index]);
  }
};

/// A returned field of a stored FORMAT.
struct StoredField {
  OutputField field;
  /// Its cells are at `offset` from these, by row.
  const uint8_t* const* rows = nullptr;
  size_t offset = 0;
};

/// The output rows of a block, by column, with the indexes of the output header. The BCF writer and
/// the arrays work on these: for a few samples, an OutputRecord per row costs several times the
/// decoding. It refers to the cells of its block.
struct ColumnBatch {
  int32_t contig_index = 0;
  /// One site per row. Its INFO is the stored one.
  std::shared_ptr<const SiteBlock> sites;
  /// A row's INFO is the concatenation of its values in these.
  std::vector<InfoPart> info;
  std::vector<uint16_t> info_pair_counts;
  uint32_t sample_count = 0;
  /// By the columns of the block's cells. Empty for merged rows.
  std::vector<FormatColumn> fields;
  /// By row, after Scan::pack_genotypes().
  std::vector<PackedRow> packed_rows;
  /// Whether all `fields` have the same `rows`, which are slots (codec/site_cells.h).
  bool has_site_slots = false;
  /// By SiteBlock::formats.
  std::vector<std::vector<StoredField>> formats;

  /// These own what is not part of the block.
  std::list<ByteColumn> computed_pairs;
  std::list<std::vector<uint32_t>> entry_indexes;
  std::list<std::vector<const uint8_t*>> gathered_rows;

  size_t get_row_count() const { return info_pair_counts.size(); }
  /// Sets all of `site` but the spans.
  void set_site_numbers(size_t row_index, OutputSite& site) const {
    site.contig_index = contig_index;
    site.position = sites->positions[row_index];
    site.reference_length = sites->reference_lengths[row_index];
    site.quality_bits = sites->quality_bits[row_index];
    site.allele_count = sites->allele_counts[row_index];
    site.info_pair_count = info_pair_counts[row_index];
  }
};

enum class InfoParts : uint8_t {
  /// One per key where the stored INFO is by key.
  kByKey,
  /// Adjacent computed keys may share a part, which is faster to concatenate.
  kFewest,
};

/// For a `plan` whose mode is not SiteMode::kMerged: drops the rows that its shard and filters
/// exclude, and recomputes INFO. Errors: those of ViewPlan::check_contig_index().
Result<ColumnBatch> make_column_batch(const ViewPlan& plan, const RowBlock& block,
                                      InfoParts parts = InfoParts::kFewest);

}  // namespace fidelis
