#pragma once

#include "operators/info_recount.h"  // IWYU pragma: export
