#pragma once

#include <string>

#include "fidelis/scan_stats.h"

namespace fidelis {

/// Returns the JSON object that docs/reference/output.md describes.
std::string format_stats_json(const ScanStats& stats);

}  // namespace fidelis
