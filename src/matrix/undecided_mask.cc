#include "matrix/undecided_mask.h"

#include "base/log.h"
#include "matrix/genotype_code.h"
#include "matrix/packed_calls.h"

namespace fidelis {
namespace {

void report_absent_field(const BatchRules& rules, const BatchRows& rows, uint32_t site_index) {
  if (*rules.has_reported_absent_field || rules.sample_count == 0) return;
  if (find_absent_mask_rule(rows.sites->get_format(site_index), rules.schema.fields) == nullptr ||
      rules.has_reported_absent_field->exchange(true))
    return;
  log_warning(
      "batch \"{}\" has a withdrawal, and records without a field that --min-gq or --min-dp tests; "
      "their calls are missing, as with --absent-mask-field mask",
      rules.get_name());
}

}  // namespace

void mask_absent_fields(BatchRules& rules) {
  CallMask& mask = rules.schema.fields.mask;
  if (!mask.has_minimum() || mask.absent_field != AbsentMaskField::kError) return;
  mask.absent_field = AbsentMaskField::kMask;
  rules.has_reported_absent_field = std::make_shared<std::atomic<bool>>();
}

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
  const BatchRules& rules = plan.batches[batch_index];
  if (rules.has_reported_absent_field) report_absent_field(rules, rows, site_index);
  const MaskRule* const rule = find_undecided_mask_rule(rows, site_index, rules.schema.fields);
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
