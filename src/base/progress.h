#pragma once

#include <functional>

namespace fidelis {

/// Reports that `completed` of `total` units are done; `total` is 0 when it is unknown. It may be
/// empty. The operation calls it from one thread at a time.
using ProgressCallback = std::function<void(double completed, double total)>;

}  // namespace fidelis
