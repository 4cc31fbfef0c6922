// The part of AbsenceResolver for rows that are longer than their context. The calls are evaluated
// here, one block at a time, so that memory does not grow with the span.

#include <algorithm>

#include "matrix/absent_cells.h"
#include "matrix/allele_relation.h"
#include "matrix/undecided_mask.h"

namespace fidelis {
namespace {

/// For a longer symbolic allele, the sites are read first, and then the calls of only a few.
constexpr int64_t kMaxDenseSpanLength = 10'000;

}  // namespace

std::optional<std::vector<PositionRange>> AbsenceResolver::list_examined_ranges(
    uint32_t batch_index, int64_t examined_end) const {
  // The position after an insertion counts too.
  if (span_.end <= std::max(examined_end, span_.start + kMaxDenseSpanLength))
    return std::vector<PositionRange>{{span_.start, span_.end + 1}};
  std::vector<PositionRange> ranges = {{span_.start, examined_end + 1}};
  std::vector<NormalizedAllele> alleles;
  const auto is_same_event = [&](const NormalizedAllele& allele) {
    return std::ranges::any_of(alleles_, std::bind_front(may_be_same_event, std::cref(allele)));
  };
  const auto add_block = [&](const RowBlock& block) {
    for (uint32_t site = 0; site < block.batches[batch_index].sites->get_site_count(); ++site) {
      const Record record = plan_.get_record(block, batch_index, site);
      record.normalize_alleles(alleles);
      if (record.get_position() >= examined_end && std::ranges::any_of(alleles, is_same_event))
        ranges.push_back({record.get_position(), record.get_position() + 1});
    }
    return Status();
  };
  if (!plan_.span_reader->read_span(batch_index, block_.contig_index, {{examined_end, span_.end}},
                                    SpanContent::kSites, add_block))
    return std::nullopt;
  return ranges;
}

bool AbsenceResolver::visit_span(uint32_t batch_index, std::vector<PositionRange> ranges,
                                 const SpanVisitor& visit_part) const {
  const auto visit_block = [&](const RowBlock& block) {
    AbsenceResolver part(plan_, block);
    part.has_whole_span_ = true;
    part.span_ = span_;
    part.reference_end_ = reference_end_;
    part.alleles_ = alleles_;
    part.record_position_ = record_position_;
    part.is_symbolic_ = is_symbolic_;
    part.spelled_locus_ = spelled_locus_;
    part.find_overlaps(batch_index);
    return visit_part(part);
  };
  return plan_.span_reader->read_span(batch_index, block_.contig_index, std::move(ranges),
                                      SpanContent::kCalls, visit_block);
}

Result<std::vector<EvidenceCells>> AbsenceResolver::read_evidence(uint32_t batch_index,
                                                                  ScratchArena& arena) const {
  std::vector<EvidenceCells> cells;
  for (const Evidence& evidence : derivation_.evidence) {
    FIDELIS_TRY(check_mask_fields(plan_, block_, batch_index, evidence.site_key, arena));
    cells.push_back(FIDELIS_TRY(plan_.batches[batch_index].read_evidence_cells(
        block_.batches[batch_index], evidence.site_key, arena)));
  }
  return cells;
}

void AbsenceResolver::set_final_calls(uint32_t batch_index, std::vector<DerivedCall> calls,
                                      std::vector<DerivedCall> relaxed_calls) {
  if (relaxed_calls != calls)
    relaxed_final_calls_ = std::make_shared<ReferenceCalls>(std::move(relaxed_calls));
  derivation_ = {.rule = DerivationRule::kAssumedReference,
                 .reference_calls = std::make_shared<ReferenceCalls>(
                     std::move(calls), plan_.batches[batch_index].is_fully_phased)};
  final_calls_.push_back(derivation_.reference_calls);
}

Absence AbsenceResolver::resolve_span_by_records(uint32_t batch_index) {
  if (!plan_.span_reader) return Absence::kUnknownOverlap;
  // The records at the row's position replace these.
  std::vector<DerivedCall> relaxed_calls(plan_.batches[batch_index].sample_count,
                                         {kMaxDerivedPloidy, kMaxDerivedPloidy});
  std::vector<bool> is_ambiguous(relaxed_calls.size());
  const bool has_compound_allele = std::ranges::any_of(alleles_, is_compound_allele);
  Absence absence = Absence::kDerived;
  const auto add_part = [&](AbsenceResolver& part) -> Status {
    // The parts of a compound allele may be in several blocks.
    for (Overlap& overlap : part.overlaps_) {
      if (has_compound_allele && !overlap.is_block)
        overlap.ambiguous_alleles = overlap.evidence.overlapping_alleles;
    }
    if (!part.add_record_evidence(batch_index, /*has_further_bases=*/true) ||
        part.has_ungenotyped_evidence(batch_index))
      absence = report_uncalled_overlap(batch_index);
    if (absence == Absence::kDerived && part.has_high_ploidy_evidence(batch_index))
      absence = Absence::kUnknownPloidy;
    if (absence != Absence::kDerived) return {};
    ScratchArena arena;
    const std::vector<EvidenceCells> cells = FIDELIS_TRY(part.read_evidence(batch_index, arena));
    const Derivation own_calls{.record_count = 1, .evidence = {{.end = 1}}};
    for (size_t index = 0; index < cells.size(); ++index) {
      const Evidence& evidence = part.derivation_.evidence[index];
      for (size_t sample = 0; sample < relaxed_calls.size(); ++sample) {
        if (has_overlapping_allele(evidence, cells[index], sample)) is_ambiguous[sample] = true;
        if (evidence.end <= 0) continue;
        const DerivedCall call = derive_call(own_calls, {&cells[index], 1}, {}, sample, {});
        if (call.called_count < relaxed_calls[sample].called_count) relaxed_calls[sample] = call;
      }
    }
    return {};
  };
  // The position after an insertion counts too.
  if (!visit_span(batch_index, {{span_.start, span_.end + 1}}, add_part))
    return Absence::kUnknownOverlap;
  if (absence != Absence::kDerived) return absence;
  std::vector<DerivedCall> calls = relaxed_calls;
  for (size_t sample = 0; sample < calls.size(); ++sample) {
    if (is_ambiguous[sample]) calls[sample].called_count = 0;
  }
  set_final_calls(batch_index, std::move(calls), std::move(relaxed_calls));
  return Absence::kDerived;
}

Absence AbsenceResolver::resolve_span_by_blocks(uint32_t batch_index) {
  if (!plan_.span_reader) return Absence::kUnknownOverlap;
  std::vector<SampleCoverage> coverages(plan_.batches[batch_index].sample_count);
  std::vector<SampleCoverage> relaxed_coverages = coverages;
  bool has_high_ploidy = false;
  const auto add_part = [&](AbsenceResolver& part) -> Status {
    part.add_block_evidence();
    has_high_ploidy |= part.has_high_ploidy_evidence(batch_index);
    ScratchArena arena;
    const std::vector<EvidenceCells> cells = FIDELIS_TRY(part.read_evidence(batch_index, arena));
    const Derivation relaxed = part.find_relaxed_derivation().value_or(part.derivation_);
    for (size_t index = 0; index < cells.size(); ++index) {
      for (size_t sample = 0; sample < coverages.size(); ++sample) {
        coverages[sample].add_record(part.derivation_.evidence[index], cells[index], sample);
        relaxed_coverages[sample].add_record(relaxed.evidence[index], cells[index], sample);
      }
    }
    return {};
  };
  // The position after an insertion counts too.
  if (!visit_span(batch_index, {{span_.start, span_.end + 1}}, add_part))
    return Absence::kUnknownOverlap;
  if (has_high_ploidy) return Absence::kUnknownPloidy;
  const auto list_calls = [&](std::span<const SampleCoverage> samples) {
    std::vector<DerivedCall> calls;
    calls.reserve(samples.size());
    for (const SampleCoverage& sample : samples)
      calls.push_back(sample.get_call(span_.end - span_.start));
    return calls;
  };
  set_final_calls(batch_index, list_calls(coverages), list_calls(relaxed_coverages));
  return Absence::kDerived;
}

Absence AbsenceResolver::resolve_unlisted_span(uint32_t batch_index) {
  const std::shared_ptr<const ReferenceCalls>& assumed = get_assumed_calls(batch_index);
  std::vector<DerivedCall> calls = assumed->calls;
  std::vector<DerivedCall> relaxed_calls = calls;
  std::vector<DerivedCall> part_calls(calls.size());
  const int64_t examined_end = std::max(get_context_end(span_.start, span_.end), reference_end_);
  Absence absence = Absence::kAssumed;
  const auto add_part = [&](AbsenceResolver& part) -> Status {
    if (absence != Absence::kAssumed) return {};
    // As where no structural record starts in it, the remainder of a symbolic allele is exempt.
    const SiteBlock& sites = *part.block_.batches[batch_index].sites;
    std::erase_if(part.overlaps_, [&](const Overlap& overlap) {
      return examined_end < span_.end && !overlap.may_be_same_event &&
             sites.positions[overlap.evidence.site_key] >= examined_end;
    });
    absence = part.assume_reference(assumed);
    if (part.has_ungenotyped_evidence(batch_index)) absence = report_uncalled_overlap(batch_index);
    if (absence != Absence::kAssumed) return {};
    ScratchArena arena;
    const std::vector<EvidenceCells> cells = FIDELIS_TRY(part.read_evidence(batch_index, arena));
    const auto apply_derivation = [&](const Derivation& derivation,
                                      std::span<DerivedCall> results) {
      derive_calls(derivation, cells, {}, 0, part_calls);
      for (size_t sample = 0; DerivedCall & call : results)
        call.called_count = std::min(call.called_count, part_calls[sample++].called_count);
    };
    apply_derivation(part.derivation_, calls);
    apply_derivation(part.find_relaxed_derivation().value_or(part.derivation_), relaxed_calls);
    return {};
  };
  std::optional<std::vector<PositionRange>> ranges =
      list_examined_ranges(batch_index, examined_end);
  if (!ranges || !visit_span(batch_index, std::move(*ranges), add_part))
    return Absence::kUnknownOverlap;
  if (absence == Absence::kAssumed)
    set_final_calls(batch_index, std::move(calls), std::move(relaxed_calls));
  return absence;
}

}  // namespace fidelis
