#pragma once

#include "formats/tables/region_table.h"
