#include "formats/tables/weight_column.h"

#include <algorithm>

#include "formats/tables/text_lines.h"
#include "formats/tables/variant_table.h"
#include "model/number_text.h"

namespace fidelis {
namespace {

const ColumnNames kCatalogWeightColumn = {"effectweight"};
const ColumnNames kWeightColumn = {"weight", "weights", "beta", "score", "effect", "effectsize"};
const ColumnNames kModelColumns = {"isdominant",  "isrecessive",   "ishaplotype",
                                   "isdiplotype", "isinteraction", "dosage1weight"};

Result<double> parse_weight_text(std::string_view text) {
  if (const std::optional<double> weight = parse_number_text(text)) return *weight;
  return make_error(ErrorCode::kInvalidArgument, "the weight \"{:.60}\" is not a finite number{}",
                    text,
                    text.find(',') == std::string_view::npos
                        ? ""
                        : "; write a decimal point, and no thousands separator");
}

bool is_unset_flag(std::string_view text) {
  static const ColumnNames kUnsetValues = {"", "false", "f", "no", "0", "na", "."};
  return std::ranges::count(kUnsetValues, convert_to_lower_case(text)) > 0;
}

}  // namespace

Status WeightColumn::read_header(const TableHeader& header) {
  if (!has_effect_allele_column(header)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the header names no effect allele; name the column of the allele that the "
                      "weights refer to effect_allele or A1");
  }
  model_indexes_.clear();
  for (const std::string_view name : kModelColumns) {
    if (header.has_column({name}))
      model_indexes_.push_back(FIDELIS_TRY(header.find_column({name})));
  }
  const ColumnNames& column =
      header.has_column(kCatalogWeightColumn) ? kCatalogWeightColumn : kWeightColumn;
  if (!header.has_column(column)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the header names no weight; name the column of the additive weights "
                      "effect_weight or beta, and take the logarithm of odds ratios");
  }
  weight_index_ = FIDELIS_TRY(header.find_column(column));
  names_ = header.get_names();
  return {};
}

Result<double> WeightColumn::parse_weight(const TableRow& row) {
  if (!row.header.is_present()) {
    if (row.cells.size() == 3 && is_base_sequence(row.cells[1]))
      return parse_weight_text(row.cells[2]);
    return make_error(ErrorCode::kInvalidArgument,
                      "without a header row, each line is an ID, the effect allele in bases and "
                      "the weight; this one has cell_count={}",
                      row.cells.size());
  }
  if (row.header.get_names() != names_) FIDELIS_TRY(read_header(row.header));
  for (const size_t index : model_indexes_) {
    if (is_unset_flag(row.get_cell(index))) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the column {} has \"{:.60}\", but score computes only additive effects of "
                      "single variants",
                      names_[index], row.get_cell(index));
  }
  return parse_weight_text(row.get_cell(weight_index_));
}

}  // namespace fidelis
