#pragma once

#include <CLI/CLI.hpp>

#include "matrix/matrix_options.h"
#include "query/selection/selection.h"

namespace fidelis {

struct QueryEstimate;

/// Adds -r, -R, --gene, -s, -S, --batch and --freeze to `command`. Parsing fills `selection`, which
/// must outlive it; pass that to start_query().
void add_selection_options(CLI::App& command, Selection& selection);

/// Adds --unlisted, which sets `unlisted`.
CLI::Option* add_unlisted_option(CLI::App& command, std::optional<Unlisted>& unlisted,
                                 const std::string& description);

/// Adds --unlisted, -f, the masks and the frequency filter. `options` must
/// outlive the parsing.
void add_matrix_options(CLI::App& command, MatrixOptions& options);

/// Adds --dry-run, which excludes the command's --stats.
CLI::Option* add_dry_run_option(CLI::App& command, bool& is_dry_run);
/// Writes the result of --dry-run to std::cout.
Status print_estimate(const Result<QueryEstimate>& estimate);

/// Adds --memory-limit for a query.
void add_memory_limit_option(CLI::App& command, size_t& memory_limit_bytes);

}  // namespace fidelis
