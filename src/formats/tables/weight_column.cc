#include "formats/tables/weight_column.h"

#include <algorithm>

#include "base/text.h"
#include "formats/tables/text_lines.h"
#include "formats/tables/variant_columns.h"
#include "formats/tables/variant_list.h"
#include "model/number_text.h"

namespace fidelis {
namespace {

const ColumnNames kHarmonizedWeightColumn = {"hmbeta"};
const ColumnNames kCatalogWeightColumn = {"effectweight"};
const ColumnNames kWeightColumn = {"weight", "weights", "beta", "score", "effect", "effectsize"};
const ColumnNames kFlagColumns = {"isdominant", "isrecessive", "ishaplotype", "isdiplotype",
                                  "isinteraction"};
const ColumnNames kDosageColumns = {"dosage0weight", "dosage1weight", "dosage2weight"};
const ColumnNames kModelNameColumns = {"effecttype", "test"};
constexpr std::string_view kWeightTypeColumn = "weighttype";

bool has_name(const ColumnNames& names, std::string_view name) {
  return std::ranges::count(names, name) != 0;
}

/// Also reads a decimal comma, unless it may separate thousands as in "1,234".
std::optional<double> parse_decimal(std::string_view text) {
  const size_t comma = text.find(',');
  if (comma == std::string_view::npos) return parse_number_text(text);
  const std::string_view digits = text.substr(0, comma).substr(text.find_first_not_of("+-"));
  if (!digits.empty() && digits.size() <= 3 && digits[0] != '0' && text.size() == comma + 4 &&
      starts_with_digit_group(text.substr(comma)))
    return std::nullopt;
  return parse_number_text(std::string(text).replace(comma, 1, "."));
}

Result<double> parse_weight_text(std::string_view text) {
  if (const std::optional<double> weight = parse_decimal(text)) return *weight;
  return make_error(ErrorCode::kInvalidArgument, "the weight \"{:.60}\" is not a finite number{}",
                    text,
                    text.find(',') == std::string_view::npos
                        ? ""
                        : "; write a decimal point, and no thousands separator");
}

bool is_additive(std::string_view column_name, std::string_view cell) {
  const std::string text = convert_to_lower_case(cell);
  if (has_name({"", "na", "."}, text)) return true;
  if (has_name(kFlagColumns, column_name)) return has_name({"false", "f", "no", "0"}, text);
  return has_name(kModelNameColumns, column_name) &&
         has_name({"add", "additive", "add-condtl"}, text);
}

Status check_weight_type(std::string_view weight_type) {
  if (weight_type.empty()) return {};
  const TableHeader type({std::string(weight_type)}, /*is_comment=*/false);
  if (!type.has_column({"or", "hr", "orhr", "oddsratio", "oddsratioor", "hazardratio"})) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "weight_type=\"{:.60}\" marks the weights as ratios, which cannot be summed; "
                    "take their logarithm, and change it to beta",
                    weight_type);
}

}  // namespace

Result<size_t> find_weight_column(const TableHeader& header) {
  // The GWAS Catalog's other weights refer to the study's own effect allele.
  if (header.has_column({"hmeffectallele"})) return header.find_column(kHarmonizedWeightColumn);
  if (header.has_column(kCatalogWeightColumn)) return header.find_column(kCatalogWeightColumn);
  if (!header.has_column(kWeightColumn)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the header names no weight; name the column of the additive weights "
                      "effect_weight or beta, and take the logarithm of odds ratios");
  }
  if (header.has_column({"weight"}) && header.has_column({"zscore"})) {
    return make_error(ErrorCode::kInvalidArgument,
                      "beside Zscore, the column Weight is METAL's sample size; name the column of "
                      "the additive weights effect_weight");
  }
  return header.find_column(kWeightColumn);
}

void WeightColumn::read_comment(std::string_view line) {
  constexpr std::string_view kPrefix = "#weight_type=";
  if (line.starts_with(kPrefix)) weight_type_ = trim_whitespace(line.substr(kPrefix.size()));
}

Status WeightColumn::read_header(const TableHeader& header) {
  FIDELIS_TRY(check_effect_allele_column(header));
  FIDELIS_TRY(check_weight_type(weight_type_));
  weight_index_ = FIDELIS_TRY(find_weight_column(header));
  model_indexes_.clear();
  for (size_t index = 0; const std::string& name : header.get_names()) {
    if (has_name(kFlagColumns, name) || has_name(kDosageColumns, name) ||
        has_name(kModelNameColumns, name) || name == kWeightTypeColumn)
      model_indexes_.push_back(index);
    ++index;
  }
  return {};
}

Status WeightColumn::check_model(const TableRow& row) const {
  for (const size_t index : model_indexes_) {
    const std::string& name = row.header.get_names()[index];
    if (name == kWeightTypeColumn) {
      FIDELIS_TRY(check_weight_type(row.get_cell(index)));
    } else if (!is_additive(name, row.get_cell(index))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the column {} has \"{:.60}\", but score computes only additive effects of "
                        "single variants",
                        row.header.get_cells()[index], row.get_cell(index));
    }
  }
  return {};
}

Result<double> WeightColumn::parse_weight(const TableRow& row, bool is_unmapped) {
  if (!row.header.is_present()) {
    FIDELIS_TRY(check_weight_type(weight_type_));
    size_t cell_count = row.cells.size();
    while (cell_count > 3 && row.cells[cell_count - 1].empty()) --cell_count;
    if (cell_count == 3 && (is_base_sequence(row.cells[1]) ||
                            (row.cells[1].starts_with('<') && row.cells[1].ends_with('>'))))
      return parse_weight_text(row.cells[2]);
    return make_error(ErrorCode::kInvalidArgument,
                      "without a header row, each line is an ID, the effect allele in bases and "
                      "the weight; this one has cell_count={}",
                      cell_count);
  }
  FIDELIS_TRY(check_model(row));
  const std::string_view text = row.get_cell(weight_index_);
  if (is_unmapped && is_missing_value(text)) return 0.0;
  const double weight = FIDELIS_TRY(parse_weight_text(text));
  has_short_row_ |= row.cells.size() < row.header.count_named_columns();
  has_next_number_ = has_next_number_ || parse_decimal(row.get_cell(weight_index_ + 1));
  if (!has_short_row_ || !has_next_number_) return weight;
  return make_error(ErrorCode::kInvalidArgument,
                    "this row or an earlier one has fewer columns than the header, so its weight "
                    "may be from the next column; give every row a cell in every column");
}

}  // namespace fidelis
