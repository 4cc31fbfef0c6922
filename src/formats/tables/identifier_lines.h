#pragma once

#include <map>
#include <set>

#include "formats/tables/variant_columns.h"

namespace fidelis {

/// The lines of a variant list without a header that begin with an ID or CHROM:POS:REF:ALT. The
/// first one decides whether alleles follow.
class IdentifierLines {
 public:
  /// Errors: kInvalidArgument if a later cell of the line is a variant too.
  Result<VariantColumns> find_columns(const TableRow& row);

  /// Call it after the last line.
  /// Errors: kInvalidArgument if the cells that were ignored may be variants or alleles.
  Status check_ignored_cells() const;

 private:
  std::optional<VariantColumns> columns_;
  size_t line_count_ = 0;
  /// As from make_id_form(): of the first cells, and of the others with one example each.
  std::set<std::string> id_forms_;
  std::map<std::string, std::string> ignored_forms_;
  /// Whether every cell of the last line, of at least 3, has a digit but is no number.
  bool has_only_ids_ = false;
  bool has_only_bases_ = true;
  bool has_single_base_ = false;
};

}  // namespace fidelis
