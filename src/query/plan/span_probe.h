#pragma once

#include <memory>

#include "matrix/matrix_plan.h"
#include "query/plan/scan_client.h"

namespace fidelis {

/// Returns a reader that runs one scan per call, under the token of `scan`. It is the only probe
/// that runs after planning: to list the long alleles before, every query would read its sites
/// twice. The arguments must outlive its reads.
std::shared_ptr<SpanReader> make_span_probe(ScanClient& client, const Scan& scan,
                                            const MatrixPlan& matrix);

}  // namespace fidelis
