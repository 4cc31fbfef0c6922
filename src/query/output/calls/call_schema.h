#pragma once

#include <optional>
#include <string>
#include <vector>

#include "executor/scan_snapshot.h"
#include "matrix/matrix_plan.h"
#include "query/rows/allele_dependence.h"

namespace fidelis {

/// A FORMAT field in the output of `fidelis calls`.
struct CallColumn {
  /// The field's name, with "FORMAT/" before it if it is also that of a fixed column.
  std::string name;
  /// kInt32, kFloat or kChar, for the declared Type, on which all batches agree.
  ValueType type = ValueType::kInt32;
  /// Whether a batch declares a Number other than 1.
  bool is_vector = false;
  bool is_genotype = false;
  /// Whether it has the allele's END instead of a field.
  bool is_end = false;
};

/// The fields that are fetched from one batch: GT, and then those of `field_ids`.
struct FetchedFields {
  /// Ascending.
  std::vector<FieldId> field_ids;
  /// One per fetched field.
  std::vector<AlleleDependence> dependences;
  /// Per column, its index among the fetched fields; absent if the batch does not define it.
  std::vector<std::optional<size_t>> field_indexes;
};

struct CallSchema {
  std::vector<CallColumn> columns;
  /// By ScanSnapshot::batches.
  std::vector<FetchedFields> batches;
};

/// Without `field_names`, the columns are GT and all other fields of the selected batches. The
/// name END is the allele's end, unless a selected batch has such a field.
/// Errors: kInvalidArgument for a name that is repeated, or that no batch of the store defines.
Result<CallSchema> make_call_schema(const ScanSnapshot& snapshot,
                                    const std::optional<std::vector<std::string>>& field_names);

}  // namespace fidelis
