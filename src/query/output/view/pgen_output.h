#pragma once

#include "query/output/view/view.h"

namespace fidelis {

/// Returns the contig names that PLINK 2 knows, in its order, which regenie requires.
std::vector<std::string> list_chromosome_names();

/// The part of plan_view() that sorts the chromosomes, and adds the GT that gives DS its ploidy.
/// Errors: those of ScanClient::open_scan().
Status prepare_pgen_view(ScanClient& client, ScanRequest& request, ViewOptions& options);

/// The part of write_view() that writes a .pgen file with its .pvar and .psam files.
Status write_pgen_files(const View& view, const OutputOptions& options,
                        const ProgressCallback& progress);

}  // namespace fidelis
