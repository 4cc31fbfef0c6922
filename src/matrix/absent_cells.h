#pragma once

#include <functional>
#include <vector>

#include "matrix/absent_samples.h"
#include "matrix/matrix_plan.h"

namespace fidelis {

/// Decides the absent cells of the rows of one block; docs/reference/matrix.md has the rules. Not
/// thread-safe.
class AbsenceResolver {
 public:
  /// Both arguments must outlive the resolver.
  AbsenceResolver(const MatrixPlan& plan, const RowBlock& block);

  /// Starts a row, which is not before the previous one. `split_allele` is as in MatrixRow.
  /// `sources` holds the batch_index and site_index of the row's records.
  template <typename Sources>
  void start_row(const Sources& sources, const NormalizedAllele* split_allele) {
    clear_row(split_allele);
    const auto has_samples = [&](const auto& source) {
      return plan_.batches[source.batch_index].sample_count > 0;
    };
    // How an unselected batch spells the allele must not change the cells of the others.
    const bool omits_unselected =
        split_allele != nullptr && std::ranges::any_of(sources, has_samples);
    for (const auto& source : sources) {
      const Record record = plan_.get_record(block_, source.batch_index, source.site_index);
      restrict_spelled_locus(record, &source == &*sources.begin());
      if (!omits_unselected || has_samples(source)) add_source(record, split_allele);
    }
  }

  /// The batch is not among the row's sources.
  Absence resolve_batch(uint32_t batch_index);
  /// For a source of the row. Returns kInsideBlocks or kUnknownOverlap if another of the batch's
  /// records reaches the row by FORMAT/LEN.
  std::optional<Absence> resolve_source(uint32_t batch_index, uint32_t site_index);
  /// False when resolve_source() returns nothing for any row.
  bool resolves_sources() const { return resolves_sources_; }
  /// Valid after a result for which has_derivation() holds, until the next call.
  const Derivation& get_derivation() const { return derivation_; }
  /// After a result of kDerived or kAssumed, returns the derivation in which the carriers of an
  /// overlapping allele are non-carriers of the row's, or nothing if no sample can differ.
  std::optional<Derivation> find_relaxed_derivation() const;
  /// After such a result, whether an overlapping allele may be another spelling of the row's, so
  /// that its carriers may add to AC.
  bool has_respelled_allele() const {
    return has_distant_spelling_ || std::ranges::any_of(overlaps_, &Overlap::is_respelled);
  }
  /// Extends `context` over the records that have decided whether an indel shifts into the row or
  /// out of it, for the batches that are resolved so far.
  void extend_over_shifts(PositionRange& context) const;
  /// Returns the batch's share of AN if all of
  /// its selected samples were called.
  uint32_t count_batch_alleles(uint32_t batch_index);
  /// The list that Derivation::length_range selects from. It grows from row to row.
  std::span<const Evidence> get_length_records(uint32_t batch_index) const {
    return cursors_[batch_index].length_records;
  }
  /// After a result of kAssumed, the calls before any evidence is applied.
  const std::shared_ptr<const ReferenceCalls>& get_assumed_calls(uint32_t batch_index) const {
    return cursors_[batch_index].reference.calls;
  }
  /// After a result of kAssumed, whether some of `sample_count` samples, whose reference calls give
  /// `calls`, are left out of AN for their unknown ploidy.
  bool lacks_ploidies(uint32_t batch_index, size_t sample_count, SiteTally calls) const {
    // On chrY, such a sample is taken to lack the contig.
    return calls.called_sample_count < sample_count &&
           (!cursors_[batch_index].contig->zones.is_chromosome_y() || is_ambiguous_code_);
  }

  /// False when lists_respelled_allele() holds for none of a row's `sources`. It needs no row.
  template <typename Sources>
  bool may_respell_row(const Sources& sources) const {
    return compares_spellings_ && std::ranges::any_of(sources, [&](const auto& source) {
             return has_indel(*block_.batches[source.batch_index].sites, source.site_index);
           });
  }
  /// Whether a batch among the row's sources has a record that passes the filters, and may spell an
  /// indel of the row at another position. Beyond the context, and in a query of one batch, that
  /// record needs a selected carrier. Requires may_respell_row().
  bool lists_respelled_allele(uint32_t batch_index);
  /// Whether a record of the batch other than its source `site_index` lists one of the row's
  /// alleles, so that the row lacks some of that allele's carriers.
  bool lists_allele_elsewhere(uint32_t batch_index, uint32_t site_index);
  /// After lists_allele_elsewhere(), whether one of such records passes the filters.
  bool has_allele_in_other_row(uint32_t site_index) const;
  /// After lists_allele_elsewhere(), returns those of such records that fail the filters, with the
  /// row's alleles that the source lacks as `overlapping_alleles`.
  std::vector<Evidence> list_filtered_alleles(uint32_t batch_index, uint32_t site_index);
  /// Whether the batch is a fixed site list whose source `site_index` did not test one of the row's
  /// alleles, so that its calls do not exclude that allele.
  bool has_untested_allele(uint32_t batch_index, uint32_t site_index);
  /// Whether the source `site_index` lacks an allele of the row, which its calls without reads do
  /// not exclude.
  bool needs_source_depths(uint32_t batch_index, uint32_t site_index);
  /// If the source `site_index` ends before an allele of the row, and other records state the
  /// batch's coverage, resolves which samples are called in the whole row, whatever their alleles.
  std::optional<Absence> resolve_further_bases(uint32_t batch_index, uint32_t site_index);

 private:
  struct OpenSite {
    uint32_t site_index = 0;
    int64_t end = 0;
    /// From this position on, the record reaches a row only by FORMAT/LEN.
    int64_t allele_end = 0;
  };
  struct BatchCursor {
    /// The sites before `next_site_index` that reach the row's position.
    std::vector<OpenSite> open_sites;
    uint32_t next_site_index = 0;
    std::vector<Evidence> length_records;
    /// The elements of `length_records` before this index end before the row.
    size_t first_length_index = 0;
    const ReferenceAssumption::Contig* contig = nullptr;
    ReferenceAssumption::CallRange reference;
  };
  /// A record of the batch that overlaps the row.
  struct Overlap {
    Evidence evidence;
    bool is_block = false;
    bool passes_filters = false;
    bool lists_allele = false;
    bool shares_position = false;
    /// Whether one of its alleles and one of the row's may be two estimates of one event.
    bool may_be_same_event = false;
    /// Whether may_be_same_indel() holds for one of its alleles and one of the row's.
    bool is_respelled = false;
    /// False for ALT=. and <*>.
    bool has_alleles = false;
    /// Whether it calls the row's repeat or copy number locus, and whether it does so in bases.
    bool is_row_locus = false;
    bool is_spelled_locus = false;
    /// The alleles whose carriers may carry one of the row's.
    AlleleSet ambiguous_alleles;
  };

  /// Returns how many of the batch's selected samples may have the contig.
  uint32_t count_contig_samples(uint32_t batch_index) const;

  void clear_row(const NormalizedAllele* split_allele);
  /// Keeps `spelled_locus_` only if the source `record` spells that locus too.
  void restrict_spelled_locus(const Record& record, bool is_first_source);
  void add_source(const Record& record, const NormalizedAllele* split_allele);
  void add_allele(const NormalizedAllele& allele);

  void open_site(uint32_t batch_index, uint32_t site_index);
  void find_overlaps(uint32_t batch_index, bool includes_length_only = true);
  Overlap describe_overlap(uint32_t batch_index, uint32_t site_index);
  void compare_alleles(const Record& record, Overlap& overlap);
  /// Whether a carrier of `allele` may lack the bases of the row, or spell them differently.
  bool overlaps_row(const NormalizedAllele& allele) const;
  bool is_spelled_row_locus(const Record& record) const;
  /// `record_alleles_` are those of `record`.
  bool is_symbolic_row_locus(const Record& record) const;
  /// Adds the alleles that may spell or contain an indel of the row at another position of its
  /// repeat, as ambiguous ones. These are in absent_shifts.cc.
  void add_shifted_overlaps(uint32_t batch_index);
  void add_shifted_alleles(uint32_t batch_index, const Record& record,
                           const NormalizedAllele& indel);
  /// Adds the indels and SNPs that may together spell an indel of the row.
  void add_haplotype_parts(uint32_t batch_index);
  /// Makes the carriers of such alleles and parts beyond the row's context missing. `absence` has a
  /// derivation.
  Absence omit_distant_carriers(uint32_t batch_index, Absence absence);
  /// Whether an overlapping record may complete an earlier indel to `allele`.
  bool has_completing_part(uint32_t batch_index, const NormalizedAllele& allele);
  /// Returns the record's alleles for which `is_part` holds, as evidence of that part.
  Evidence find_part_alleles(uint32_t batch_index, uint32_t site_index, HaplotypePart part,
                             const std::function<bool(const NormalizedAllele&)>& is_part);
  /// Returns the records of the batch that list `snp`, which is in the row's context.
  std::vector<Evidence> find_snp_records(uint32_t batch_index, const NormalizedAllele& snp);
  /// Inserts an overlap that only makes the carriers of its evidence missing.
  void add_ambiguous_overlap(uint32_t batch_index, Evidence evidence, bool is_respelled = false);
  /// Makes the parts of a compound allele of the row ambiguous and overlapping, if the batch lists
  /// all of them.
  void flag_composing_alleles(uint32_t batch_index);
  /// Appends the indels that may be parts of `whole`, from the records that end before the row.
  void add_preceding_parts(uint32_t batch_index, const NormalizedAllele& whole,
                           std::vector<NormalizedAllele>& parts);
  /// Whether a structural record of the batch may start in the part of the row beyond its context.
  bool may_have_later_overlap(uint32_t batch_index) const;
  /// Whether a sample's blocks may cover the row's context, and records beyond it decide its call.
  bool has_unknown_coverage(uint32_t batch_index) const;
  /// Whether the records that pass the filters cover the row's context without a gap.
  bool has_continuous_records() const;
  /// Appends the evidence for DerivationRule::kReferenceBlocks. Returns whether any covers a base.
  bool add_block_evidence();
  /// Completes a derivation whose evidence is its records, for the samples without a call in them.
  /// Returns false if no other record reaches the row by FORMAT/LEN.
  bool add_length_blocks(uint32_t batch_index);
  Absence choose_rule(uint32_t batch_index);
  /// Whether a record of the evidence has a call that a DerivedCall cannot describe.
  bool has_high_ploidy_evidence(uint32_t batch_index) const;
  /// Whether a record of the evidence has no genotypes, although its calls or its overlapping
  /// allele would decide.
  bool has_ungenotyped_evidence(uint32_t batch_index) const;
  /// Returns the result for a batch whose overlapping records give no calls.
  Absence report_uncalled_overlap(uint32_t batch_index) const;
  /// Sets BatchCursor::reference to the calls at the row.
  void find_reference_calls(uint32_t batch_index);
  std::optional<Absence> resolve_by_other_records(uint32_t batch_index);
  /// Whether the record's calls serve rule 2 for the row's position.
  bool excludes_row(uint32_t batch_index, const Overlap& overlap) const;
  /// Whether those calls then speak for all bases of the row.
  bool covers_row(uint32_t batch_index, const Overlap& overlap) const;
  /// Appends the evidence for DerivationRule::kOtherRecords. With `has_further_bases`, that
  /// includes the records in the row's later bases. Returns false if one of those fails the
  /// filters.
  bool add_record_evidence(uint32_t batch_index, bool has_further_bases);
  /// Whether a record that overlaps the row has no ALT allele and is no block, as in an all-sites
  /// VCF.
  bool has_base_records() const;
  /// Rule 2 for a batch with blocks, whose records at the position leave bases of the row to them.
  Absence resolve_by_records_and_blocks(uint32_t batch_index);
  Absence resolve_by_blocks(uint32_t batch_index);
  Absence resolve_unlisted(uint32_t batch_index);
  /// Sets the derivation to DerivationRule::kAssumedReference, with `overlaps_` as its evidence.
  Absence assume_reference(const std::shared_ptr<const ReferenceCalls>& calls);
  Absence report_undeclared() const;

  /// These examine a row beyond its context, and are in absent_span.cc.
  using SpanVisitor = std::function<Status(AbsenceResolver&)>;
  /// Returns the part of the row's span in which a record may stop the assumption.
  std::optional<std::vector<PositionRange>> list_examined_ranges(uint32_t batch_index,
                                                                 int64_t examined_end) const;
  /// Calls `visit_part` with a resolver for each block of `ranges`, after its find_overlaps().
  bool visit_span(uint32_t batch_index, std::vector<PositionRange> ranges,
                  const SpanVisitor& visit_part) const;
  Result<std::vector<EvidenceCells>> read_evidence(uint32_t batch_index, ScratchArena& arena) const;
  void set_final_calls(uint32_t batch_index, std::vector<DerivedCall> calls,
                       std::vector<DerivedCall> relaxed_calls);
  Absence resolve_span_by_records(uint32_t batch_index);
  Absence resolve_span_by_blocks(uint32_t batch_index);
  Absence resolve_unlisted_span(uint32_t batch_index);

  const MatrixPlan& plan_;
  const RowBlock& block_;
  std::vector<BatchCursor> cursors_;
  bool resolves_sources_ = false;
  bool compares_spellings_ = false;
  /// As MatrixPlan::is_ambiguous_code(). No sample is then taken to lack the contig.
  bool is_ambiguous_code_ = false;
  /// Whether `block_` is from a SpanReader, so that kMaxContextLength does not apply.
  bool has_whole_span_ = false;

  /// The row: its bases, the end of those in REF, its ALT alleles and, unless it is split,
  /// the POS of its records.
  PositionRange span_;
  int64_t reference_end_ = 0;
  std::vector<NormalizedAllele> alleles_;
  std::optional<int64_t> record_position_;
  bool is_symbolic_ = false;
  bool is_block_ = false;
  /// The span of the sources, if Record::is_spelled_locus() holds for all of them.
  std::optional<PositionRange> spelled_locus_;
  /// For extend_over_shifts().
  std::vector<int64_t> shift_positions_;

  std::vector<NormalizedAllele> record_alleles_;
  std::vector<Overlap> overlaps_;
  bool has_distant_spelling_ = false;
  Derivation derivation_;
  /// After set_final_calls(), the calls of find_relaxed_derivation(), if they differ.
  std::shared_ptr<const ReferenceCalls> relaxed_final_calls_;
  /// Keeps the results of set_final_calls() until the next row, since its cells point into them.
  std::vector<std::shared_ptr<const ReferenceCalls>> final_calls_;
};

}  // namespace fidelis
