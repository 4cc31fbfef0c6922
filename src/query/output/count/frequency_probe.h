#pragma once

#include <memory>

#include "query/plan/matrix_scan.h"

namespace fidelis {

/// Makes `scan` count its rows first, and then read the cells of only those that may pass
/// MatrixPlan::frequency_filter, and of their context. The caller still applies the filter. The
/// probe never fails a scan: where it ends, the remaining rows are read. It is left out if the
/// scan has no such filter, or few cells.
void add_frequency_probe(ScanClient& client, Scan& scan, std::shared_ptr<const MatrixPlan> plan);

}  // namespace fidelis
