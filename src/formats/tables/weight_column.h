#pragma once

#include "formats/tables/table_reader.h"

namespace fidelis {

/// Errors: kInvalidArgument unless exactly one column certainly has the weights.
Result<size_t> find_weight_column(const TableHeader& header);

/// Reads a score's weights from the rows of a table of variants (docs/reference/score.md).
class WeightColumn {
 public:
  void read_comment(std::string_view line);
  /// Call it before the rows of `header`.
  /// Errors: those of find_weight_column() and check_effect_allele_column().
  Status read_header(const TableHeader& header);

  /// With `is_unmapped`, the row names no variant, and may lack its weight.
  /// Errors: kInvalidArgument for a weight that is not a finite number or may be from another
  /// column, and for an effect that is not additive.
  Result<double> parse_weight(const TableRow& row, bool is_unmapped);

 private:
  Status check_model(const TableRow& row) const;

  /// The value of the PGS Catalog's "#weight_type=".
  std::string weight_type_;
  size_t weight_index_ = 0;
  /// The columns that may mark another model than the additive one.
  std::vector<size_t> model_indexes_;
  /// A row with too few cells may have lost its weight, and have the next column's number instead.
  bool has_short_row_ = false;
  bool has_next_number_ = false;
};

}  // namespace fidelis
