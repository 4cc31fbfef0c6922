#pragma once

#include <string>
#include <vector>

#include "query/output/view/view_plan.h"

/// Finds the INFO keys that a view asks for and would not return.
namespace fidelis {

/// As check_info_key_names(), but the keys that a view may compute or always keeps are known.
Status check_view_info_keys(const ScanSnapshot& snapshot, const ViewOptions& options);

/// Whether the view names a key of kComputedInfoKeyNames that `plan` does not return.
/// Errors: kInvalidArgument if so, and no batch has the genotypes to compute it from.
Result<bool> lacks_named_computed_key(const ScanSnapshot& snapshot, const ViewPlan& plan);

/// For a view of all INFO keys, returns the warnings that name those that it omits.
std::vector<std::string> describe_omitted_info_keys(const ScanSnapshot& snapshot,
                                                    const ViewPlan& plan);

}  // namespace fidelis
