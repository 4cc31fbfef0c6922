#pragma once

// The header of the C++ API; see docs/reference/cpp-api.md.
#include "query/plan/scan_client.h"  // IWYU pragma: export
