#pragma once

// Installed as client/scan/scan_client.h, the header's name in the manual of 0.1.0.
#include "fidelis/fidelis.h"  // IWYU pragma: export
