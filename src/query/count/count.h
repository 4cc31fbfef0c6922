#pragma once

#include <functional>
#include <span>

#include "query/count/allele_count.h"
#include "query/scan/scan_client.h"

namespace fidelis {

struct CountOptions {
  bool lists_carriers = false;
  /// Omits the alleles that no selected sample carries.
  bool is_non_reference_only = false;
  MatrixOptions matrix;
};

/// Receives consecutive alleles, possibly none, on the calling thread. Its error ends the count.
using AlleleConsumer = std::function<Status(std::span<const AlleleCount>)>;

/// Counts every ALT allele in the regions and samples of `request`, on the nodes; the request's
/// fields, columns and order are ignored. Alleles arrive in position order, and `consume` is called
/// at least once on success. `client` must use `session`. `progress` counts sites.
/// Errors: those of open_matrix_scan() and Scan::run_scan().
Result<CountStats> count_alleles(Session& session, ScanClient& client, ScanRequest request,
                                 const CountOptions& options, const AlleleConsumer& consume,
                                 const ProgressCallback& progress = {});

}  // namespace fidelis
