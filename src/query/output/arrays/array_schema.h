#pragma once

#include <vector>

#include "query/output/view/view_plan.h"

namespace fidelis {

/// An INFO or FORMAT key of the output header.
struct ArrayKey {
  std::string name;
  bool is_format = false;
  /// The header's Number and Type.
  std::string number;
  std::string type;
  /// Differs from the name of every other array.
  std::string array_name;

  bool is_genotype() const { return is_format && name == "GT"; }
  bool is_scalar() const { return !is_genotype() && (number == "1" || number == "0"); }
};

/// The keys of a view, which become arrays. Immutable.
struct ArraySchema {
  explicit ArraySchema(const ViewPlan& view_plan);

  const ViewPlan& plan;
  std::vector<ArrayKey> keys;
  /// By dictionary index: an index into `keys`, or into `filter_names`, or kNoKey.
  std::vector<int32_t> format_indexes;
  std::vector<int32_t> info_indexes;
  std::vector<int32_t> filter_indexes;
  std::vector<std::string> filter_names;
};

/// Returns the element of `indexes`, or kNoKey outside it.
inline int32_t find_index(const std::vector<int32_t>& indexes, int32_t key_index) {
  return static_cast<size_t>(key_index) < indexes.size() ? indexes[key_index] : kNoKey;
}

}  // namespace fidelis
