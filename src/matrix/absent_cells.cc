#include "matrix/absent_cells.h"

#include <algorithm>
#include <functional>

#include "matrix/allele_relation.h"
#include "matrix/symbolic_allele.h"

namespace fidelis {
namespace {

/// Returns those of `alleles` that may contain one of `parts`.
AlleleSet find_containing_alleles(std::span<const NormalizedAllele> alleles,
                                  std::span<const NormalizedAllele> parts) {
  AlleleSet containing;
  for (size_t index = 0; index < alleles.size(); ++index) {
    if (std::ranges::any_of(parts, std::bind_front(may_contain_allele, std::cref(alleles[index]))))
      containing.add_allele(index + 1);
  }
  return containing;
}

bool is_substitution(const NormalizedAllele& allele) {
  return allele.kind == AlleleKind::kSequence && allele.reference.size() == allele.alternate.size();
}

}  // namespace

AbsenceResolver::AbsenceResolver(const MatrixPlan& plan, const RowBlock& block)
    : plan_(plan), block_(block), cursors_(plan.includes_context() ? plan.batches.size() : 0) {
  is_ambiguous_code_ =
      plan.has_context && plan.is_ambiguous_code(plan.contigs[block.contig_index].name());
  for (size_t index = 0; index < cursors_.size(); ++index) {
    const auto& shift_ranges = plan.batches[index].shift_ranges;
    compares_spellings_ |= index > 0 || (shift_ranges && !shift_ranges->respelled_ranges().empty());
    resolves_sources_ |=
        plan.has_context && plan.batches[index].schema.fields.block_length.has_value();
    if (const auto& assumption = plan.batches[index].assumption) {
      cursors_[index].contig = assumption->find_contig(plan.contigs[block.contig_index].name());
    }
  }
}

uint32_t AbsenceResolver::count_contig_samples(uint32_t batch_index) const {
  const BatchRules& rules = plan_.batches[batch_index];
  const PloidyZones zones(plan_.contigs[block_.contig_index].name(), 0, plan_.contigs);
  return zones.is_chromosome_y() && !is_ambiguous_code_
             ? rules.ploidies.get_chromosome_y_sample_count()
             : rules.sample_count;
}

void AbsenceResolver::clear_row(const NormalizedAllele* split_allele) {
  alleles_.clear();
  final_calls_.clear();
  shift_positions_.clear();
  record_position_.reset();
  is_symbolic_ = false;
  is_block_ = false;
  spelled_locus_.reset();
  span_.end = reference_end_ = std::numeric_limits<int64_t>::min();
  if (split_allele == nullptr) return;
  span_.start = split_allele->position;
  span_.end = split_allele->end;
  reference_end_ = span_.start + std::ssize(split_allele->reference);
  add_allele(*split_allele);
}

void AbsenceResolver::restrict_spelled_locus(const Record& record, bool is_first_source) {
  if (cursors_.empty()) return;
  if (is_first_source) spelled_locus_ = {record.get_position(), record.get_end()};
  if (!is_spelled_row_locus(record)) spelled_locus_.reset();
}

void AbsenceResolver::add_source(const Record& record, const NormalizedAllele* split_allele) {
  if (cursors_.empty()) return;
  // An END that locates a partner breakend does not extend the row.
  const bool is_point = has_partner_end(record);
  if (split_allele != nullptr) {
    if (is_point) span_.end = std::min(span_.end, reference_end_);
    return;
  }
  // The records of a stored row all have the same alleles.
  if (record_position_ && plan_.row_form == RowForm::kStored) return;
  record_position_ = record.get_position();
  is_block_ = record.is_reference_block();
  reference_end_ = std::max(reference_end_, record.get_reference_end());
  span_ = {record.get_position(), std::max(span_.end, reference_end_)};
  record.normalize_alleles(record_alleles_);
  const int64_t former_end = span_.end;
  for (const NormalizedAllele& allele : record_alleles_) add_allele(allele);
  if (is_point) span_.end = former_end;
}

void AbsenceResolver::add_allele(const NormalizedAllele& allele) {
  if (allele.kind == AlleleKind::kUnspecified || std::ranges::count(alleles_, allele) > 0) return;
  alleles_.push_back(allele);
  span_.end = std::max(span_.end, allele.end);
  is_symbolic_ |= allele.is_symbolic();
}

Absence AbsenceResolver::resolve_batch(uint32_t batch_index) {
  if (!plan_.has_context) return report_undeclared();
  if (is_block_) return Absence::kOtherAlleles;
  const Absence absence = choose_rule(batch_index);
  if (absence == Absence::kDerived && has_high_ploidy_evidence(batch_index))
    return Absence::kUnknownPloidy;
  if (!has_derivation(absence)) return absence;
  return has_ungenotyped_evidence(batch_index) ? report_uncalled_overlap(batch_index)
                                               : omit_distant_carriers(batch_index, absence);
}

Absence AbsenceResolver::report_uncalled_overlap(uint32_t batch_index) const {
  const BatchRules& rules = plan_.batches[batch_index];
  // A batch without genotypes would not count if it had a carrier either.
  return rules.assumption && !rules.has_reference_blocks && rules.schema.fields.has_genotypes()
             ? Absence::kUncalledOverlap
             : Absence::kNotCalled;
}

bool AbsenceResolver::has_high_ploidy_evidence(uint32_t batch_index) const {
  const std::optional<FieldId> field_id = plan_.batches[batch_index].schema.fields.genotype;
  const SiteBlock& sites = *block_.batches[batch_index].sites;
  return field_id && std::ranges::any_of(derivation_.evidence, [&](const Evidence& evidence) {
           return find_field_shape(sites.get_format(evidence.site_key), *field_id).value_count >
                  kMaxDerivedPloidy;
         });
}

bool AbsenceResolver::has_ungenotyped_evidence(uint32_t batch_index) const {
  return std::ranges::any_of(derivation_.evidence, [&](const Evidence& evidence) {
    const bool gives_calls = derivation_.rule != DerivationRule::kReferenceBlocks &&
                             !derivation_.length_range && evidence.end > 0;
    if (evidence.overlapping_alleles.is_empty() && !gives_calls) return false;
    const Record record = plan_.get_record(block_, batch_index, evidence.site_key);
    return !record.has_genotypes() && !record.is_reference_block();
  });
}

std::optional<Derivation> AbsenceResolver::find_relaxed_derivation() const {
  if (relaxed_final_calls_)
    return Derivation{.rule = DerivationRule::kAssumedReference,
                      .reference_calls = relaxed_final_calls_};
  // A block that is not called as reference names no allele, and so is an ordinary no-call.
  const auto has_overlapping_variant = [](const Evidence& evidence) {
    const AlleleSet& alleles = evidence.overlapping_alleles;
    return !alleles.is_empty() && alleles != AlleleSet::make_all_alternates();
  };
  if (std::ranges::none_of(derivation_.evidence, has_overlapping_variant)) return std::nullopt;
  Derivation relaxed = derivation_;
  for (Evidence& evidence : relaxed.evidence) {
    if (has_overlapping_variant(evidence)) evidence.overlapping_alleles = {};
  }
  return relaxed;
}

uint32_t AbsenceResolver::count_batch_alleles(uint32_t batch_index) {
  const uint32_t sample_count = plan_.batches[batch_index].sample_count;
  const BatchCursor& cursor = cursors_[batch_index];
  if (cursor.contig != nullptr) find_reference_calls(batch_index);
  // A sample of unknown ploidy counts as diploid.
  if (!cursor.reference.calls) return 2 * count_contig_samples(batch_index);
  const SiteTally calls = cursor.reference.calls->tally;
  const bool has_unknown_ploidies = lacks_ploidies(batch_index, sample_count, calls);
  return calls.called_allele_count +
         (has_unknown_ploidies ? 2 * (sample_count - calls.called_sample_count) : 0);
}

Absence AbsenceResolver::choose_rule(uint32_t batch_index) {
  relaxed_final_calls_.reset();
  has_distant_spelling_ = false;
  find_overlaps(batch_index);
  add_shifted_overlaps(batch_index);
  add_haplotype_parts(batch_index);
  derivation_.evidence.clear();
  derivation_.length = 0;
  derivation_.length_range.reset();
  derivation_.record_count = 0;
  if (const std::optional<Absence> absence = resolve_by_other_records(batch_index)) return *absence;
  flag_composing_alleles(batch_index);
  // A monomorphic locus acts as a block only for a row that it covers completely. The blocks that
  // start in a variant record leave the assumption to the other samples.
  const auto acts_as_block = [&](const Overlap& overlap) {
    const Evidence& evidence = overlap.evidence;
    return overlap.is_block ||
           (evidence.is_length_only && !plan_.batches[batch_index].assumption) ||
           (evidence.start == 0 && evidence.end == span_.end - span_.start &&
            plan_.get_record(block_, batch_index, evidence.site_key).is_reference_block());
  };
  if (plan_.batches[batch_index].has_reference_blocks ||
      std::ranges::any_of(overlaps_, acts_as_block)) {
    return resolve_by_blocks(batch_index);
  }
  return resolve_unlisted(batch_index);
}

std::optional<Absence> AbsenceResolver::resolve_source(uint32_t batch_index, uint32_t site_index) {
  const BatchRules& rules = plan_.batches[batch_index];
  if (!resolves_sources_ || !rules.schema.fields.block_length || rules.sample_count == 0 ||
      is_block_)
    return std::nullopt;
  // Only has_unknown_coverage() needs every record.
  find_overlaps(batch_index, get_context_end(span_.start, span_.end) < span_.end);
  derivation_ = {.rule = DerivationRule::kUncalledSamples,
                 .evidence = {{.site_key = site_index, .end = 1}}};
  if (!add_length_blocks(batch_index)) return std::nullopt;
  return has_unknown_coverage(batch_index) ? Absence::kUnknownOverlap : Absence::kInsideBlocks;
}

bool AbsenceResolver::lists_allele_elsewhere(uint32_t batch_index, uint32_t site_index) {
  find_overlaps(batch_index, false);
  return std::ranges::any_of(overlaps_, [&](const Overlap& overlap) {
    return overlap.evidence.site_key != site_index && overlap.lists_allele;
  });
}

bool AbsenceResolver::has_allele_in_other_row(uint32_t site_index) const {
  return std::ranges::any_of(overlaps_, [&](const Overlap& overlap) {
    return overlap.evidence.site_key != site_index && overlap.lists_allele &&
           overlap.passes_filters;
  });
}

std::vector<Evidence> AbsenceResolver::list_filtered_alleles(uint32_t batch_index,
                                                             uint32_t site_index) {
  std::vector<NormalizedAllele> source_alleles;
  plan_.get_record(block_, batch_index, site_index).normalize_alleles(source_alleles);
  std::vector<Evidence> records;
  for (const Overlap& overlap : overlaps_) {
    if (!overlap.lists_allele || overlap.passes_filters) continue;
    Evidence& evidence = records.emplace_back(overlap.evidence.site_key);
    plan_.get_record(block_, batch_index, evidence.site_key).normalize_alleles(record_alleles_);
    for (size_t index = 0; index < record_alleles_.size(); ++index) {
      const NormalizedAllele& allele = record_alleles_[index];
      if (std::ranges::count(alleles_, allele) > 0 &&
          std::ranges::count(source_alleles, allele) == 0)
        evidence.overlapping_alleles.add_allele(index + 1);
    }
  }
  return records;
}

bool AbsenceResolver::has_untested_allele(uint32_t batch_index, uint32_t site_index) {
  const BatchRules& rules = plan_.batches[batch_index];
  if (!plan_.has_context || !rules.has_fixed_sites || rules.has_reference_blocks) return false;
  const Overlap source = describe_overlap(batch_index, site_index);
  return source.has_alleles && !source.is_row_locus &&
         std::ranges::any_of(alleles_, [&](const NormalizedAllele& allele) {
           return std::ranges::count(record_alleles_, allele) == 0;
         });
}

std::optional<Absence> AbsenceResolver::resolve_further_bases(uint32_t batch_index,
                                                              uint32_t site_index) {
  const Record record = plan_.get_record(block_, batch_index, site_index);
  const int64_t end = std::max(record.get_reference_end(), record.get_variant_end());
  if (std::ranges::none_of(alleles_, [&](const auto& allele) { return allele.end > end; }) ||
      covers_row(batch_index, describe_overlap(batch_index, site_index)))
    return std::nullopt;
  find_overlaps(batch_index);
  const bool has_blocks = plan_.batches[batch_index].has_reference_blocks;
  if (!has_blocks && !has_base_records()) return std::nullopt;
  if (get_context_end(span_.start, span_.end) < span_.end) return Absence::kUnknownOverlap;
  for (Overlap& overlap : overlaps_) {
    if (!overlap.is_block) overlap.evidence.overlapping_alleles = overlap.ambiguous_alleles = {};
  }
  derivation_ = {.rule =
                     has_blocks ? DerivationRule::kReferenceBlocks : DerivationRule::kOtherRecords};
  const bool has_calls = has_blocks ? add_block_evidence()
                                    : add_record_evidence(batch_index, /*has_further_bases=*/true);
  if (!has_blocks) derivation_.record_count = derivation_.evidence.size();
  return has_calls && !derivation_.evidence.empty() ? Absence::kDerived : Absence::kNotCalled;
}

bool AbsenceResolver::needs_source_depths(uint32_t batch_index, uint32_t site_index) {
  const CallFields& fields = plan_.batches[batch_index].schema.fields;
  if (!fields.coverage_min_depth && !fields.coverage_depth) return false;
  const Record record = plan_.get_record(block_, batch_index, site_index);
  if (fields.masks_only_monomorphic_depths && record.has_specified_allele()) return false;
  record.normalize_alleles(record_alleles_);
  return std::ranges::any_of(alleles_, [&](const NormalizedAllele& allele) {
    return std::ranges::count(record_alleles_, allele) == 0;
  });
}

void AbsenceResolver::open_site(uint32_t batch_index, uint32_t site_index) {
  BatchCursor& cursor = cursors_[batch_index];
  const Record record = plan_.get_record(block_, batch_index, site_index);
  const int64_t end = has_partner_end(record) ? record.get_reference_end() : record.get_end();
  if (end <= span_.start) return;
  OpenSite& site = cursor.open_sites.emplace_back(site_index, end, end);
  if (!record.has_block_length()) return;
  const Overlap overlap = describe_overlap(batch_index, site_index);
  site.allele_end = record.get_reference_end();
  if (!overlap.is_block) site.allele_end = std::max(site.allele_end, record.get_variant_end());
  cursor.length_records.push_back(
      {.site_key = site_index,
       .start = record.get_position(),
       .end = site.end,
       .uses_length = overlap.passes_filters,
       .overlapping_alleles = overlap.is_block ? overlap.evidence.overlapping_alleles : AlleleSet(),
       .ignores_carrier_lengths = overlap.evidence.ignores_carrier_lengths});
}

void AbsenceResolver::find_overlaps(uint32_t batch_index, bool includes_length_only) {
  const SiteBlock& sites = *block_.batches[batch_index].sites;
  BatchCursor& cursor = cursors_[batch_index];
  std::erase_if(cursor.open_sites, [&](const OpenSite& site) { return site.end <= span_.start; });
  uint32_t index = cursor.next_site_index;
  for (; index < sites.get_site_count() && sites.positions[index] <= span_.start; ++index) {
    if (sites.get_end(index) > span_.start) open_site(batch_index, index);
  }
  cursor.next_site_index = index;
  overlaps_.clear();
  for (const OpenSite& site : cursor.open_sites) {
    const bool is_length_only = site.allele_end <= span_.start;
    if (is_length_only && !includes_length_only) continue;
    overlaps_.push_back(describe_overlap(batch_index, site.site_index));
    overlaps_.back().evidence.is_length_only = is_length_only;
  }
  const int64_t context_end = has_whole_span_ ? span_.end : get_context_end(span_.start, span_.end);
  for (; index < sites.get_site_count() && sites.positions[index] < context_end; ++index) {
    overlaps_.push_back(describe_overlap(batch_index, index));
  }
  // Inserted bases follow the row's span, so a complex allele that starts there may contain them.
  const auto is_final_insertion = [&](const NormalizedAllele& allele) {
    return allele.end == context_end && allele.alternate.size() > allele.reference.size();
  };
  if (context_end < span_.end || std::ranges::none_of(alleles_, is_final_insertion)) return;
  for (; index < sites.get_site_count() && sites.positions[index] == context_end; ++index) {
    plan_.get_record(block_, batch_index, index).normalize_alleles(record_alleles_);
    const AlleleSet containing = find_containing_alleles(record_alleles_, alleles_);
    if (containing.is_empty()) continue;
    overlaps_.push_back({.evidence = {.site_key = index, .overlapping_alleles = containing},
                         .ambiguous_alleles = containing});
  }
}

AbsenceResolver::Overlap AbsenceResolver::describe_overlap(uint32_t batch_index,
                                                           uint32_t site_index) {
  const BatchRules& rules = plan_.batches[batch_index];
  const Record record = plan_.get_record(block_, batch_index, site_index);
  Overlap overlap{.evidence = {.site_key = site_index},
                  .is_block = rules.is_reference_block(record)};
  Evidence& evidence = overlap.evidence;
  if (overlap.is_block) {
    overlap.passes_filters = rules.block_passes_filters(record.sites, site_index);
    evidence.overlapping_alleles = AlleleSet::make_all_alternates();
  } else {
    overlap.passes_filters = rules.passes_filters(record.sites, site_index);
    compare_alleles(record, overlap);
    if (overlap.is_row_locus && overlap.has_alleles && rules.has_fixed_sites &&
        !rules.schema.has_locus_keys) {
      overlap.is_row_locus = !std::ranges::all_of(record_alleles_, is_deletion_or_duplication);
    }
  }
  // A variant record may start a block for its other samples.
  evidence.uses_length = record.has_block_length();
  evidence.ignores_carrier_lengths = evidence.uses_length && !record.has_block_alleles();
  const bool ends_at_end = record.is_reference_block() && !evidence.uses_length;
  // The bounds are clipped to the row, so that neighboring rows have equal derivations.
  evidence.start = record.get_position() - span_.start;
  if (!evidence.uses_length) evidence.start = std::max<int64_t>(evidence.start, 0);
  evidence.end = std::clamp(ends_at_end ? record.get_end() : record.get_reference_end(),
                            span_.start, span_.end) -
                 span_.start;
  return overlap;
}

void AbsenceResolver::compare_alleles(const Record& record, Overlap& overlap) {
  const auto is_allele_position = [&](int64_t position) {
    return std::ranges::count(alleles_, position, &NormalizedAllele::position) > 0;
  };
  record.normalize_alleles(record_alleles_);
  overlap.is_spelled_locus = is_spelled_row_locus(record);
  overlap.shares_position = overlap.is_spelled_locus || record_position_ == record.get_position() ||
                            is_allele_position(record.get_position());
  overlap.is_row_locus = overlap.is_spelled_locus || is_symbolic_row_locus(record);
  for (size_t index = 0; index < record_alleles_.size(); ++index) {
    const NormalizedAllele& allele = record_alleles_[index];
    overlap.lists_allele |= std::ranges::count(alleles_, allele) > 0;
    overlap.shares_position |= is_allele_position(allele.position);
    overlap.has_alleles |= allele.kind != AlleleKind::kUnspecified;
    const auto relates_to_row = [&](const auto& is_related) {
      return !overlap.is_spelled_locus &&
             std::ranges::any_of(alleles_, std::bind_front(is_related, std::cref(allele)));
    };
    const bool may_match = relates_to_row(may_be_same_event);
    overlap.may_be_same_event |= may_match;
    // A call of <NON_REF> is one of any allele that the record does not list.
    const bool is_ambiguous =
        relates_to_row(may_contain_allele) ||
        (may_match && allele.position < span_.end && span_.start < allele.end) ||
        (is_block_allele(allele.alternate) && overlaps_row(allele));
    if (is_ambiguous) overlap.ambiguous_alleles.add_allele(index + 1);
    if (is_ambiguous || overlaps_row(allele))
      overlap.evidence.overlapping_alleles.add_allele(index + 1);
  }
}

bool AbsenceResolver::overlaps_row(const NormalizedAllele& allele) const {
  if (allele.is_symbolic() && keeps_reference_bases(allele)) return false;
  // Nearly every sample has a small variant somewhere inside a structural one.
  if (allele.position >= (is_symbolic_ ? reference_end_ : span_.end) || allele.end <= span_.start)
    return false;
  // A substitution removes no base. For a SNP, flag_composing_alleles() tells whether it may be a
  // part of the row's allele, but only in the row's context.
  const auto may_conflict = [&](const NormalizedAllele& row_allele) {
    if (is_compound_allele(row_allele)) return has_whole_span_ || is_compound_allele(allele);
    return is_substitution(row_allele) && allele.position <= row_allele.position &&
           row_allele.position < allele.end;
  };
  return !is_substitution(allele) || std::ranges::any_of(alleles_, may_conflict);
}

bool AbsenceResolver::is_spelled_row_locus(const Record& record) const {
  return spelled_locus_ && spelled_locus_->start == record.get_position() &&
         spelled_locus_->end == record.get_end() && record.is_spelled_locus();
}

bool AbsenceResolver::is_symbolic_row_locus(const Record& record) const {
  return is_symbolic_ && std::ranges::all_of(alleles_, [&](const NormalizedAllele& allele) {
           if (!record_alleles_.empty())
             return std::ranges::any_of(record_alleles_,
                                        std::bind_front(is_same_locus, std::cref(allele)));
           return allele.position == record.get_position() && allele.end == record.get_end() &&
                  is_locus_allele(allele);
         });
}

void AbsenceResolver::flag_composing_alleles(uint32_t batch_index) {
  if (std::ranges::none_of(alleles_, is_compound_allele)) return;
  std::vector<NormalizedAllele> alleles;
  std::vector<std::pair<Overlap*, uint32_t>> allele_indexes;
  for (Overlap& overlap : overlaps_) {
    if (!overlap.has_alleles || overlap.is_spelled_locus) continue;
    plan_.get_record(block_, batch_index, overlap.evidence.site_key)
        .normalize_alleles(record_alleles_);
    for (size_t index = 0; index < record_alleles_.size(); ++index) {
      alleles.push_back(std::move(record_alleles_[index]));
      allele_indexes.emplace_back(&overlap, index + 1);
    }
  }
  if (allele_indexes.empty()) return;
  for (const NormalizedAllele& whole : alleles_) {
    alleles.resize(allele_indexes.size());
    // A carrier of `whole` also has an overlapping part, so the calls of these are not needed.
    if (is_complex_allele(whole)) add_preceding_parts(batch_index, whole, alleles);
    // The alleles of one record exclude each other.
    const bool has_one_record = alleles.size() == allele_indexes.size() &&
                                allele_indexes.front().first == allele_indexes.back().first;
    if (has_one_record || !may_compose_allele(whole, alleles)) continue;
    for (size_t index = 0; index < allele_indexes.size(); ++index) {
      const auto [overlap, allele_index] = allele_indexes[index];
      if (!may_contain_allele(whole, alleles[index])) continue;
      overlap->ambiguous_alleles.add_allele(allele_index);
      overlap->evidence.overlapping_alleles.add_allele(allele_index);
    }
  }
}

void AbsenceResolver::add_preceding_parts(uint32_t batch_index, const NormalizedAllele& whole,
                                          std::vector<NormalizedAllele>& parts) {
  const SiteBlock& sites = *block_.batches[batch_index].sites;
  for (uint32_t index = 0; index < cursors_[batch_index].next_site_index; ++index) {
    const int64_t end = sites.get_end(index);
    if (end > span_.start || end <= span_.start - kPrecedingContextLength) continue;
    plan_.get_record(block_, batch_index, index).normalize_alleles(record_alleles_);
    for (const NormalizedAllele& allele : record_alleles_) {
      if (!may_shift_into_allele(whole, allele)) continue;
      parts.push_back(allele);
      shift_positions_.push_back(allele.position);
    }
  }
}

bool AbsenceResolver::may_have_later_overlap(uint32_t batch_index) const {
  const int64_t context_end = get_context_end(span_.start, span_.end);
  return context_end < span_.end &&
         plan_.batches[batch_index].may_have_structural_start(
             plan_.contigs[block_.contig_index].name(), {context_end, span_.end});
}

bool AbsenceResolver::has_unknown_coverage(uint32_t batch_index) const {
  const int64_t context_end = get_context_end(span_.start, span_.end);
  if (context_end == span_.end) return false;
  return std::ranges::any_of(overlaps_, [&](const Overlap& overlap) {
    const Evidence& evidence = overlap.evidence;
    const int64_t end = evidence.uses_length
                            ? block_.batches[batch_index].sites->get_end(evidence.site_key)
                            : span_.start + evidence.end;
    if (!overlap.passes_filters || end < context_end) return false;
    const bool has_sample_ends = evidence.uses_length && !plan_.batches[batch_index].has_one_sample;
    return end < span_.end || has_sample_ends || may_have_later_overlap(batch_index);
  });
}

bool AbsenceResolver::add_block_evidence() {
  bool has_coverage = false;
  for (const Overlap& overlap : overlaps_) {
    if (overlap.evidence.is_length_only && derivation_.length_range) continue;
    Evidence evidence = overlap.evidence;
    if (!overlap.passes_filters) {
      evidence = {.site_key = evidence.site_key,
                  .start = evidence.is_length_only ? evidence.start : 0,
                  .overlapping_alleles = evidence.overlapping_alleles,
                  .is_length_only = evidence.is_length_only,
                  .haplotype_part = evidence.haplotype_part};
    }
    has_coverage |= evidence.end > 0 || evidence.uses_length;
    derivation_.evidence.push_back(evidence);
  }
  derivation_.length = span_.end - span_.start;
  return has_coverage;
}

bool AbsenceResolver::add_length_blocks(uint32_t batch_index) {
  derivation_.record_count = derivation_.evidence.size();
  BatchCursor& cursor = cursors_[batch_index];
  auto records = get_length_records(batch_index).subspan(cursor.first_length_index);
  for (; !records.empty() && records.front().end <= span_.start; records = records.subspan(1))
    ++cursor.first_length_index;
  const auto reaches_row = [&](const Evidence& record) {
    return record.uses_length && record.end > span_.start &&
           std::ranges::count(derivation_.evidence, record.site_key, &Evidence::site_key) == 0;
  };
  if (std::ranges::none_of(records, reaches_row)) return false;
  derivation_.length_range = {.end_index = cursor.length_records.size(),
                              .first_index = cursor.first_length_index,
                              .position = span_.start};
  add_block_evidence();
  return true;
}

bool AbsenceResolver::excludes_row(uint32_t batch_index, const Overlap& overlap) const {
  // A fixed site list tests only the alleles that it names.
  return overlap.shares_position && (!plan_.batches[batch_index].has_fixed_sites ||
                                     !overlap.has_alleles || overlap.is_row_locus);
}

bool AbsenceResolver::covers_row(uint32_t batch_index, const Overlap& overlap) const {
  if (overlap.is_row_locus || span_.start + overlap.evidence.end >= span_.end) return true;
  // A structural variant whose allele was trimmed.
  const SiteBlock& sites = *block_.batches[batch_index].sites;
  return is_symbolic_ && !overlap.has_alleles && !overlap.is_block &&
         sites.structural_info.pair_counts[overlap.evidence.site_key] > 0;
}

bool AbsenceResolver::has_base_records() const {
  return std::ranges::any_of(overlaps_, [](const Overlap& overlap) {
    return !overlap.has_alleles && !overlap.is_block && overlap.evidence.end > 0;
  });
}

bool AbsenceResolver::add_record_evidence(uint32_t batch_index, bool has_further_bases) {
  // As under rule 5, the variants in the remainder of a symbolic allele are exempt.
  const int64_t examined_end = std::max(get_context_end(span_.start, span_.end), reference_end_);
  for (const Overlap& overlap : overlaps_) {
    const Evidence& evidence = overlap.evidence;
    const bool is_further_base =
        has_further_bases && !overlap.is_block && !evidence.uses_length && evidence.start > 0 &&
        span_.start + evidence.start < (overlap.has_alleles ? examined_end : span_.end);
    if (is_further_base && !overlap.passes_filters) return false;
    const bool gives_calls =
        is_further_base || (excludes_row(batch_index, overlap) && overlap.passes_filters);
    if (!gives_calls && overlap.ambiguous_alleles.is_empty()) continue;
    derivation_.evidence.push_back({.site_key = evidence.site_key,
                                    .end = gives_calls ? 1 : 0,
                                    .overlapping_alleles = overlap.ambiguous_alleles,
                                    .haplotype_part = evidence.haplotype_part});
  }
  return true;
}

std::optional<Absence> AbsenceResolver::resolve_by_other_records(uint32_t batch_index) {
  const BatchRules& rules = plan_.batches[batch_index];
  bool has_filtered_allele = false;
  bool has_empty_filter = false;
  for (const Overlap& overlap : overlaps_) {
    if (!overlap.lists_allele) continue;
    if (overlap.passes_filters) return Absence::kOtherRow;
    has_filtered_allele = true;
    has_empty_filter |= !has_filter(*block_.batches[batch_index].sites, overlap.evidence.site_key);
  }
  // A fixed site list is left out whether or not it has a carrier.
  if (has_empty_filter && (rules.unlisted != Unlisted::kMissing || rules.has_reference_blocks))
    return Absence::kEmptyFilter;
  if (has_filtered_allele) return Absence::kNotCalled;
  const auto is_at_row = std::bind_front(&AbsenceResolver::excludes_row, this, batch_index);
  if (std::ranges::none_of(overlaps_, is_at_row)) return std::nullopt;
  if (std::ranges::none_of(overlaps_, &Overlap::is_row_locus) &&
      (std::ranges::any_of(overlaps_, &Overlap::may_be_same_event) ||
       may_have_later_overlap(batch_index))) {
    return std::nullopt;
  }
  flag_composing_alleles(batch_index);
  const auto gives_calls = [&](const Overlap& overlap) {
    return is_at_row(overlap) && overlap.passes_filters;
  };
  if (std::ranges::none_of(overlaps_, gives_calls)) return report_uncalled_overlap(batch_index);
  if (plan_.row_form == RowForm::kStored) return Absence::kOtherAlleles;
  const bool has_further_bases = std::ranges::none_of(overlaps_, [&](const Overlap& overlap) {
    return gives_calls(overlap) && covers_row(batch_index, overlap);
  });
  if (rules.has_reference_blocks && !rules.has_ambiguous_blocks && has_further_bases)
    return resolve_by_records_and_blocks(batch_index);
  const int64_t context_end = get_context_end(span_.start, span_.end);
  if (has_further_bases && !rules.schema.fields.block_length &&
      context_end < (has_base_records() ? span_.end : reference_end_))
    return resolve_span_by_records(batch_index);
  if (!add_record_evidence(batch_index, has_further_bases))
    return report_uncalled_overlap(batch_index);
  derivation_.rule = DerivationRule::kOtherRecords;
  derivation_.reference_calls.reset();
  if (add_length_blocks(batch_index) && has_unknown_coverage(batch_index))
    return Absence::kUnknownOverlap;
  return Absence::kDerived;
}

Absence AbsenceResolver::resolve_by_records_and_blocks(uint32_t batch_index) {
  for (Overlap& overlap : overlaps_) {
    if (!overlap.is_block) overlap.evidence.overlapping_alleles = overlap.ambiguous_alleles;
  }
  derivation_.evidence.clear();
  return resolve_by_blocks(batch_index);
}

bool AbsenceResolver::has_continuous_records() const {
  int64_t end = 0;
  for (const Overlap& overlap : overlaps_) {
    if (overlap.passes_filters && overlap.evidence.start <= end)
      end = std::max(end, overlap.evidence.end);
  }
  return span_.start + end >= get_context_end(span_.start, span_.end);
}

Absence AbsenceResolver::resolve_by_blocks(uint32_t batch_index) {
  if (plan_.batches[batch_index].has_ambiguous_blocks && !has_continuous_records())
    return Absence::kUncallable;
  if (has_unknown_coverage(batch_index)) return resolve_span_by_blocks(batch_index);
  derivation_.rule = DerivationRule::kReferenceBlocks;
  derivation_.reference_calls.reset();
  return add_block_evidence() ? Absence::kDerived : Absence::kNotCalled;
}

Absence AbsenceResolver::resolve_unlisted(uint32_t batch_index) {
  const BatchRules& rules = plan_.batches[batch_index];
  if (!rules.unlisted) return report_undeclared();
  if (!rules.assumption) return Absence::kUnlisted;
  const BatchCursor& cursor = cursors_[batch_index];
  const auto report_uncallable = [&] {
    return count_contig_samples(batch_index) > 0 ? Absence::kUncallable : Absence::kUnlisted;
  };
  if (cursor.contig == nullptr || !cursor.contig->is_callable(span_)) return report_uncallable();
  // The batches' ploidies are those of an autosome, which a header contradicts.
  if (is_ambiguous_code_ &&
      PloidyZones(plan_.contigs[block_.contig_index].name(), 0, plan_.contigs).is_autosome())
    return Absence::kUnknownPloidy;
  const bool needs_whole_span = get_context_end(span_.start, span_.end) < reference_end_ ||
                                may_have_later_overlap(batch_index);
  if (needs_whole_span && !plan_.span_reader) return Absence::kUnknownOverlap;
  find_reference_calls(batch_index);
  // Without a record on chrY, the batch may have no sample with that contig.
  if (!cursor.reference.calls)
    return cursor.contig->has_records ? Absence::kUnknownPloidy : report_uncallable();
  if (needs_whole_span) return resolve_unlisted_span(batch_index);
  return assume_reference(cursor.reference.calls);
}

void AbsenceResolver::find_reference_calls(uint32_t batch_index) {
  BatchCursor& cursor = cursors_[batch_index];
  if (cursor.reference.range.start <= span_.start && span_.start < cursor.reference.range.end)
    return;
  cursor.reference = plan_.batches[batch_index].assumption->find_calls(*cursor.contig, span_.start);
  // A reference count of this block's own, for which the other workers do not contend.
  auto& calls = cursor.reference.calls;
  calls = {std::make_shared<std::shared_ptr<const ReferenceCalls>>(calls), calls.get()};
}

Absence AbsenceResolver::assume_reference(const std::shared_ptr<const ReferenceCalls>& calls) {
  for (const Overlap& overlap : overlaps_) {
    const Evidence& evidence = overlap.evidence;
    if (!overlap.passes_filters && evidence.end > 0) return Absence::kUncalledOverlap;
    if (evidence.uses_length) {
      derivation_.evidence.push_back(evidence);
    } else if (evidence.end > 0 || !evidence.overlapping_alleles.is_empty()) {
      derivation_.evidence.push_back({.site_key = evidence.site_key,
                                      .end = std::min<int64_t>(evidence.end, 1),
                                      .overlapping_alleles = evidence.overlapping_alleles,
                                      .haplotype_part = evidence.haplotype_part});
    }
  }
  derivation_.rule = DerivationRule::kAssumedReference;
  derivation_.reference_calls = calls;
  return Absence::kAssumed;
}

Absence AbsenceResolver::report_undeclared() const {
  if (!plan_.has_undeclared_cells.load(std::memory_order_relaxed))
    plan_.has_undeclared_cells = true;
  return Absence::kUndeclared;
}

}  // namespace fidelis
