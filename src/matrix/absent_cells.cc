#include "matrix/absent_cells.h"

#include <algorithm>

namespace fidelis {

void AbsentSamples::add_batch(Absence absence, uint32_t sample_count, SiteTally calls) {
  const bool biases_frequency = absence == Absence::kOtherRow || absence == Absence::kUndeclared ||
                                absence == Absence::kUnknownPloidy ||
                                absence == Absence::kUnknownOverlap;
  defines_frequency &= !biases_frequency;
  has_undeclared_batch |= absence == Absence::kUndeclared;
  has_unknown_ploidy |= absence == Absence::kUnknownPloidy;
  if (biases_frequency || absence == Absence::kUnlisted) {
    unlisted_count += sample_count;
    return;
  }
  (absence == Absence::kAssumed ? assumed_count : derived_count) += calls.called_sample_count;
  called_allele_count += calls.called_allele_count;
  missing_count += sample_count - calls.called_sample_count;
}

AbsenceResolver::AbsenceResolver(const MatrixPlan& plan, const RowBlock& block)
    : plan_(plan), block_(block), cursors_(plan.has_context ? plan.batches.size() : 0) {
  for (size_t index = 0; index < cursors_.size(); ++index) {
    if (const auto& assumption = plan.batches[index].assumption) {
      cursors_[index].contig = assumption->find_contig(plan.contigs[block.contig_index].name());
    }
  }
}

void AbsenceResolver::clear_row(const NormalizedAllele* split_allele) {
  alleles_.clear();
  record_positions_.clear();
  is_structural_ = false;
  is_block_ = false;
  span_.end = reference_end_ = std::numeric_limits<int64_t>::min();
  if (split_allele == nullptr) return;
  span_.start = split_allele->position;
  reference_end_ = span_.start + std::ssize(split_allele->reference);
  add_allele(*split_allele);
}

void AbsenceResolver::add_source(const Record& record, const NormalizedAllele* split_allele) {
  if (!plan_.has_context) return;
  const bool is_new_position = std::ranges::count(record_positions_, record.get_position()) == 0;
  if (is_new_position) record_positions_.push_back(record.get_position());
  // The records of a stored row all have the same alleles.
  if (split_allele != nullptr || (!is_new_position && plan_.row_form == RowForm::kStored)) return;
  is_block_ = record.is_reference_block();
  reference_end_ = std::max(reference_end_, record.get_reference_end());
  span_ = {record.get_position(), std::max(span_.end, reference_end_)};
  record.normalize_alleles(record_alleles_);
  for (const NormalizedAllele& allele : record_alleles_) add_allele(allele);
}

void AbsenceResolver::add_allele(const NormalizedAllele& allele) {
  if (allele.kind == AlleleKind::kUnspecified || std::ranges::count(alleles_, allele) > 0) return;
  alleles_.push_back(allele);
  span_.end = std::max(span_.end, allele.end);
  is_structural_ |= allele.is_structural();
}

Absence AbsenceResolver::resolve_batch(uint32_t batch_index) {
  if (!plan_.has_context) return report_undeclared();
  if (is_block_) return Absence::kOtherRow;
  find_overlaps(batch_index);
  derivation_.evidence.clear();
  derivation_.length = 0;
  if (const std::optional<Absence> absence = resolve_by_other_records()) return *absence;
  if (plan_.batches[batch_index].has_reference_blocks ||
      std::ranges::any_of(overlaps_, &Overlap::is_block)) {
    return resolve_by_blocks();
  }
  return resolve_unlisted(batch_index);
}

bool AbsenceResolver::lists_allele_elsewhere(uint32_t batch_index, uint32_t site_index) {
  find_overlaps(batch_index);
  return std::ranges::any_of(overlaps_, [&](const Overlap& overlap) {
    return overlap.evidence.site_key != site_index && overlap.passes_filters &&
           overlap.lists_allele;
  });
}

void AbsenceResolver::find_overlaps(uint32_t batch_index) {
  const SiteBlock& sites = *block_.batches[batch_index].sites;
  BatchCursor& cursor = cursors_[batch_index];
  const auto ends_before_row = [&](uint32_t index) { return sites.get_end(index) <= span_.start; };
  std::erase_if(cursor.open_site_indexes, ends_before_row);
  uint32_t index = cursor.next_site_index;
  for (; index < sites.get_site_count() && sites.positions[index] <= span_.start; ++index) {
    if (!ends_before_row(index)) cursor.open_site_indexes.push_back(index);
  }
  cursor.next_site_index = index;
  overlaps_.clear();
  for (const uint32_t open_index : cursor.open_site_indexes) {
    overlaps_.push_back(describe_overlap(batch_index, open_index));
  }
  const int64_t context_end = get_context_end(span_.start, span_.end);
  for (; index < sites.get_site_count() && sites.positions[index] < context_end; ++index) {
    overlaps_.push_back(describe_overlap(batch_index, index));
  }
}

AbsenceResolver::Overlap AbsenceResolver::describe_overlap(uint32_t batch_index,
                                                           uint32_t site_index) {
  const BatchRules& rules = plan_.batches[batch_index];
  const Record record = plan_.get_record(block_, batch_index, site_index);
  Overlap overlap{.evidence = {.site_key = site_index}, .is_block = record.is_reference_block()};
  Evidence& evidence = overlap.evidence;
  if (overlap.is_block) {
    overlap.passes_filters = rules.block_passes_filters(record.sites, site_index);
    evidence.overlapping_alleles = ~get_allele_bit(0);
  } else {
    overlap.passes_filters = rules.passes_filters(record.sites, site_index);
    compare_alleles(record, overlap);
  }
  // Beside variants, a record with <*> may start a block for its other samples.
  evidence.uses_length =
      record.has_block_length() &&
      (overlap.is_block ||
       std::ranges::count(record_alleles_, AlleleKind::kUnspecified, &NormalizedAllele::kind) > 0);
  const bool ends_at_end = overlap.is_block && !evidence.uses_length;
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
  overlap.shares_position = std::ranges::count(record_positions_, record.get_position()) > 0 ||
                            is_allele_position(record.get_position());
  record.normalize_alleles(record_alleles_);
  for (size_t index = 0; index < record_alleles_.size(); ++index) {
    const NormalizedAllele& allele = record_alleles_[index];
    overlap.lists_allele |= std::ranges::count(alleles_, allele) > 0;
    overlap.shares_position |= is_allele_position(allele.position);
    overlap.is_structural |= allele.is_structural();
    // Nearly every sample has a small variant somewhere inside a structural one.
    const int64_t end = is_structural_ && !allele.is_structural() ? reference_end_ : span_.end;
    if (allele.position < end && span_.start < allele.end) {
      overlap.evidence.overlapping_alleles |= get_allele_bit(index + 1);
    }
  }
}

std::optional<Absence> AbsenceResolver::resolve_by_other_records() {
  bool has_filtered_allele = false;
  bool has_record = false;
  for (const Overlap& overlap : overlaps_) {
    if (overlap.lists_allele && overlap.passes_filters) return Absence::kOtherRow;
    has_filtered_allele |= overlap.lists_allele;
    has_record |= overlap.shares_position;
    if (overlap.shares_position && overlap.passes_filters) {
      derivation_.evidence.push_back({.site_key = overlap.evidence.site_key});
    }
  }
  // Two overlapping structural variants may be two estimates of the same event.
  if (is_structural_ && std::ranges::any_of(overlaps_, &Overlap::is_structural)) has_record = false;
  if (!has_record && !has_filtered_allele) return std::nullopt;
  if (has_filtered_allele || derivation_.evidence.empty()) return Absence::kNotCalled;
  if (plan_.row_form == RowForm::kStored) return Absence::kOtherRow;
  derivation_.rule = DerivationRule::kOtherRecords;
  derivation_.reference_calls.reset();
  return Absence::kDerived;
}

Absence AbsenceResolver::resolve_by_blocks() {
  bool has_coverage = false;
  for (const Overlap& overlap : overlaps_) {
    Evidence evidence = overlap.evidence;
    if (!overlap.passes_filters) {
      evidence = {.site_key = evidence.site_key,
                  .overlapping_alleles = evidence.overlapping_alleles};
    }
    has_coverage |= evidence.end > 0 || evidence.uses_length;
    derivation_.evidence.push_back(evidence);
  }
  derivation_.rule = DerivationRule::kReferenceBlocks;
  derivation_.length = span_.end - span_.start;
  derivation_.reference_calls.reset();
  return has_coverage ? Absence::kDerived : Absence::kNotCalled;
}

Absence AbsenceResolver::resolve_unlisted(uint32_t batch_index) {
  const BatchRules& rules = plan_.batches[batch_index];
  if (!rules.unlisted) return report_undeclared();
  BatchCursor& cursor = cursors_[batch_index];
  if (cursor.contig == nullptr || !cursor.contig->is_callable(span_)) return Absence::kUnlisted;
  const int64_t context_end = get_context_end(span_.start, span_.end);
  if (context_end < span_.end &&
      (context_end < reference_end_ ||
       cursor.contig->may_have_structural_start({context_end, span_.end}))) {
    return Absence::kUnknownOverlap;
  }
  if (span_.start < cursor.reference.range.start || span_.start >= cursor.reference.range.end) {
    cursor.reference = rules.assumption->find_calls(*cursor.contig, span_.start);
    // A reference count of this block's own, for which the other workers do not contend.
    auto& calls = cursor.reference.calls;
    calls = {std::make_shared<std::shared_ptr<const ReferenceCalls>>(calls), calls.get()};
  }
  if (!cursor.reference.calls) return Absence::kUnknownPloidy;
  for (const Overlap& overlap : overlaps_) {
    const Evidence& evidence = overlap.evidence;
    if (!overlap.passes_filters && evidence.end > 0) return Absence::kNotCalled;
    derivation_.evidence.push_back({.site_key = evidence.site_key,
                                    .end = std::min<int64_t>(evidence.end, 1),
                                    .overlapping_alleles = evidence.overlapping_alleles});
  }
  derivation_.rule = DerivationRule::kAssumedReference;
  derivation_.reference_calls = cursor.reference.calls;
  return Absence::kAssumed;
}

Absence AbsenceResolver::report_undeclared() const {
  if (!plan_.has_undeclared_cells.load(std::memory_order_relaxed))
    plan_.has_undeclared_cells = true;
  return Absence::kUndeclared;
}

}  // namespace fidelis
