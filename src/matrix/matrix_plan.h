#pragma once

#include <atomic>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "matrix/matrix_options.h"
#include "matrix/record.h"
#include "matrix/reference_assumption.h"
#include "matrix/row_block.h"
#include "matrix/sample_ploidies.h"
#include "matrix/span_reader.h"
#include "model/shard.h"

namespace fidelis {

class VariantMatches;

/// Whether the record's FILTER is other than ".". `sites` needs that column.
bool has_filter(const SiteBlock& sites, uint32_t site_index);

/// How the records of one batch enter the matrix of one query.
class BatchRules {
 public:
  /// `sample_indexes` are the selected samples, ascending.
  BatchRules(const std::shared_ptr<const proto::Manifest>& manifest,
             const std::vector<uint32_t>& sample_indexes, const MatrixOptions& options);

  /// With MatrixOptions::filter_names, `sites` needs its FILTER column.
  bool passes_filters(const SiteBlock& sites, uint32_t site_index) const {
    return !filter_indexes_ || has_listed_filter(sites, site_index);
  }
  /// As passes_filters(), but a block without a FILTER passes too: gVCF writers leave it empty.
  bool block_passes_filters(const SiteBlock& sites, uint32_t site_index) const;
  /// Whether the record fails the filters, and has one of `undecided_filter_indexes`.
  bool has_undecided_filter(const SiteBlock& sites, uint32_t site_index) const;
  /// False when the header defines none of the filter names.
  bool may_pass_filters() const { return !filter_indexes_ || !filter_indexes_->empty(); }

  /// Whether the header declares <NON_REF> or <*>.
  bool declares_block_allele() const;
  /// Whether the header names a human assembly.
  bool states_assembly() const;
  /// Whether the batch has records on `contig`, and its header makes that a code of PLINK.
  bool has_coded_records(std::string_view contig) const;

  /// Whether a record with a structural allele may start in `range` of `contig`.
  bool may_have_structural_start(std::string_view contig, PositionRange range) const;

  const std::string& get_name() const { return manifest_->batch_name(); }
  Error add_batch_name(const Error& error) const;
  /// As the functions of these names, with the batch's name in their errors.
  Result<FieldCells> read_genotypes(const CellBlock& cells, uint32_t site_index,
                                    ScratchArena& arena) const;
  Result<EvidenceCells> read_evidence_cells(const BatchRows& rows, uint32_t site_index,
                                            ScratchArena& arena) const;

  /// As Record::is_reference_block(), but false for the monomorphic loci of a batch whose profile
  /// shows that it has no block.
  bool is_reference_block(const Record& record) const;

  /// Adds the coverage depth to `schema` if the batch may describe its coverage. Call it for a
  /// query that derives cells, once `has_reference_blocks` is final.
  void select_coverage_fields(RowForm row_form);

  RecordSchema schema;
  SamplePloidies ploidies;
  /// 0 for a batch that only contributes rows.
  uint32_t sample_count = 0;
  /// The query's value, or else the batch's; absent when neither has one.
  std::optional<Unlisted> unlisted;
  /// Set when `unlisted` is kReference.
  std::shared_ptr<const ReferenceAssumption> assumption;
  /// Whether the batch was ingested with Unlisted::kMissing, whatever the query's value. For a
  /// batch of a version without declarations, the query's value counts.
  bool has_fixed_sites = false;
  /// Whether the batch was ingested with one sample, whose FORMAT/LEN is then the record's span.
  bool has_one_sample = false;
  /// Its derived and assumed calls are then phased too.
  bool is_fully_phased = false;
  bool has_reference_blocks = false;
  /// False while the manifest lacks that flag, and the records have not been probed for it.
  bool is_block_flag_known = false;
  /// Whether the batch has blocks despite Unlisted::kReference, and they may be monomorphic loci,
  /// so that the samples between them may be reference.
  bool has_ambiguous_blocks = false;
  /// Also true where only the header tells: for FORMAT/LEN, for a monomorphic locus, and for a
  /// manifest without a profile.
  bool may_have_reference_blocks = false;
  /// Set by mask_absent_fields(). It is true once that has given its warning.
  std::shared_ptr<std::atomic<bool>> has_reported_absent_field;
  /// For a batch without selected samples, the dictionary indexes of the FILTERs that a withdrawal
  /// has renamed, if the query's list may have their former names.
  std::vector<int32_t> undecided_filter_indexes;
  /// Null unless MatrixPlan::span_reader searches the batch for distant shifts.
  std::shared_ptr<const proto::ShiftRanges> shift_ranges;
  /// By contig, structural starts that the manifest may lack, from find_structural_starts().
  std::map<std::string, std::set<int64_t>, std::less<>> scanned_structural_starts;

 private:
  bool has_listed_filter(const SiteBlock& sites, uint32_t site_index) const;

  std::shared_ptr<const proto::Manifest> manifest_;
  /// Dictionary indexes, and -1 for ".".
  std::optional<std::vector<int32_t>> filter_indexes_;
};

/// The matrix of one query. Thread-safe once made.
struct MatrixPlan {
  RowForm row_form = RowForm::kStored;
  /// One per element of RowBlock::batches.
  std::vector<BatchRules> batches;
  /// Indexed by RowBlock::contig_index.
  std::span<const proto::Contig> contigs;
  /// Set when the blocks may have rows or alleles outside these requested regions.
  std::optional<RegionSet> regions;
  std::optional<Shard> shard;
  /// Of all batches.
  uint32_t sample_count = 0;
  FrequencyFilter frequency_filter;
  /// Unless it is null, only these split rows are requested.
  std::shared_ptr<const VariantMatches> variants;
  /// Whether the blocks have their context. Without it, every absent cell is unlisted.
  bool has_context = false;
  /// Whether a stored or merged row is judged with its batches' other records of its alleles. The
  /// blocks then include their context, also where `has_context` leaves it unused otherwise.
  bool compares_stored_records = false;
  /// Null unless the query reads calls with their context.
  std::shared_ptr<SpanReader> span_reader;
  /// Set by a probe before the scan's first block: the rows that start elsewhere fail the filter,
  /// and may lack their records or their context.
  mutable std::optional<RegionSet> candidate_positions;
  /// Set once a row has left AF undefined for lack of a declaration.
  mutable std::atomic<bool> has_undeclared_cells = false;
  /// Set once a PGEN has a row whose missing calls bias its frequency, as by kBiasedPgenWarning.
  mutable std::atomic<bool> has_biased_pgen_rows = false;

  /// Whether the contig is read as PLINK's code of chrY or chrM, but may be an autosome.
  bool is_ambiguous_code(std::string_view contig) const;
  /// Errors: kFailedPrecondition for such a contig. `subject` is what needs to know its meaning.
  Status check_contig_code(std::string_view contig, std::string_view subject) const;
  /// Returns the number of selected samples that have the contig.
  uint32_t count_contig_samples(std::string_view contig) const;
  /// Returns the ploidy of a row in which no selected sample has a call.
  uint8_t find_uncalled_ploidy(uint32_t contig_index, int64_t position) const;

  /// Whether a sample's call in a record's row may be in an earlier record, with FORMAT/LEN.
  bool has_block_lengths() const;
  /// Whether a cell may come from other records than those of its row.
  bool derives_cells() const { return has_context && (batches.size() > 1 || has_block_lengths()); }
  bool includes_context() const { return has_context || compares_stored_records; }

  /// A user of AbsenceResolver must check it before it returns a row.
  Status get_status() const { return span_reader ? span_reader->get_status() : Status(); }

  Record get_record(const RowBlock& block, uint32_t batch_index, uint32_t site_index) const {
    return {*block.batches[batch_index].sites, site_index, batches[batch_index].schema};
  }
  /// Calls `visit_record` with the batch index and the site index of each record of a stored row
  /// that passes the filters.
  template <typename Visitor>
  void visit_records(const RowBlock& block, uint32_t row_index, const Visitor& visit_record) const {
    for (uint32_t batch_index = 0; batch_index < batches.size(); ++batch_index) {
      const BatchRows& rows = block.batches[batch_index];
      const uint32_t site_index = rows.site_indexes[row_index];
      if (site_index != kNoSite && batches[batch_index].passes_filters(*rows.sites, site_index)) {
        visit_record(batch_index, site_index);
      }
    }
  }
  /// Calls `visit_batch` with the index of each batch that has samples, and is not among the
  /// ascending `sources`.
  template <typename Sources, typename Visitor>
  void visit_absent_batches(const Sources& sources, const Visitor& visit_batch) const {
    auto source = sources.begin();
    for (uint32_t batch_index = 0; batch_index < batches.size(); ++batch_index) {
      if (source != sources.end() && source->batch_index == batch_index) {
        ++source;
      } else if (batches[batch_index].sample_count > 0) {
        visit_batch(batch_index);
      }
    }
  }
  /// The rows of `block` before this position belong to earlier shards.
  int64_t get_shard_start(const RowBlock& block) const {
    return shard && shard->start_contig == contigs[block.contig_index].name()
               ? shard->start_position
               : std::numeric_limits<int64_t>::min();
  }
  /// Whether a row's `range`, on the contig of `block`, starts in the shard and overlaps the
  /// requested regions.
  bool is_requested(const RowBlock& block, PositionRange range) const {
    if (range.start < get_shard_start(block)) return false;
    const auto overlaps = [&](const std::optional<RegionSet>& set, PositionRange query) {
      return !set ||
             !find_overlapping_ranges(set->get_ranges(contigs[block.contig_index].name()), query)
                  .empty();
    };
    return overlaps(regions, range) &&
           overlaps(candidate_positions, {range.start, range.start + 1});
  }
};

}  // namespace fidelis
