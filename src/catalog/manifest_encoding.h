#pragma once

#include "model/manifest_encoding.h"
