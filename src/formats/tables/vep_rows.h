#pragma once

#include "formats/tables/variant_columns.h"
#include "formats/tables/variant_list.h"

namespace fidelis {

/// Converts the rows of VEP's default or --tab output to patterns.
class VepRows {
 public:
  /// Returns no pattern for a row that repeats the variant of the preceding one. The result is
  /// valid until `row` ends or the next call. Errors: kInvalidArgument for a row without a location
  /// and an allele in bases.
  Result<std::vector<VariantPattern>> parse_row(const TableRow& row, const VariantColumns& columns);

  /// Call it after the last row. Errors: kInvalidArgument if the rows state no alleles.
  Status check_stated_alleles() const;

 private:
  std::string last_key_;
  std::string contig_;
  std::string padded_reference_;
  std::string padded_allele_;
  /// Whether a row shows that the table is not one of --most_severe or --summary.
  bool has_stated_allele_ = false;
  /// Whether every row has a name such as "1_201_AT/-".
  bool is_all_deletions_ = true;
};

}  // namespace fidelis
