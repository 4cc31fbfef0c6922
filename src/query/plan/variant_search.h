#pragma once

#include "query/plan/scan_client.h"

namespace fidelis {

/// If `request` has a `variant_query`, finds its entries in the sites of all batches, and replaces
/// it by their matches. The regions become their positions, and the request is pinned to the
/// searched batches. Reads no cell.
/// Errors: kNotFound for an entry that no batch lists; kInvalidArgument for one with two
/// readings, unless it is a weight; those of ScanClient::open_scan() and
/// Scan::run_scan().
Status resolve_variants(ScanClient& client, ScanRequest& request);

}  // namespace fidelis
