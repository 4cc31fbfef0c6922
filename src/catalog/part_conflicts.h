#pragma once

#include <string>

#include "catalog/change_merge.h"

namespace fidelis {

/// Returns whether a new plan or finished part is left out, and reports that. A batch name has
/// one ingest, and two catalogs that continue it issue the same indexes and dictionary versions.
bool omit_conflicting_parts(const std::string& key, const std::string& value,
                            const ChangeOrigin& origin, MergedHistory& merged);

/// Returns whether both values are one finished part with different content, and reports that.
bool report_different_part(const std::string& key, const std::string& kept_value,
                           const std::string& other_value, MergedHistory& merged);

}  // namespace fidelis
