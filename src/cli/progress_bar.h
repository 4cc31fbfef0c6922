#pragma once

#include <string>

#include "base/progress.h"

namespace fidelis {

/// Returns a callback that draws a bar with the rate and the remaining time on stderr, or an
/// empty one when stderr is not a terminal. The bar appears after a second and is erased when the
/// last copy of the callback is destroyed. `unit` is a plural such as "rows", or "B" for bytes.
ProgressCallback make_progress_bar(std::string label, std::string unit);

}  // namespace fidelis
