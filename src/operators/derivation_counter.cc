#include "operators/derivation_counter.h"

#include <algorithm>

namespace fidelis {

DerivationCounter::DerivationCounter(std::span<const Derivation> derivations,
                                     std::span<const Evidence> length_records,
                                     const CallFields& fields)
    : derivations_(derivations), length_records_(length_records), fields_(fields) {
  for (const Evidence& record : length_records) cells_by_key_.try_emplace(record.site_key);
  for (const Derivation& derivation : derivations) {
    for (const Evidence& evidence : derivation.evidence)
      cells_by_key_.try_emplace(evidence.site_key);
  }
}

std::vector<uint32_t> DerivationCounter::select_evidence_sites(
    std::span<const uint32_t> site_indexes) const {
  std::vector<uint32_t> selected;
  for (const auto& [key, cells] : cells_by_key_) {
    if (std::ranges::binary_search(site_indexes, key)) selected.push_back(key);
  }
  std::ranges::sort(selected);
  return selected;
}

Status DerivationCounter::add_site(uint64_t site_key, const CellBlock& cells, uint32_t site_index) {
  const auto found = cells_by_key_.find(site_key);
  if (found == cells_by_key_.end()) return {};
  found->second = FIDELIS_TRY(read_evidence_cells(cells, site_index, fields_, arena_));
  for (FieldCells* field :
       {&found->second.genotypes, &found->second.lengths, &found->second.unmasked_genotypes}) {
    const ByteSpan bytes = field->get_cells(cells.sample_count).data;
    uint8_t* const copy = arena_.allocate_bytes(bytes.size());
    std::ranges::copy(bytes, copy);
    field->data = copy;
  }
  return {};
}

DerivationCounter::Tallies DerivationCounter::compute_tallies(uint32_t first_sample_index,
                                                              uint32_t sample_count,
                                                              const SampleSubsets& groups) const {
  Tallies tallies;
  tallies.groups.resize(groups.size());
  std::vector<DerivedCall> calls(sample_count);
  std::vector<EvidenceCells> cells;
  LengthCoverage coverage;
  for (const Derivation& derivation : derivations_) {
    if (const std::optional<LengthRange>& range = derivation.length_range) {
      for (const Evidence& record : coverage.advance_range(*range, length_records_))
        coverage.add_record(record, cells_by_key_.at(record.site_key), sample_count);
    }
    cells.clear();
    for (const Evidence& evidence : derivation.evidence) {
      cells.push_back(cells_by_key_.at(evidence.site_key));
    }
    derive_calls(derivation, cells, coverage, first_sample_index, calls);
    tallies.total.push_back(tally_calls(calls));
    for (size_t index = 0; index < groups.size(); ++index) {
      tallies.groups[index].push_back(tally_calls(calls, groups[index]));
    }
  }
  return tallies;
}

}  // namespace fidelis
