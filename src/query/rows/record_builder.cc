#include "query/rows/record_builder.h"

#include <algorithm>
#include <numeric>

#include "matrix/allele_counts.h"
#include "matrix/allele_split.h"
#include "matrix/frequency_filter.h"
#include "matrix/matrix_rows.h"
#include "matrix/repeated_sources.h"
#include "matrix/undecided_mask.h"
#include "query/rows/cell_merger.h"
#include "query/rows/info_merger.h"
#include "query/rows/site_merger.h"

namespace fidelis {
namespace {

/// Builds the records of SiteMode::kMerged.
class RecordBuilder {
 public:
  RecordBuilder(const ViewPlan& plan, const RowBlock& block,
                const std::function<Status(const OutputRecord&)>& visit_record)
      : plan_(plan),
        block_(block),
        visit_record_(visit_record),
        site_merger_(plan, block),
        info_merger_(plan, block),
        packed_runs_(plan.packs_calls ? std::make_unique<PackedRunBuilder>(*plan.matrix, block)
                                      : nullptr),
        derived_cells_(plan, block, packed_runs_.get()),
        cell_merger_(plan, block),
        repeats_(*plan.matrix, block),
        reads_cells_(plan.options.reads_cells()),
        checks_mask_fields_(plan.options.matrix.mask.has_minimum()) {
    for (size_t index = 0; packed_runs_ && index < plan.batches.size(); ++index)
      record_.run_sample_counts.push_back(plan.batches[index].sample_count);
  }

  Status visit_row(const MatrixRow& listed_row) {
    arena_.release_bytes();
    const MatrixRow& row = select_sources_with_samples(listed_row) ? sampled_row_ : listed_row;
    if (checks_mask_fields_) {
      for (const SiteSource& source : row.sources)
        FIDELIS_TRY(check_mask_fields(*plan_.matrix, block_, source.batch_index, source.site_index,
                                      arena_));
    }
    const bool filters_frequency = plan_.matrix->frequency_filter.is_active();
    const bool needs_counts = plan_.counts_alleles || filters_frequency;
    repeated_allele_.reset();
    if (needs_counts || plan_.options.writes_pgen) FIDELIS_TRY(count_repeated_alleles(row));
    const bool has_other_calls = repeated_allele_ && repeated_allele_->has_other_calls;
    if (packed_runs_) FIDELIS_TRY(packed_runs_->start_row(row));
    if (needs_counts || plan_.options.is_non_reference_only) {
      const bool has_all_genotypes = FIDELIS_TRY(count_alleles(row));
      if (row.sources.empty()) allele_counts_.resize(row.allele_count);
      if (plan_.options.is_non_reference_only &&
          !may_have_carrier(row.allele_count, allele_counts_, has_all_genotypes)) {
        return {};
      }
    }
    if (reads_cells_) FIDELIS_TRY(derived_cells_.derive_cells(listed_row));
    AbsentSamples absent_samples = derived_cells_.get_samples();
    absent_samples.defines_frequency &= !has_other_calls;
    if (needs_counts && absent_samples.called_allele_count > 0) {
      allele_counts_.resize(row.allele_count);
      allele_counts_[0] += absent_samples.called_allele_count;
    }
    if (needs_counts && !allele_counts_.empty())
      allele_counts_[0] -= derived_cells_.get_removed_reference_count();
    if (filters_frequency && !FIDELIS_TRY(passes_filter(listed_row, absent_samples))) return {};
    if (plan_.options.writes_pgen)
      FIDELIS_TRY(check_pgen_row(listed_row, absent_samples, has_other_calls));
    merge_site_columns(listed_row, row.sources, absent_samples);
    if (packed_runs_) {
      record_.packed_runs = packed_runs_->get_runs();
    } else if (const Status status =
                   cell_merger_.merge_cells(row, derived_cells_.get_fields(), record_);
               !status) {
      return status.get_error().add_context(fmt::format(
          "{}:{}", plan_.header.contig_names[record_.site.contig_index], row.position + 1));
    }
    return visit_record_(record_);
  }

 private:
  bool has_samples(const SiteSource& source) const {
    return plan_.batches[source.batch_index].sample_count > 0;
  }

  void merge_site_columns(const MatrixRow& row, std::span<const SiteSource> sampled_sources,
                          const AbsentSamples& absent_samples) {
    if (row.hidden_batch_indexes.empty()) {
      site_merger_.merge_site(row, sampled_sources, record_.site);
      return info_merger_.merge_info(row, allele_counts_, absent_samples, record_.site);
    }
    visible_row_ = row;
    visible_row_.hidden_batch_indexes.clear();
    std::erase_if(visible_row_.sources, [&](const SiteSource& source) {
      return std::ranges::binary_search(row.hidden_batch_indexes, source.batch_index);
    });
    std::vector<SiteSource> sources = visible_row_.sources;
    std::erase_if(sources, [&](const SiteSource& source) { return !has_samples(source); });
    merge_site_columns(visible_row_, sources, absent_samples);
  }

  /// Sets `sampled_row_`, which may have no source. Returns false if it would equal `row`.
  bool select_sources_with_samples(const MatrixRow& row) {
    const auto lacks_samples = [&](const SiteSource& source) { return !has_samples(source); };
    if (std::ranges::none_of(row.sources, lacks_samples)) return false;
    sampled_row_ = row;
    std::erase_if(sampled_row_.sources, lacks_samples);
    return true;
  }

  /// Sets `allele_counts_`, as count_row_alleles(). `row` is the current one of `packed_runs_`.
  Result<bool> count_alleles(const MatrixRow& row) {
    if (packed_runs_) return packed_runs_->count_alleles(row, allele_counts_);
    return count_row_alleles(*plan_.matrix, block_, row, allele_counts_, arena_);
  }

  /// Sets `repeated_allele_` if a batch lists an allele of `row` in another record too.
  Status count_repeated_alleles(const MatrixRow& row) {
    if (row.repeated_allele != nullptr)
      return sum_repeated_sources(row.repeated_allele->sources,
                                  row.repeated_allele->repeated_sources);
    if (!plan_.matrix->compares_stored_records) return {};
    std::vector<AlleleSource> repeated_sources;
    for (const SiteSource& source : row.sources) {
      std::ranges::copy(repeats_.find_sources(source.batch_index, source.site_index),
                        std::back_inserter(repeated_sources));
    }
    if (repeated_sources.empty()) return {};
    std::vector<AlleleSource> sources;
    sources.reserve(row.sources.size());
    for (const SiteSource& source : row.sources)
      sources.push_back({source.batch_index, source.site_index});
    return sum_repeated_sources(sources, repeated_sources);
  }

  Status sum_repeated_sources(std::span<const AlleleSource> sources,
                              std::span<const AlleleSource> repeated_sources) {
    std::vector<RepeatedAllele::Tally> tallies;
    for (const auto part : {sources, repeated_sources}) {
      for (const AlleleSource& source : part) tallies.push_back(FIDELIS_TRY(tally_source(source)));
    }
    repeated_allele_ = RepeatedAllele::sum_tallies(tallies, sources.size());
    return {};
  }

  /// An `allele_index` of 0 counts the record's ALT alleles together.
  Result<RepeatedAllele::Tally> tally_source(const AlleleSource& source) {
    const auto [batch_index, site_index, allele_index] = source;
    const MatrixRow row{
        .sources = {{batch_index, site_index}},
        .allele_count = block_.batches[batch_index].sites->allele_counts[site_index]};
    if (!has_samples(row.sources[0])) return RepeatedAllele::Tally{batch_index};
    FIDELIS_TRY(check_mask_fields(*plan_.matrix, block_, batch_index, site_index, arena_));
    if (packed_runs_) FIDELIS_TRY(packed_runs_->start_row(row));
    if (!FIDELIS_TRY(count_alleles(row))) return RepeatedAllele::Tally{batch_index};
    const uint32_t total = std::reduce(allele_counts_.begin(), allele_counts_.end());
    return RepeatedAllele::Tally{
        batch_index, allele_index == 0 ? total - allele_counts_[0] : allele_counts_[allele_index],
        total, plan_.batches[batch_index].sample_count - FIDELIS_TRY(count_source_calls(source))};
  }

  /// Returns the complete calls of a source with genotypes, which `packed_runs_` has as its row.
  Result<uint32_t> count_source_calls(const AlleleSource& source) {
    const BatchRows& rows = block_.batches[source.batch_index];
    const uint32_t allele_count = rows.sites->allele_counts[source.site_index];
    if (packed_runs_)
      return count_complete_calls(*packed_runs_->get_runs()[source.batch_index].calls,
                                  allele_count);
    const FieldCells genotypes =
        FIDELIS_TRY(plan_.matrix->batches[source.batch_index].read_genotypes(
            rows.cells, source.site_index, arena_));
    return count_complete_calls(genotypes.get_cells(rows.cells.sample_count), allele_count);
  }

  bool is_variant_row(const MatrixRow& row) const {
    const SiteSource& source = row.sources[0];
    return row.allele_count > 1 &&
           !plan_.matrix->get_record(block_, source.batch_index, source.site_index)
                .is_reference_block();
  }

  /// A PGEN has no AF that could be left undefined, and PLINK 2 computes one from the row's calls.
  Status check_pgen_row(const MatrixRow& row, const AbsentSamples& absent_samples,
                        bool has_other_calls) const {
    const MatrixPlan& matrix = *plan_.matrix;
    // The lack of a declaration has its own warning.
    const bool is_biased = has_other_calls || absent_samples.omitted_allele_count > 0 ||
                           absent_samples.has_uncallable_batch ||
                           absent_samples.respelled_source_allele_count > 0 ||
                           absent_samples.has_unknown_ploidy || absent_samples.has_empty_filter ||
                           absent_samples.has_incomplete_source;
    if (is_biased && is_variant_row(row)) matrix.has_biased_pgen_rows = true;
    if (matrix.row_form == RowForm::kSplit ||
        (absent_samples.other_row_count == 0 && !absent_samples.has_split_allele) ||
        !is_variant_row(row))
      return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "a PGEN cannot hold {}:{}, because a batch has its calls in another row, so "
                      "that PLINK 2 would compute a wrong frequency; give --split-alleles",
                      matrix.contigs[block_.contig_index].name(), row.position + 1);
  }

  Result<bool> passes_filter(const MatrixRow& row, const AbsentSamples& absent_samples) {
    if (allele_counts_.empty() || !is_variant_row(row)) return false;
    const uint32_t total = std::reduce(allele_counts_.begin(), allele_counts_.end());
    uint32_t complete_call_count = 0;
    if (plan_.matrix->frequency_filter.max_missing_fraction)
      complete_call_count = FIDELIS_TRY(derived_cells_.count_row_complete_calls(row, arena_));
    std::optional<uint32_t> min_alternate_count;
    if (row.allele_count > 2)
      min_alternate_count = std::ranges::min(std::span(allele_counts_).subspan(1));
    return passes_frequency_filter(
        *plan_.matrix,
        {plan_.matrix->contigs[block_.contig_index].name(), row.position, total - allele_counts_[0],
         total, absent_samples, complete_call_count, min_alternate_count, repeated_allele_});
  }

  const ViewPlan& plan_;
  const RowBlock& block_;
  const std::function<Status(const OutputRecord&)>& visit_record_;
  SiteMerger site_merger_;
  InfoMerger info_merger_;
  const std::unique_ptr<PackedRunBuilder> packed_runs_;
  DerivedCells derived_cells_;
  CellMerger cell_merger_;
  RepeatedSourceIndex repeats_;
  const bool reads_cells_;
  const bool checks_mask_fields_;
  ScratchArena arena_;
  std::vector<uint32_t> allele_counts_;
  MatrixRow sampled_row_;
  /// Keeps the alleles of `record_` alive.
  MatrixRow visible_row_;
  std::optional<RepeatedAllele> repeated_allele_;
  OutputRecord record_;
};

}  // namespace

Status visit_column_records(const ViewPlan& plan, const ColumnBatch& batch, ColumnJoiner& info,
                            const std::function<Status(const OutputRecord&)>& visit_record) {
  const SiteBlock& sites = *batch.sites;
  // One per format, which changes every few rows.
  std::vector<OutputRecord> records(batch.formats.size());
  ScratchArena arena;
  JoinedRows info_rows{};
  for (size_t row = 0; row < batch.get_row_count(); ++row) {
    const std::vector<StoredField>& fields = batch.formats[sites.format_indexes[row]];
    OutputRecord& record = records[sites.format_indexes[row]];
    if (record.run_sample_counts.empty()) {
      record.run_sample_counts = {plan.sample_count};
      for (const StoredField& stored : fields) record.fields.push_back(stored.field);
      record.runs.resize(fields.size());
    }
    CellRun* run = record.runs.data();
    for (const StoredField& stored : fields) *run++ = {stored.rows[row] + stored.offset, false};
    if (!plan.sample_order.empty()) {
      arena.release_bytes();
      reorder_samples(plan.sample_order, arena, record);
    }
    if (!batch.packed_rows.empty()) record.packed_runs.assign(1, {&batch.packed_rows[row]});
    constexpr size_t kTileRowCount = ColumnJoiner::kTileRowCount;
    if (row % kTileRowCount == 0)
      info_rows = info.join_tile(row, std::min(kTileRowCount, batch.get_row_count() - row));
    // Filled in place: a copy of a struct that was just written member by member stalls.
    OutputSite& site = record.site;
    batch.set_site_numbers(row, site);
    site.id = sites.ids.get_value(row);
    site.alleles = sites.alleles.get_value(row);
    site.filters = sites.filters.get_value(row);
    site.info = info_rows.get_row(row % kTileRowCount);
    FIDELIS_TRY(visit_record(record));
  }
  return {};
}

Status visit_block_records(const ViewPlan& plan, const RowBlock& block,
                           const std::function<Status(const OutputRecord&)>& visit_record) {
  if (plan.site_mode != SiteMode::kMerged) {
    const ColumnBatch batch = FIDELIS_TRY(make_column_batch(plan, block));
    ColumnJoiner info;
    for (const InfoPart& part : batch.info) info.add_column(*part.pairs, part.entry_indexes);
    return visit_column_records(plan, batch, info, visit_record);
  }
  FIDELIS_TRY(plan.check_contig_index(block.contig_index));
  RecordBuilder builder(plan, block, visit_record);
  return visit_matrix_rows(*plan.matrix, block,
                           [&](const MatrixRow& row) { return builder.visit_row(row); });
}

}  // namespace fidelis
