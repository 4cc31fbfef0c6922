#pragma once

#include <string_view>

namespace fidelis {

/// Marks a step at which the fault tests end or pause the process. Does nothing unless
/// $FIDELIS_FAILPOINT_DIRECTORY is set and holds a file called `name`. That file is renamed to
/// `name`.hit, so one process fires once; then the process sends itself SIGSTOP when the file's
/// content starts with "pause", and SIGKILL otherwise.
void hit_failpoint(std::string_view name);

}  // namespace fidelis
