// The part of AbsenceResolver for indels, which a repeat lets batches spell at different positions.
// The store has no reference genome, so only the REF bases of a batch can rule a shift out.

#include <algorithm>

#include "matrix/absent_cells.h"
#include "matrix/allele_relation.h"

namespace fidelis {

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
      if (site.site_index < index) add_shifted_alleles(get_record(site.site_index), allele);
    }
    int64_t end = allele.end + kPrecedingContextLength;
    for (; index < sites.get_site_count() && sites.positions[index] < end; ++index) {
      const Record record = get_record(index);
      add_shifted_alleles(record, allele);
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

void AbsenceResolver::add_shifted_alleles(const Record& record, const NormalizedAllele& indel) {
  if (!has_indel(record.sites, record.site_index) || is_spelled_row_locus(record)) return;
  record.normalize_alleles(record_alleles_);
  Overlap overlap{.evidence = {.site_key = record.site_index}};
  for (size_t index = 0; index < record_alleles_.size(); ++index) {
    const NormalizedAllele& allele = record_alleles_[index];
    const bool is_respelled = may_be_same_indel(indel, allele);
    overlap.is_respelled |= is_respelled;
    if (is_respelled || (is_complex_allele(allele) && may_shift_into_allele(allele, indel)))
      overlap.ambiguous_alleles.add_allele(index + 1);
  }
  if (overlap.ambiguous_alleles.is_empty()) return;
  overlap.evidence.overlapping_alleles = overlap.ambiguous_alleles;
  shift_positions_.push_back(record.get_position());
  const auto get_site_key = [](const Overlap& other) { return other.evidence.site_key; };
  overlaps_.insert(std::ranges::upper_bound(overlaps_, record.site_index, {}, get_site_key),
                   std::move(overlap));
}

bool AbsenceResolver::lists_respelled_allele(uint32_t batch_index) {
  const BatchRules& rules = plan_.batches[batch_index];
  if (rules.sample_count == 0) return false;
  find_overlaps(batch_index, false);
  add_shifted_overlaps(batch_index);
  return std::ranges::any_of(overlaps_, [&](const Overlap& overlap) {
    return overlap.is_respelled &&
           rules.passes_filters(*block_.batches[batch_index].sites, overlap.evidence.site_key);
  });
}

void AbsenceResolver::extend_over_shifts(PositionRange& context) const {
  for (const int64_t position : shift_positions_)
    context = {std::min(context.start, position), std::max(context.end, position + 1)};
}

}  // namespace fidelis
