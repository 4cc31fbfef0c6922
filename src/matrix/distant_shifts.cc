#include "matrix/distant_shifts.h"

#include <algorithm>

#include "matrix/shift_ranges.h"
#include "matrix/undecided_mask.h"

namespace fidelis {
namespace {

/// A search that has not found the end of the repeat is repeated with a longer range.
constexpr int64_t kFirstSearchLength = 2048;
constexpr int64_t kSearchLengthFactor = 8;

FieldCells copy_cells(const FieldCells& cells, size_t sample_count, ScratchArena& arena) {
  const ByteSpan bytes = cells.get_cells(sample_count).data;
  if (bytes.empty()) return cells;
  uint8_t* const copy = arena.allocate_bytes(bytes.size());
  std::ranges::copy(bytes, copy);
  return {cells.shape, copy};
}

}  // namespace

bool DistantShiftSearch::search_absent_allele(const NormalizedAllele& allele, bool has_part) {
  if (const std::optional<Indel> indel = find_indel(allele)) {
    const std::optional<int64_t> end = find_shift_range_end(
        plan_.batches[batch_index_].shift_ranges->target_ranges(), get_contig(), allele.position);
    const int64_t min_position = allele.position + kPrecedingContextLength;
    if (end > min_position && !ends_repeats_in_block({*indel}, {indel->start, min_position})) {
      if (!scan_later_records(allele, *end)) return false;
      add_matches(allele, {min_position, *end}, /*is_listed=*/false);
    }
  }
  const int64_t context_start = allele.position - kPrecedingContextLength + 1;
  if ((allele.may_be_left_aligned() && !has_part) || context_start <= 0 ||
      ends_repeats_in_block(list_preceding_repeats(allele), {context_start, allele.position}))
    return true;
  if (!scan_earlier_records(allele)) return false;
  add_matches(allele, {0, context_start}, /*is_listed=*/false);
  return true;
}

bool DistantShiftSearch::search_listed_allele(const NormalizedAllele& allele) {
  const std::optional<int64_t> end = find_shift_range_end(
      plan_.batches[batch_index_].shift_ranges->respelled_ranges(), get_contig(), allele.position);
  if (!end || !find_indel(allele)) return true;
  if (!scan_later_records(allele, *end)) return false;
  add_matches(allele, {allele.position, *end}, /*is_listed=*/true);
  if (allele.may_be_left_aligned()) return true;
  if (!scan_earlier_records(allele)) return false;
  add_matches(allele, {0, allele.position}, /*is_listed=*/true);
  return true;
}

DistantShiftSearch::StoredSite DistantShiftSearch::locate_site(const BatchRows& rows,
                                                               uint32_t site_index) {
  uint32_t offset = site_index;
  auto run = rows.site_runs.begin();
  for (; offset >= run->site_count; ++run) offset -= run->site_count;
  return {rows.sites->positions[site_index], run->site_group_index, run->first_site_index + offset};
}

bool DistantShiftSearch::ends_repeats_in_block(std::vector<Indel> repeats,
                                               PositionRange range) const {
  const auto& positions = block_.batches[batch_index_].sites->positions;
  for (uint32_t index = std::ranges::lower_bound(positions, range.start) - positions.begin();
       index < positions.size() && positions[index] < range.end && !repeats.empty(); ++index) {
    const std::string_view reference =
        plan_.get_record(block_, batch_index_, index).get_reference();
    std::erase_if(repeats, [&](const Indel& repeat) {
      return repeat.find_mismatch(positions[index], reference) < range.end;
    });
  }
  return repeats.empty();
}

bool DistantShiftSearch::scan_records(PositionRange range,
                                      const std::function<void()>& trim_records) {
  records_.clear();
  const auto add_block = [&](const RowBlock& block) {
    const BatchRows& rows = block.batches[batch_index_];
    for (uint32_t index = 0; index < rows.sites->get_site_count(); ++index) {
      const Record record = plan_.get_record(block, batch_index_, index);
      ScannedRecord& added =
          records_.emplace_back(locate_site(rows, index), std::string(record.get_reference()));
      record.normalize_sequences(added.alleles);
      added.passes_filters = plan_.batches[batch_index_].passes_filters(*rows.sites, index);
      trim_records();
    }
    return Status();
  };
  return plan_.span_reader->read_span(batch_index_, block_.contig_index, {range},
                                      SpanContent::kSites, add_block);
}

bool DistantShiftSearch::scan_later_records(const NormalizedAllele& allele, int64_t max_end) {
  const Indel indel = find_indel(allele).value();
  for (int64_t length = kFirstSearchLength;; length *= kSearchLengthFactor) {
    int64_t repeat_end = kNoMismatch;
    const auto trim_records = [&] {
      const auto& [site, reference, alleles, passes_filters] = records_.back();
      if (site.position > repeat_end) return records_.pop_back();
      if (site.position >= indel.start)
        repeat_end = std::min(repeat_end, indel.find_mismatch(site.position, reference));
    };
    const int64_t end = std::min(max_end, allele.position + length);
    if (!scan_records({allele.position, end}, trim_records)) return false;
    if (repeat_end < end || end == max_end) return true;
  }
}

bool DistantShiftSearch::scan_earlier_records(const NormalizedAllele& allele) {
  const std::vector<Indel> repeats = list_preceding_repeats(allele);
  if (repeats.empty()) return true;
  for (int64_t length = kFirstSearchLength;; length *= kSearchLengthFactor) {
    // Per repeat, the position of the latest record that ends it.
    std::vector<int64_t> starts(repeats.size(), std::numeric_limits<int64_t>::min());
    const auto trim_records = [&] {
      const ScannedRecord& added = records_.back();
      for (size_t index = 0; index < repeats.size(); ++index) {
        if (repeats[index].find_mismatch(added.site.position, added.reference) < allele.position)
          starts[index] = added.site.position;
      }
      std::erase_if(records_, [start = std::ranges::min(starts)](const ScannedRecord& record) {
        return record.site.position + std::ssize(record.reference) <= start;
      });
    };
    const int64_t start = std::max<int64_t>(0, allele.position - length);
    if (!scan_records({start, allele.end}, trim_records)) return false;
    if (std::ranges::min(starts) >= start || start == 0) return true;
  }
}

void DistantShiftSearch::add_matches(const NormalizedAllele& allele, PositionRange positions,
                                     bool is_listed) {
  for (const ScannedRecord& record : records_) {
    if (is_listed && !record.passes_filters) continue;
    for (uint32_t allele_index = 0; const NormalizedAllele& other : record.alleles) {
      ++allele_index;
      if (other.position < positions.start || other.position >= positions.end) continue;
      std::optional<Match> match = match_alleles(allele, other, is_listed);
      if (!match) continue;
      const bool is_later = other.position >= allele.position;
      const Indel earlier = find_indel(is_later ? allele : other).value();
      const int64_t end = std::max(allele.position, other.position);
      const auto ends_repeat = [&](const ScannedRecord& between) {
        return between.site.position >= earlier.start &&
               earlier.find_mismatch(between.site.position, between.reference) < end;
      };
      if (std::ranges::any_of(records_, ends_repeat)) continue;
      match->allele = {record.site, allele_index};
      matches_.push_back(std::move(*match));
    }
  }
  records_.clear();
}

std::optional<DistantShiftSearch::Match> DistantShiftSearch::match_alleles(
    const NormalizedAllele& allele, const NormalizedAllele& other, bool is_listed) const {
  if (may_be_same_indel(allele, other, kAnyShiftLength)) return Match{.is_respelled = true};
  if (is_listed) return std::nullopt;
  if (is_complex_allele(other) && may_shift_into_allele(other, allele, kAnyShiftLength))
    return Match();
  const auto find_snps = [&](const NormalizedAllele& snp) {
    return find_alleles(std::bind_front(std::equal_to(), std::cref(snp)));
  };
  Match match;
  if (is_complex_allele(allele) && may_shift_into_allele(allele, other, kAnyShiftLength)) {
    match.parts = find_alleles(std::bind_front(may_contain_allele, std::cref(allele)));
  } else if (may_differ_by_snp(other, allele, kAnyShiftLength)) {
    match.parts = find_snps(find_completing_snp(allele).value());
  } else if (other.alternate.size() == 1 && may_differ_by_snp(allele, other, kAnyShiftLength)) {
    match.parts = find_snps(make_padding_snp(other));
  }
  if (match.parts.empty()) return std::nullopt;
  return match;
}

std::vector<DistantShiftSearch::ListedAllele> DistantShiftSearch::find_alleles(
    const std::function<bool(const NormalizedAllele&)>& is_match) const {
  std::vector<ListedAllele> found;
  for (const ScannedRecord& record : records_) {
    for (uint32_t index = 0; index < record.alleles.size(); ++index) {
      if (is_match(record.alleles[index])) found.push_back({record.site, index + 1});
    }
  }
  return found;
}

bool DistantShiftSearch::read_cells(std::span<const StoredSite> sites,
                                    const CellVisitor& visit_cells) const {
  if (sites.empty()) return true;
  std::vector<PositionRange> ranges;
  for (const StoredSite& site : sites) ranges.push_back({site.position, site.position + 1});
  const auto visit_block = [&](const RowBlock& block) -> Status {
    const BatchRows& rows = block.batches[batch_index_];
    ScratchArena arena;
    for (uint32_t site_index = 0; site_index < rows.sites->get_site_count(); ++site_index) {
      const StoredSite site = locate_site(rows, site_index);
      if (std::ranges::count(sites, site) == 0) continue;
      arena.release_bytes();
      FIDELIS_TRY(check_mask_fields(plan_, block, batch_index_, site_index, arena));
      const EvidenceCells cells =
          FIDELIS_TRY(plan_.batches[batch_index_].read_evidence_cells(rows, site_index, arena));
      for (size_t index = 0; index < sites.size(); ++index) {
        if (sites[index] == site) visit_cells(index, cells);
      }
    }
    return {};
  };
  return plan_.span_reader->read_span(batch_index_, block_.contig_index, std::move(ranges),
                                      SpanContent::kCalls, visit_block);
}

bool DistantShiftSearch::find_carriers(std::vector<bool>& is_carrier) const {
  const size_t sample_count = plan_.batches[batch_index_].sample_count;
  is_carrier.assign(sample_count, false);
  for (const Match& match : matches_) {
    std::vector<StoredSite> sites = {match.allele.site};
    for (const ListedAllele& part : match.parts) sites.push_back(part.site);
    std::vector<bool> has_allele(sample_count);
    std::vector<bool> has_part(sample_count, match.parts.empty());
    const auto add_carriers = [&](size_t index, const EvidenceCells& cells) {
      Evidence evidence;
      evidence.overlapping_alleles.add_allele(
          (index == 0 ? match.allele : match.parts[index - 1]).allele_index);
      for (size_t sample = 0; sample < sample_count; ++sample) {
        // A record without GT excludes no carrier.
        if (!cells.genotypes.has_integers() || has_overlapping_allele(evidence, cells, sample))
          (index == 0 ? has_allele : has_part)[sample] = true;
      }
    };
    if (!read_cells(sites, add_carriers)) return false;
    for (size_t sample = 0; sample < sample_count; ++sample) {
      if (has_allele[sample] && has_part[sample]) is_carrier[sample] = true;
    }
  }
  return true;
}

bool DistantShiftSearch::evaluate_derivation(const Derivation& derivation,
                                             std::vector<DerivedCall>& calls) const {
  calls.resize(plan_.batches[batch_index_].sample_count);
  std::vector<StoredSite> sites;
  sites.reserve(derivation.evidence.size());
  for (const Evidence& evidence : derivation.evidence)
    sites.push_back(locate_site(block_.batches[batch_index_], evidence.site_key));
  ScratchArena arena;
  std::vector<EvidenceCells> copies(sites.size());
  const auto copy_evidence = [&](size_t index, const EvidenceCells& cells) {
    copies[index] = {copy_cells(cells.genotypes, calls.size(), arena),
                     copy_cells(cells.lengths, calls.size(), arena),
                     copy_cells(cells.unmasked_genotypes, calls.size(), arena)};
  };
  if (!read_cells(sites, copy_evidence)) return false;
  derive_calls(derivation, copies, {}, 0, calls);
  return true;
}

}  // namespace fidelis
