#include "operators/derivation_counter.h"

#include <algorithm>

#include "operators/task_selection.h"
#include "operators/tile_counts.h"

namespace fidelis {

DerivationCounter::DerivationCounter(std::span<const Derivation> derivations,
                                     std::span<const Evidence> length_records,
                                     const CallFields& fields)
    : derivations_(derivations), length_records_(length_records), fields_(fields) {
  for (const Evidence& record : length_records) cells_by_key_.try_emplace(record.site_key);
  for (const Derivation& derivation : derivations) {
    for (const Evidence& evidence : derivation.evidence) {
      cells_by_key_.try_emplace(evidence.site_key);
      if (evidence.is_monomorphic && fields.masks_only_monomorphic_depths)
        monomorphic_keys_.insert(evidence.site_key);
    }
  }
}

Status check_evidence_size(size_t site_count, size_t sample_count) {
  if (site_count * sample_count <= kMaxEvidenceCellCount) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the evidence has site_count={} and sample_count={}; the limit is {} cells",
                    site_count, sample_count, kMaxEvidenceCellCount);
}

Status DerivationCounter::add_tile_evidence(const SelectedTile& tile) {
  std::vector<uint32_t> evidence_sites;
  for (const auto& [key, cells] : cells_by_key_) {
    if (std::ranges::binary_search(tile.selection.site_indexes, key)) evidence_sites.push_back(key);
  }
  std::ranges::sort(evidence_sites);
  SelectedTile evidence_tile = tile;
  evidence_tile.selection.site_indexes = evidence_sites;
  return evidence_tile.decode_slices(
      [&](std::span<const uint32_t> site_indexes, const CellBlock& cells) -> Status {
        for (uint32_t site = 0; site < cells.site_count; ++site)
          FIDELIS_TRY(add_site(site_indexes[site], cells, site));
        return {};
      });
}

Status DerivationCounter::add_site(uint64_t site_key, const CellBlock& cells, uint32_t site_index) {
  const auto found = cells_by_key_.find(site_key);
  if (found == cells_by_key_.end()) return {};
  found->second = FIDELIS_TRY(read_evidence_cells(
      cells, site_index, monomorphic_keys_.contains(site_key), fields_, arena_));
  for (FieldCells* field :
       {&found->second.genotypes, &found->second.lengths, &found->second.unmasked_genotypes}) {
    const ByteSpan bytes = field->get_cells(cells.sample_count).data;
    uint8_t* const copy = arena_.allocate_bytes(bytes.size());
    std::ranges::copy(bytes, copy);
    field->data = copy;
  }
  return {};
}

void DerivationCounter::visit_calls(uint32_t first_sample_index, uint32_t sample_count,
                                    const CallVisitor& visit_derivation) const {
  std::vector<DerivedCall> calls(sample_count);
  std::vector<EvidenceCells> cells;
  LengthCoverage coverage;
  for (size_t index = 0; const Derivation& derivation : derivations_) {
    if (const std::optional<LengthRange>& range = derivation.length_range) {
      for (const Evidence& record : coverage.advance_range(*range, length_records_))
        coverage.add_record(record, cells_by_key_.at(record.site_key), sample_count);
    }
    cells.clear();
    for (const Evidence& evidence : derivation.evidence) {
      cells.push_back(cells_by_key_.at(evidence.site_key));
    }
    derive_calls(derivation, cells, coverage, first_sample_index, calls);
    visit_derivation(index++, calls);
  }
}

DerivationCounter::Tallies DerivationCounter::compute_tallies(uint32_t first_sample_index,
                                                              uint32_t sample_count,
                                                              const SampleSubsets& groups) const {
  Tallies tallies;
  tallies.groups.resize(groups.size());
  visit_calls(first_sample_index, sample_count, [&](size_t, std::span<const DerivedCall> calls) {
    tallies.total.push_back(tally_calls(calls));
    for (size_t index = 0; index < groups.size(); ++index) {
      tallies.groups[index].push_back(tally_calls(calls, groups[index]));
    }
  });
  return tallies;
}

}  // namespace fidelis
