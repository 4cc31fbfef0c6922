#include "query/rows/packed_runs.h"

#include "matrix/undecided_mask.h"

namespace fidelis {

PackedRow PackedRunBuilder::pack_cells(uint32_t batch_index, uint32_t site_index,
                                       const FieldCells& genotypes, GenotypePacker& packer) const {
  const uint32_t sample_count = plan_.batches[batch_index].sample_count;
  return packer.pack_row(genotypes.get_cells(sample_count), sample_count,
                         block_.batches[batch_index].sites->allele_counts[site_index]);
}

Status PackedRunBuilder::start_row(const MatrixRow& row) {
  runs_.assign(batches_.size(), {});
  for (const auto& [batch_index, site_index, allele_map] : row.sources) {
    const BatchRows& rows = block_.batches[batch_index];
    BatchCalls& batch = batches_[batch_index];
    if (rows.packed_rows.empty()) {
      arena_.release_bytes();
      const FieldCells genotypes =
          FIDELIS_TRY(plan_.batches[batch_index].read_genotypes(rows.cells, site_index, arena_));
      batch.row = pack_cells(batch_index, site_index, genotypes, batch.packer);
    } else {
      batch.row = mask_packed_calls(rows.packed_rows[site_index], batch.masked_storage);
    }
    batch.row = split_packed_calls(batch.row, allele_map, batch.storage);
    runs_[batch_index].calls = &batch.row;
  }
  return {};
}

bool PackedRunBuilder::count_alleles(const MatrixRow& row, std::vector<uint32_t>& counts) const {
  counts.clear();
  bool has_all_genotypes = true;
  for (const SiteSource& source : row.sources) {
    const PackedRow& calls = batches_[source.batch_index].row;
    has_all_genotypes &= !calls.words.empty();
    if (calls.words.empty()) continue;
    counts.resize(row.allele_count);
    add_calls(calls, counts);
  }
  return has_all_genotypes;
}

void PackedRunBuilder::set_assumed_run(uint32_t batch_index, const Derivation& derivation) {
  const ReferenceCalls& calls = *derivation.reference_calls;
  if (calls.has_one_ploidy() && calls.genotype_shape.value_count == 2) {
    runs_[batch_index].is_diploid_reference = true;
    return;
  }
  BatchCalls& batch = batches_[batch_index];
  if (batch.assumed_calls != derivation.reference_calls) {
    batch.assumed_calls = derivation.reference_calls;
    batch.assumed_row =
        derive_packed_calls(derivation, {}, calls.calls.size(), batch.assumed_storage).calls;
  }
  runs_[batch_index].calls = &batch.assumed_row;
}

Status PackedRunBuilder::add_evidence(uint32_t batch_index, uint32_t site_index) {
  const BatchRows& rows = block_.batches[batch_index];
  arena_.release_bytes();
  FIDELIS_TRY(check_mask_fields(plan_, block_, batch_index, site_index, arena_));
  if (!rows.packed_rows.empty()) {
    if (evidence_storages_.size() <= evidence_.size())
      evidence_storages_.resize(evidence_.size() + 1);
    const PackedRow& calls = rows.packed_rows[site_index];
    evidence_.push_back({mask_packed_calls(calls, evidence_storages_[evidence_.size()]),
                         calls.mask_failures.empty() ? PackedRow() : calls});
    return {};
  }
  const EvidenceCells cells =
      FIDELIS_TRY(plan_.batches[batch_index].read_evidence_cells(rows, site_index, arena_));
  const size_t packer_index = 2 * evidence_.size();
  if (evidence_packers_.size() <= packer_index) evidence_packers_.resize(packer_index + 2);
  evidence_.push_back(
      {pack_cells(batch_index, site_index, cells.genotypes, evidence_packers_[packer_index]),
       pack_cells(batch_index, site_index, cells.unmasked_genotypes,
                  evidence_packers_[packer_index + 1])});
  return {};
}

Result<SiteTally> PackedRunBuilder::derive_run(uint32_t batch_index, const Derivation& derivation) {
  if (derivation.evidence.empty()) {
    set_assumed_run(batch_index, derivation);
    return derivation.reference_calls->tally;
  }
  evidence_.clear();
  for (const Evidence& evidence : derivation.evidence)
    FIDELIS_TRY(add_evidence(batch_index, evidence.site_key));
  BatchCalls& batch = batches_[batch_index];
  const auto [calls, tally] = derive_packed_calls(
      derivation, evidence_, plan_.batches[batch_index].sample_count, batch.storage);
  batch.row = calls;
  runs_[batch_index].calls = &batch.row;
  return tally;
}

}  // namespace fidelis
