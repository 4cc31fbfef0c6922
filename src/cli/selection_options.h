#pragma once

#include <CLI/CLI.hpp>

#include "query/selection/selection.h"

namespace fidelis {

/// Adds -r, -R, --gene, -s, -S, --batch and --freeze to `command`. Parsing fills `selection`, which
/// must outlive it; pass that to resolve_selection().
void add_selection_options(CLI::App& command, Selection& selection);

}  // namespace fidelis
