#include "matrix/undecided_mask.h"

#include "matrix/genotype_code.h"
#include "matrix/packed_calls.h"

namespace fidelis {

Error UndecidedMask::make_record_error(const MatrixPlan& plan) const {
  const bool is_defined = std::ranges::any_of(plan.batches, [&](const BatchRules& batch) {
    return rule->has_matching_field(batch.schema.fields, [](FieldId) { return true; });
  });
  return plan.batches[batch_index].add_batch_name(rule->make_absence_error(
      fmt::format("{}the record at {}:{} lacks", is_defined ? "" : "no selected batch defines and ",
                  plan.contigs[contig_index].name(), position + 1)));
}

std::optional<UndecidedMask> find_undecided_mask(const MatrixPlan& plan, const RowBlock& block,
                                                 uint32_t batch_index, uint32_t site_index) {
  const BatchRows& rows = block.batches[batch_index];
  const MaskRule* const rule =
      find_undecided_mask_rule(rows, site_index, plan.batches[batch_index].schema.fields);
  if (rule == nullptr) return std::nullopt;
  return UndecidedMask{rule, batch_index, block.contig_index, rows.sites->positions[site_index]};
}

Status check_mask_fields(const MatrixPlan& plan, const RowBlock& block, uint32_t batch_index,
                         uint32_t site_index, ScratchArena& arena) {
  const auto undecided = find_undecided_mask(plan, block, batch_index, site_index);
  if (!undecided) return {};
  if (const std::vector<PackedRow>& rows = block.batches[batch_index].packed_rows; !rows.empty()) {
    PackedRowStorage storage;
    const PackedRow calls = mask_packed_calls(rows[site_index], storage);
    if (calls.listed_codes.empty() && tally_words(calls.words).count_alleles() == 0) return {};
    return undecided->make_record_error(plan);
  }
  const CellBlock& cells = block.batches[batch_index].cells;
  const FieldCells genotypes =
      FIDELIS_TRY(plan.batches[batch_index].read_genotypes(cells, site_index, arena));
  if (!genotypes.has_integers()) return {};
  const TypedValue codes = genotypes.get_cells(cells.sample_count);
  for (size_t index = 0; index < size_t{cells.sample_count} * codes.shape.value_count; ++index) {
    if (decode_allele(codes.get_integer(index)) >= 0) return undecided->make_record_error(plan);
  }
  return {};
}

}  // namespace fidelis
