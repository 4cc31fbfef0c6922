#include "formats/tables/identifier_lines.h"

#include <algorithm>

#include "formats/tables/variant_list.h"
#include "model/number_text.h"

namespace fidelis {
namespace {

constexpr size_t kMaxFormCount = 4096;

bool may_be_id(std::string_view cell) { return has_digit(cell) && !parse_number_text(cell); }

Error make_further_variant_error(std::string_view cell) {
  return make_error(ErrorCode::kInvalidArgument,
                    "\"{:.60}\" follows the first column, but may be a variant too; write one "
                    "variant per line, or add a header row that calls their column \"variant\"",
                    cell);
}

/// A gene such as GAA or TG reads as an allele, so it takes a single base, a weight or another
/// allele.
VariantColumns infer_columns(const TableRow& row) {
  const std::string_view allele = row.get_cell(1);
  if (!is_base_sequence(allele)) return {.id = 0};
  const bool has_other = is_base_sequence(row.get_cell(2));
  if (has_other && (allele.size() == 1 || row.cells[2].size() == 1))
    return {.id = 0, .effect = 1, .other = 2};
  const bool has_effect = allele.size() == 1 || parse_number_text(row.get_cell(2));
  return {.id = 0, .effect = has_effect ? 1 : kNoColumn};
}

}  // namespace

Result<VariantColumns> IdentifierLines::find_columns(const TableRow& row) {
  if (!columns_) columns_ = infer_columns(row);
  ++line_count_;
  if (id_forms_.size() < kMaxFormCount) id_forms_.insert(make_id_form(row.cells[0]));
  for (const std::string& cell : std::span(row.cells).subspan(1)) {
    if (has_variant_form(cell)) return make_further_variant_error(cell);
    if (may_be_id(cell) && ignored_forms_.size() < kMaxFormCount)
      ignored_forms_.try_emplace(make_id_form(cell), cell);
  }
  has_only_ids_ = row.cells.size() >= 3 && std::ranges::all_of(row.cells, may_be_id);
  const bool has_bases = is_base_sequence(row.get_cell(1));
  has_only_bases_ &= has_bases;
  has_single_base_ |= has_bases && row.cells[1].size() == 1;
  return *columns_;
}

Status IdentifierLines::check_ignored_cells() const {
  for (const auto& [form, cell] : ignored_forms_) {
    if (id_forms_.contains(form) || (line_count_ == 1 && has_only_ids_))
      return make_further_variant_error(cell);
  }
  if (!columns_ || columns_->effect != kNoColumn || !has_only_bases_ || !has_single_base_)
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "column 2 may hold alleles or labels; add a header row such as \"variant "
                    "effect_allele\" or \"variant gene\"");
}

}  // namespace fidelis
