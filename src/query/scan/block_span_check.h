#pragma once

#include "query/scan/scan_client.h"

namespace fidelis {

/// Reads the sites of each batch for which lacks_block_spans() holds, if the result of a user's
/// scan may depend on the spans: its regions start inside a contig, or it has several batches.
/// Errors: kFailedPrecondition at a reference block without END; those of open_dependent_scan().
Status check_block_spans(ScanClient& client, const ScanRequest& request,
                         const ScanSnapshot& snapshot);

}  // namespace fidelis
