#pragma once

// The C++ API; see docs/reference/cpp-api.md.
#include <chrono>

#include "fidelis/scan_client.h"  // IWYU pragma: export

namespace fidelis {

using namespace std::chrono_literals;

// The library's own types have the same names in this namespace, so it never includes this file.
using namespace api;

}  // namespace fidelis
