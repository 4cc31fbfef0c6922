// The part of AbsenceResolver for rows that are longer than their context. The calls are evaluated
// here, one block at a time, so that memory does not grow with the span.

#include <algorithm>

#include "matrix/absent_cells.h"
#include "matrix/undecided_mask.h"

namespace fidelis {

bool AbsenceResolver::can_read_span() const {
  return plan_.span_reader &&
         span_.end <= std::max(reference_end_, span_.start + kMaxExaminedSymbolicLength);
}

bool AbsenceResolver::visit_span(uint32_t batch_index, const SpanVisitor& visit_part) const {
  const auto visit_block = [&](const RowBlock& block) {
    AbsenceResolver part(plan_, block);
    part.has_whole_span_ = true;
    part.span_ = span_;
    part.reference_end_ = reference_end_;
    part.alleles_ = alleles_;
    part.record_positions_ = record_positions_;
    part.is_symbolic_ = is_symbolic_;
    part.spelled_locus_ = spelled_locus_;
    part.find_overlaps(batch_index);
    return visit_part(part);
  };
  // The position after an insertion counts too.
  return plan_.span_reader->read_span(batch_index, block_.contig_index,
                                      {span_.start, span_.end + 1}, visit_block);
}

Result<std::vector<EvidenceCells>> AbsenceResolver::read_evidence(uint32_t batch_index,
                                                                  ScratchArena& arena) const {
  std::vector<EvidenceCells> cells;
  for (const Evidence& evidence : derivation_.evidence) {
    FIDELIS_TRY(check_mask_fields(plan_, block_, batch_index, evidence.site_key, arena));
    cells.push_back(FIDELIS_TRY(plan_.batches[batch_index].read_evidence_cells(
        block_.batches[batch_index].cells, evidence.site_key, arena)));
  }
  return cells;
}

void AbsenceResolver::set_final_calls(uint32_t batch_index, std::vector<DerivedCall> calls) {
  derivation_ = {.rule = DerivationRule::kAssumedReference,
                 .reference_calls = std::make_shared<ReferenceCalls>(
                     std::move(calls), plan_.batches[batch_index].is_fully_phased)};
  final_calls_.push_back(derivation_.reference_calls);
}

Absence AbsenceResolver::resolve_span_by_blocks(uint32_t batch_index) {
  if (!can_read_span()) return Absence::kUnknownOverlap;
  std::vector<SampleCoverage> coverages(plan_.batches[batch_index].sample_count);
  const auto add_part = [&](AbsenceResolver& part) -> Status {
    part.add_block_evidence();
    ScratchArena arena;
    const std::vector<EvidenceCells> cells = FIDELIS_TRY(part.read_evidence(batch_index, arena));
    for (size_t index = 0; index < cells.size(); ++index) {
      for (size_t sample = 0; sample < coverages.size(); ++sample)
        coverages[sample].add_record(part.derivation_.evidence[index], cells[index], sample);
    }
    return {};
  };
  if (!visit_span(batch_index, add_part)) return Absence::kUnknownOverlap;
  std::vector<DerivedCall> calls;
  calls.reserve(coverages.size());
  for (const SampleCoverage& coverage : coverages)
    calls.push_back(coverage.get_call(span_.end - span_.start));
  set_final_calls(batch_index, std::move(calls));
  return Absence::kDerived;
}

Absence AbsenceResolver::resolve_unlisted_span(uint32_t batch_index) {
  const std::shared_ptr<const ReferenceCalls>& assumed = get_assumed_calls(batch_index);
  std::vector<DerivedCall> calls = assumed->calls;
  std::vector<DerivedCall> part_calls(calls.size());
  const int64_t examined_end = std::max(get_context_end(span_.start, span_.end), reference_end_);
  bool has_filtered_record = false;
  const auto add_part = [&](AbsenceResolver& part) -> Status {
    // As where no structural record starts in it, the remainder of a symbolic allele is exempt.
    const SiteBlock& sites = *part.block_.batches[batch_index].sites;
    std::erase_if(part.overlaps_, [&](const Overlap& overlap) {
      return examined_end < span_.end && !overlap.may_be_same_event &&
             sites.positions[overlap.evidence.site_key] >= examined_end;
    });
    has_filtered_record |= part.assume_reference(assumed) != Absence::kAssumed;
    if (has_filtered_record) return {};
    ScratchArena arena;
    const std::vector<EvidenceCells> cells = FIDELIS_TRY(part.read_evidence(batch_index, arena));
    derive_calls(part.derivation_, cells, {}, 0, part_calls);
    for (size_t sample = 0; sample < calls.size(); ++sample)
      calls[sample].called_count =
          std::min(calls[sample].called_count, part_calls[sample].called_count);
    return {};
  };
  if (!visit_span(batch_index, add_part)) return Absence::kUnknownOverlap;
  if (has_filtered_record) return Absence::kNotCalled;
  set_final_calls(batch_index, std::move(calls));
  return Absence::kAssumed;
}

}  // namespace fidelis
