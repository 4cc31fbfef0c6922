#pragma once

#include "formats/tables/table_reader.h"

namespace fidelis {

/// Reads a score's weights from the rows that read_variant_file() visits (docs/reference/score.md).
class WeightColumn {
 public:
  /// Errors: kInvalidArgument for a table without one weight column or without an effect allele,
  /// for a weight that is not a finite number, and for a variant whose effect is not additive.
  Result<double> parse_weight(const TableRow& row);

 private:
  Status read_header(const TableHeader& header);

  /// Of the header that the following members describe.
  std::vector<std::string> names_;
  size_t weight_index_ = 0;
  /// The PGS Catalog's columns that mark another model than the additive one.
  std::vector<size_t> model_indexes_;
};

}  // namespace fidelis
