#include "query/view/derived_cells.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "formats/vcf/output_record.h"

namespace fidelis {
namespace {

/// `value` fits the numeric `type`. Only the low bytes of the result are the BCF value.
uint32_t encode_number(double value, ValueType type) {
  if (type == ValueType::kFloat) {
    return std::isnan(value) ? kMissingFloatBits
                             : std::bit_cast<uint32_t>(static_cast<float>(value));
  }
  return std::isnan(value) ? 1U << ((8 * get_value_size(type)) - 1) : static_cast<int32_t>(value);
}

FieldCells unpack_cells(const PackedRow& row, ScratchArena& arena) {
  if (row.words.empty()) return {};
  std::vector<int32_t> codes;
  const TypedValue cells = unpack_genotypes(row, codes);
  uint8_t* const copy = arena.allocate_bytes(cells.data.size());
  std::ranges::copy(cells.data, copy);
  return {cells.shape, copy};
}

}  // namespace

void DerivedCells::derive_cells(const MatrixRow& row) {
  const MatrixPlan& matrix = *plan_.matrix;
  fields_.clear();
  samples_ = {};
  const bool is_remapped = matrix.row_form == RowForm::kMerged && !row.alleles.empty();
  if (row.sources.size() == matrix.batches.size() && !is_remapped) return;
  arena_.release_bytes();
  resolver_.start_row(row.sources, row.split_allele);
  for (const SiteSource& source : row.sources) {
    if (is_remapped && !source.allele_map.empty() &&
        resolver_.lists_allele_elsewhere(source.batch_index, source.site_index)) {
      samples_.defines_frequency = false;
    }
  }
  matrix.visit_absent_batches(row.sources, [&](uint32_t batch_index) {
    const BatchMapping& batch = plan_.batches[batch_index];
    const Absence absence = resolver_.resolve_batch(batch_index);
    if (!has_derivation(absence)) return samples_.add_batch(absence, batch.sample_count);
    const Derivation& derivation = resolver_.get_derivation();
    const SiteTally tally = add_genotypes(batch_index, derivation);
    samples_.add_batch(absence, batch.sample_count, tally);
    if (derivation.rule != DerivationRule::kReferenceBlocks || tally.called_sample_count == 0)
      return;
    add_least_values(batch_index, derivation, plan_.depth_key_index,
                     {batch.min_depth_field_id, batch.depth_field_id});
    add_least_values(batch_index, derivation, plan_.quality_key_index, {batch.quality_field_id});
  });
}

SiteTally DerivedCells::add_genotypes(uint32_t batch_index, const Derivation& derivation) {
  const BatchRules& rules = plan_.matrix->batches[batch_index];
  const int32_t key_index = plan_.genotype_key_index;
  if (derivation.evidence.empty()) {
    const ReferenceCalls& calls = *derivation.reference_calls;
    if (key_index != kNoKey) {
      fields_.push_back({batch_index,
                         key_index,
                         {calls.genotype_shape, calls.genotypes.data()},
                         !rules.assumption->owns_calls(calls)});
    }
    return calls.tally;
  }
  evidence_cells_.clear();
  for (const Evidence& evidence : derivation.evidence) {
    const BatchRows& rows = block_.batches[batch_index];
    evidence_cells_.push_back(
        rows.packed_rows.empty()
            ? read_evidence_cells(rows.cells, evidence.site_key, rules.schema.fields, arena_)
            : EvidenceCells{unpack_cells(rows.packed_rows[evidence.site_key], arena_)});
  }
  calls_.resize(rules.sample_count);
  derive_calls(derivation, evidence_cells_, 0, calls_);
  if (key_index != kNoKey) {
    const FieldShape shape = choose_genotype_shape(calls_);
    uint8_t* const cells = arena_.allocate_bytes(calls_.size() * shape.get_cell_size());
    write_genotypes(calls_, shape, cells);
    fields_.push_back({batch_index, key_index, {shape, cells}, true});
  }
  return tally_calls(calls_);
}

void DerivedCells::add_least_values(uint32_t batch_index, const Derivation& derivation,
                                    int32_t key_index,
                                    std::initializer_list<std::optional<FieldId>> field_ids) {
  if (key_index == kNoKey) return;
  ValueType type = ValueType::kAbsent;
  std::vector<double> least_values(calls_.size(), std::nan(""));
  std::vector<FieldCells> candidates;
  for (size_t index = 0; index < derivation.evidence.size(); ++index) {
    const Evidence& evidence = derivation.evidence[index];
    candidates.clear();
    for (const std::optional<FieldId> field_id : field_ids) {
      const FieldCells cells =
          find_field_cells(block_.batches[batch_index].cells, evidence.site_key, field_id);
      if (cells.shape.get_cell_size() == 0 || cells.shape.type == ValueType::kChar) continue;
      type = std::max(type, cells.shape.type);
      candidates.push_back(cells);
    }
    for (size_t sample = 0; sample < calls_.size() && !candidates.empty(); ++sample) {
      if (calls_[sample].called_count == 0 ||
          !covers_sample(evidence, evidence_cells_[index], sample)) {
        continue;
      }
      const double value = candidates.front().read_number(sample);
      least_values[sample] = std::fmin(
          least_values[sample], std::isnan(value) ? candidates.back().read_number(sample) : value);
    }
  }
  if (type == ValueType::kAbsent) return;
  const size_t value_size = get_value_size(type);
  uint8_t* const cells = arena_.allocate_bytes(calls_.size() * value_size);
  for (size_t sample = 0; sample < calls_.size(); ++sample) {
    // The next cell, or the arena's padding, takes the excess bytes.
    store_unaligned(cells + (sample * value_size), encode_number(least_values[sample], type));
  }
  fields_.push_back({batch_index, key_index, {{type, 1}, cells}, true});
}

}  // namespace fidelis
