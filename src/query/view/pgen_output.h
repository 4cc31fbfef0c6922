#pragma once

#include "query/view/view.h"

namespace fidelis {

/// The part of write_view() that writes a .pgen file with its .pvar and .psam files.
Status write_pgen_files(const View& view, const OutputOptions& options,
                        const ProgressCallback& progress);

}  // namespace fidelis
