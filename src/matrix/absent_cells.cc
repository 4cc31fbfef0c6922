#include "matrix/absent_cells.h"

#include <algorithm>

#include "matrix/symbolic_allele.h"

namespace fidelis {
namespace {

/// Whether two overlapping alleles may be two estimates, or two spellings, of one event.
bool may_be_same_event(const NormalizedAllele& left, const NormalizedAllele& right) {
  if (!left.is_symbolic() && !right.is_symbolic()) {
    // The shorter ones, such as the alleles of a tandem repeat, are exact.
    return std::max(left.end - left.position, right.end - right.position) > kMaxContextLength &&
           left.is_structural() && right.is_structural();
  }
  const NormalizedAllele& symbolic = left.is_symbolic() ? left : right;
  const NormalizedAllele& other = left.is_symbolic() ? right : left;
  const int64_t length =
      std::max<int64_t>(symbolic.end - symbolic.position - 1, symbolic.inserted_length);
  return other.is_structural() || (length > 0 && 2 * other.get_sequence_length() >= length);
}

}  // namespace

void AbsentSamples::add_batch(Absence absence, uint32_t sample_count, SiteTally calls) {
  const bool biases_frequency = absence == Absence::kOtherRow || absence == Absence::kUndeclared ||
                                absence == Absence::kUnknownPloidy ||
                                absence == Absence::kUnknownOverlap;
  defines_frequency &= !biases_frequency;
  has_undeclared_batch |= absence == Absence::kUndeclared;
  has_unknown_ploidy |= absence == Absence::kUnknownPloidy;
  has_unknown_overlap |= absence == Absence::kUnknownOverlap;
  if (biases_frequency || absence == Absence::kUnlisted) {
    unlisted_count += sample_count;
    return;
  }
  (absence == Absence::kAssumed ? assumed_count : derived_count) += calls.called_sample_count;
  called_allele_count += calls.called_allele_count;
  if (absence == Absence::kInsideBlocks) {
    inside_block_count += calls.called_sample_count;
  } else {
    missing_count += sample_count - calls.called_sample_count;
  }
}

AbsenceResolver::AbsenceResolver(const MatrixPlan& plan, const RowBlock& block)
    : plan_(plan), block_(block), cursors_(plan.has_context ? plan.batches.size() : 0) {
  for (size_t index = 0; index < cursors_.size(); ++index) {
    resolves_sources_ |= plan.batches[index].schema.fields.block_length.has_value();
    if (const auto& assumption = plan.batches[index].assumption) {
      cursors_[index].contig = assumption->find_contig(plan.contigs[block.contig_index].name());
    }
  }
}

void AbsenceResolver::clear_row(const NormalizedAllele* split_allele) {
  alleles_.clear();
  record_positions_.clear();
  is_symbolic_ = false;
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
  // An END that locates a partner breakend does not extend the row.
  const bool is_point = has_partner_end(record);
  if (split_allele != nullptr && is_point) span_.end = std::min(span_.end, reference_end_);
  // The records of a stored row all have the same alleles.
  if (split_allele != nullptr || (!is_new_position && plan_.row_form == RowForm::kStored)) return;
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
  if (is_block_) return Absence::kOtherRow;
  find_overlaps(batch_index);
  derivation_.evidence.clear();
  derivation_.length = 0;
  derivation_.length_range.reset();
  derivation_.record_count = 0;
  if (const std::optional<Absence> absence = resolve_by_other_records(batch_index)) return *absence;
  // A monomorphic locus acts as a block only for a row that it covers completely.
  const auto acts_as_block = [&](const Overlap& overlap) {
    const Evidence& evidence = overlap.evidence;
    return overlap.is_block ||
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
  if (!resolves_sources_ || !plan_.batches[batch_index].schema.fields.block_length || is_block_)
    return std::nullopt;
  // Only has_unknown_coverage() needs every record.
  find_overlaps(batch_index, get_context_end(span_.start, span_.end) < span_.end);
  derivation_ = {.rule = DerivationRule::kUncalledSamples, .evidence = {{.site_key = site_index}}};
  if (!add_length_blocks(batch_index)) return std::nullopt;
  return has_unknown_coverage(batch_index) ? Absence::kUnknownOverlap : Absence::kInsideBlocks;
}

bool AbsenceResolver::lists_allele_elsewhere(uint32_t batch_index, uint32_t site_index) {
  find_overlaps(batch_index, false);
  return std::ranges::any_of(overlaps_, [&](const Overlap& overlap) {
    return overlap.evidence.site_key != site_index && overlap.lists_allele;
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
        evidence.overlapping_alleles |= get_allele_bit(index + 1);
    }
  }
  return records;
}

void AbsenceResolver::open_site(uint32_t batch_index, uint32_t site_index) {
  BatchCursor& cursor = cursors_[batch_index];
  const Record record = plan_.get_record(block_, batch_index, site_index);
  const int64_t end = has_partner_end(record) ? record.get_reference_end() : record.get_end();
  if (end <= span_.start) return;
  OpenSite& site = cursor.open_sites.emplace_back(site_index, end, end);
  if (!record.has_block_length()) return;
  const Overlap overlap = describe_overlap(batch_index, site_index);
  if (!overlap.evidence.uses_length) return;
  site.allele_end = record.get_reference_end();
  if (!overlap.is_block) site.allele_end = std::max(site.allele_end, record.get_variant_end());
  cursor.length_records.push_back(
      {.site_key = site_index,
       .start = record.get_position(),
       .end = site.end,
       .uses_length = overlap.passes_filters,
       .overlapping_alleles = overlap.is_block ? overlap.evidence.overlapping_alleles : 0});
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
  const int64_t context_end = get_context_end(span_.start, span_.end);
  for (; index < sites.get_site_count() && sites.positions[index] < context_end; ++index) {
    overlaps_.push_back(describe_overlap(batch_index, index));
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
  overlap.shares_position = std::ranges::count(record_positions_, record.get_position()) > 0 ||
                            is_allele_position(record.get_position());
  record.normalize_alleles(record_alleles_);
  for (size_t index = 0; index < record_alleles_.size(); ++index) {
    const NormalizedAllele& allele = record_alleles_[index];
    overlap.lists_allele |= std::ranges::count(alleles_, allele) > 0;
    overlap.shares_position |= is_allele_position(allele.position);
    const bool may_match = std::ranges::any_of(alleles_, [&](const NormalizedAllele& row_allele) {
      return may_be_same_event(row_allele, allele);
    });
    overlap.may_be_same_event |= may_match;
    // Nearly every sample has a small variant somewhere inside a structural one.
    const int64_t end = is_symbolic_ && !may_match ? reference_end_ : span_.end;
    if (allele.position < end && span_.start < allele.end) {
      overlap.evidence.overlapping_alleles |= get_allele_bit(index + 1);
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
                  .is_length_only = evidence.is_length_only};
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

std::optional<Absence> AbsenceResolver::resolve_by_other_records(uint32_t batch_index) {
  bool has_filtered_allele = false;
  for (const Overlap& overlap : overlaps_) {
    if (overlap.lists_allele && overlap.passes_filters) return Absence::kOtherRow;
    has_filtered_allele |= overlap.lists_allele;
  }
  if (has_filtered_allele) return Absence::kNotCalled;
  if (std::ranges::none_of(overlaps_, &Overlap::shares_position) ||
      std::ranges::any_of(overlaps_, &Overlap::may_be_same_event) ||
      may_have_later_overlap(batch_index)) {
    return std::nullopt;
  }
  for (const Overlap& overlap : overlaps_) {
    if (overlap.shares_position && overlap.passes_filters) {
      derivation_.evidence.push_back({.site_key = overlap.evidence.site_key});
    }
  }
  if (derivation_.evidence.empty()) return Absence::kNotCalled;
  if (plan_.row_form == RowForm::kStored) return Absence::kOtherRow;
  derivation_.rule = DerivationRule::kOtherRecords;
  derivation_.reference_calls.reset();
  if (add_length_blocks(batch_index) && has_unknown_coverage(batch_index))
    return Absence::kUnknownOverlap;
  return Absence::kDerived;
}

Absence AbsenceResolver::resolve_by_blocks(uint32_t batch_index) {
  if (has_unknown_coverage(batch_index)) return Absence::kUnknownOverlap;
  derivation_.rule = DerivationRule::kReferenceBlocks;
  derivation_.reference_calls.reset();
  return add_block_evidence() ? Absence::kDerived : Absence::kNotCalled;
}

Absence AbsenceResolver::resolve_unlisted(uint32_t batch_index) {
  const BatchRules& rules = plan_.batches[batch_index];
  if (!rules.unlisted) return report_undeclared();
  BatchCursor& cursor = cursors_[batch_index];
  if (cursor.contig == nullptr || !cursor.contig->is_callable(span_)) return Absence::kUnlisted;
  if (get_context_end(span_.start, span_.end) < reference_end_ ||
      may_have_later_overlap(batch_index)) {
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
