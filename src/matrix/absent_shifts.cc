// The part of AbsenceResolver for indels, which a repeat lets batches spell at different positions.
// The store has no reference genome, so only the REF bases of a batch can rule a shift out.

#include <algorithm>

#include "matrix/absent_cells.h"
#include "matrix/allele_relation.h"
#include "matrix/distant_shifts.h"

namespace fidelis {
namespace {

/// Returns the last position before `later` at which a record shows that `earlier` cannot shift.
/// With `reads_only_indels`, it ignores the records that a preceding context lacks.
std::optional<int64_t> find_repeat_break(const SiteBlock& sites, const RecordSchema& schema,
                                         const NormalizedAllele& earlier,
                                         const NormalizedAllele& later, bool reads_only_indels) {
  const std::optional<Indel> indel = find_indel(earlier);
  uint32_t index =
      std::ranges::lower_bound(sites.positions, later.position) - sites.positions.begin();
  while (indel && index > 0 && sites.positions[index - 1] >= earlier.end) {
    --index;
    const char base = Record{sites, index, schema}.get_first_base();
    if (base != 'N' && base != indel->get_repeat_base(sites.positions[index]) &&
        (!reads_only_indels || has_indel(sites, index)))
      return sites.positions[index];
  }
  return std::nullopt;
}

}  // namespace

void AbsenceResolver::add_shifted_overlaps(uint32_t batch_index) {
  const SiteBlock& sites = *block_.batches[batch_index].sites;
  const BatchCursor& cursor = cursors_[batch_index];
  for (const NormalizedAllele& allele : alleles_) {
    const std::optional<Indel> indel = find_indel(allele);
    if (!indel || allele.end - allele.position > kMaxContextLength) continue;
    const auto get_record = [&](uint32_t site_index) {
      return plan_.get_record(block_, batch_index, site_index);
    };
    uint32_t index = cursor.next_site_index;
    const int64_t min_position = span_.start - kPrecedingContextLength - kMaxContextLength;
    while (!allele.may_be_left_aligned() && index > 0 && sites.positions[index - 1] >= min_position)
      --index;
    for (const OpenSite& site : cursor.open_sites) {
      if (site.site_index < index)
        add_shifted_alleles(batch_index, get_record(site.site_index), allele);
    }
    int64_t end = allele.end + kPrecedingContextLength;
    for (; index < sites.get_site_count() && sites.positions[index] < end; ++index) {
      const Record record = get_record(index);
      add_shifted_alleles(batch_index, record, allele);
      const int64_t position = record.get_position();
      const char base = record.get_first_base();
      // The repeat ends here.
      if (position >= indel->start && base != 'N' && base != indel->get_repeat_base(position)) {
        end = position + 1;
        shift_positions_.push_back(position);
      }
    }
  }
}

void AbsenceResolver::add_shifted_alleles(uint32_t batch_index, const Record& record,
                                          const NormalizedAllele& indel) {
  if (!has_indel(record.sites, record.site_index) || is_spelled_row_locus(record)) return;
  bool has_other_spelling = false;
  Evidence evidence = find_part_alleles(
      batch_index, record.site_index, HaplotypePart::kNone, [&](const NormalizedAllele& allele) {
        const bool is_respelled = may_be_same_indel(indel, allele);
        has_other_spelling |= is_respelled;
        return is_respelled || (is_complex_allele(allele) && may_shift_into_allele(allele, indel));
      });
  if (!evidence.overlapping_alleles.is_empty())
    add_ambiguous_overlap(batch_index, std::move(evidence), has_other_spelling);
}

Evidence AbsenceResolver::find_part_alleles(
    uint32_t batch_index, uint32_t site_index, HaplotypePart part,
    const std::function<bool(const NormalizedAllele&)>& is_part) {
  plan_.get_record(block_, batch_index, site_index).normalize_alleles(record_alleles_);
  Evidence evidence{.site_key = site_index, .haplotype_part = part};
  for (size_t index = 0; index < record_alleles_.size(); ++index) {
    if (is_part(record_alleles_[index])) evidence.overlapping_alleles.add_allele(index + 1);
  }
  return evidence;
}

void AbsenceResolver::add_ambiguous_overlap(uint32_t batch_index, Evidence evidence,
                                            bool is_respelled) {
  shift_positions_.push_back(block_.batches[batch_index].sites->positions[evidence.site_key]);
  const auto get_site_key = [](const Overlap& other) { return other.evidence.site_key; };
  const auto next = std::ranges::upper_bound(overlaps_, evidence.site_key, {}, get_site_key);
  AlleleSet alleles = evidence.overlapping_alleles;
  overlaps_.insert(next, {.evidence = std::move(evidence),
                          .is_respelled = is_respelled,
                          .ambiguous_alleles = std::move(alleles)});
}

std::vector<Evidence> AbsenceResolver::find_snp_records(uint32_t batch_index,
                                                        const NormalizedAllele& snp) {
  const SiteBlock& sites = *block_.batches[batch_index].sites;
  std::vector<Evidence> records;
  const auto add_record = [&](uint32_t index) {
    if (sites.get_end(index) <= snp.position) return;
    Evidence evidence = find_part_alleles(batch_index, index, HaplotypePart::kSnp,
                                          std::bind_front(std::equal_to(), std::cref(snp)));
    if (!evidence.overlapping_alleles.is_empty()) records.push_back(std::move(evidence));
  };
  const BatchCursor& cursor = cursors_[batch_index];
  for (const OpenSite& site : cursor.open_sites) {
    if (site.allele_end > snp.position) add_record(site.site_index);
  }
  for (uint32_t index = cursor.next_site_index;
       index < sites.get_site_count() && sites.positions[index] <= snp.position; ++index)
    add_record(index);
  return records;
}

void AbsenceResolver::add_haplotype_parts(uint32_t batch_index) {
  const SiteBlock& sites = *block_.batches[batch_index].sites;
  const BatchCursor& cursor = cursors_[batch_index];
  const auto is_candidate = [&](uint32_t index) {
    return has_indel(sites, index) &&
           !is_spelled_row_locus(plan_.get_record(block_, batch_index, index));
  };
  for (const NormalizedAllele& allele : alleles_) {
    if (!find_indel(allele) || allele.end - allele.position > kMaxContextLength) continue;
    const std::optional<NormalizedAllele> own_snp = find_completing_snp(allele);
    std::vector<Evidence> snps;
    if (own_snp) snps = find_snp_records(batch_index, *own_snp);
    const bool has_own_snp = !snps.empty();
    std::vector<Evidence> indels;
    std::vector<NormalizedAllele> later_snps;
    const auto is_part = [&](const NormalizedAllele& other) {
      const RecordSchema& schema = plan_.batches[batch_index].schema;
      if (has_own_snp && may_differ_by_snp(other, allele)) {
        const std::optional<int64_t> position =
            find_repeat_break(sites, schema, other, allele, /*reads_only_indels=*/true);
        if (position) shift_positions_.push_back(*position);
        return !position;
      }
      // An inserted base has no SNP.
      if (other.alternate.size() > 1 || !may_differ_by_snp(allele, other) ||
          find_repeat_break(sites, schema, allele, other, /*reads_only_indels=*/false))
        return false;
      later_snps.push_back(make_padding_snp(other));
      return true;
    };
    // The records before the row's position matter only with its own SNP, or if they reach it.
    uint32_t index = cursor.next_site_index;
    const int64_t min_position = span_.start - kPrecedingContextLength - kMaxContextLength;
    while (has_own_snp && index > 0 && sites.positions[index - 1] >= min_position) --index;
    const auto add_record = [&](uint32_t site_index) {
      if (!is_candidate(site_index)) return;
      Evidence evidence =
          find_part_alleles(batch_index, site_index, HaplotypePart::kIndel, is_part);
      if (!evidence.overlapping_alleles.is_empty()) indels.push_back(std::move(evidence));
    };
    for (const OpenSite& site : cursor.open_sites) {
      if (site.site_index < index) add_record(site.site_index);
    }
    const int64_t end = allele.end + (allele.alternate.size() == 1 ? kPrecedingContextLength : 0);
    for (; index < sites.get_site_count() && sites.positions[index] < end; ++index)
      add_record(index);
    for (const NormalizedAllele& snp : later_snps)
      std::ranges::move(find_snp_records(batch_index, snp), std::back_inserter(snps));
    if (snps.empty() || indels.empty()) continue;
    std::ranges::move(snps, std::back_inserter(indels));
    for (Evidence& evidence : indels) add_ambiguous_overlap(batch_index, std::move(evidence));
  }
}

bool AbsenceResolver::has_completing_part(uint32_t batch_index, const NormalizedAllele& allele) {
  if (const std::optional<NormalizedAllele> snp = find_completing_snp(allele))
    return !find_snp_records(batch_index, *snp).empty();
  return is_complex_allele(allele) && std::ranges::any_of(overlaps_, [&](const Overlap& overlap) {
           const Evidence parts =
               find_part_alleles(batch_index, overlap.evidence.site_key, HaplotypePart::kNone,
                                 std::bind_front(may_contain_allele, std::cref(allele)));
           return !parts.overlapping_alleles.is_empty();
         });
}

Absence AbsenceResolver::omit_distant_carriers(uint32_t batch_index, Absence absence) {
  if (!plan_.batches[batch_index].shift_ranges) return absence;
  DistantShiftSearch search(plan_, block_, batch_index);
  for (const NormalizedAllele& allele : alleles_) {
    if (allele.kind != AlleleKind::kSequence || allele.reference.size() == allele.alternate.size())
      continue;
    // As in add_haplotype_parts(), the context lacks the SNP of a longer indel.
    const bool has_part = (allele.end - allele.position > kMaxContextLength) ||
                          has_completing_part(batch_index, allele);
    if (!search.search_absent_allele(allele, has_part)) return Absence::kUnknownOverlap;
  }
  if (!search.has_matches()) return absence;
  std::vector<bool> is_carrier;
  std::vector<DerivedCall> calls;
  std::vector<DerivedCall> relaxed_calls;
  if (derivation_.length_range || !search.find_carriers(is_carrier) ||
      !search.evaluate_derivation(derivation_, calls) ||
      !search.evaluate_derivation(find_relaxed_derivation().value_or(derivation_), relaxed_calls))
    return Absence::kUnknownOverlap;
  for (size_t sample = 0; sample < calls.size(); ++sample) {
    if (is_carrier[sample]) calls[sample].called_count = 0;
  }
  has_distant_spelling_ = search.has_respelled_match();
  set_final_calls(batch_index, std::move(calls), std::move(relaxed_calls));
  return absence;
}

bool AbsenceResolver::lists_respelled_allele(uint32_t batch_index) {
  const BatchRules& rules = plan_.batches[batch_index];
  if (rules.sample_count == 0) return false;
  // The context of a single batch lacks the records into which an indel may shift, and batches
  // without selected samples must not change the result.
  if (rules.sample_count < plan_.sample_count) {
    find_overlaps(batch_index, false);
    add_shifted_overlaps(batch_index);
    const auto is_other_spelling = [&](const Overlap& overlap) {
      return overlap.is_respelled &&
             rules.passes_filters(*block_.batches[batch_index].sites, overlap.evidence.site_key);
    };
    if (std::ranges::any_of(overlaps_, is_other_spelling)) return true;
  }
  if (!rules.shift_ranges) return false;
  DistantShiftSearch search(plan_, block_, batch_index);
  for (const NormalizedAllele& allele : alleles_) {
    if (!search.search_listed_allele(allele)) return true;
  }
  std::vector<bool> is_carrier;
  return search.has_matches() &&
         (!search.find_carriers(is_carrier) || std::ranges::count(is_carrier, true) > 0);
}

void AbsenceResolver::extend_over_shifts(PositionRange& context) const {
  for (const int64_t position : shift_positions_)
    context = {std::min(context.start, position), std::max(context.end, position + 1)};
}

}  // namespace fidelis
