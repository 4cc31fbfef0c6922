#pragma once

#include "query/plan/scan_client.h"

namespace fidelis {

/// Reads the sites of each batch for which lacks_block_spans() holds, if the result of a user's
/// scan may depend on the spans: its regions start inside a contig, or it has several batches.
/// Errors: kFailedPrecondition at a reference block without END; those of ScanClient::open_scan().
Status check_block_spans(ScanClient& client, const ScanRequest& request,
                         const ScanSnapshot& snapshot);

/// Reads the sites of a batch whose stored
/// spans may lack FORMAT/LEN, and where a record has that field, the calls too.
/// Errors: kFailedPrecondition if a block reaches the regions beyond its record's span, unless
/// `derives_cells` is false and the regions select that record anyway; those of
/// ScanClient::open_scan().
Status check_length_spans(ScanClient& client, const ScanRequest& request, const ScanBatch& batch,
                          bool derives_cells);

}  // namespace fidelis
