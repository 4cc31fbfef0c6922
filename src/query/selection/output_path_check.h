#pragma once

#include <string>

#include "query/selection/selection.h"

namespace fidelis {

/// Refuses an --output that is also the command's --stats, or its samples, regions or groups file.
Status check_output_path(const std::string& output_path, const std::string& stats_path,
                         const Selection& selection, const std::string& groups_path = "");

}  // namespace fidelis
