#pragma once

#include <functional>
#include <memory>

#include "matrix/matrix_plan.h"
#include "query/plan/scan_client.h"

namespace fidelis {

/// A scan that has not run yet, and the plan that turns its blocks into rows of the matrix.
struct MatrixScan {
  std::unique_ptr<Scan> scan;
  /// It refers to the scan's snapshot.
  std::shared_ptr<const MatrixPlan> plan;
};

/// What the caller takes from the matrix.
enum class MatrixUse : uint8_t {
  /// The scan will not run.
  kHeader,
  kSites,
  /// The records of each batch by themselves, which need no context.
  kStoredRows,
  /// Also the calls of the batches that lack a row.
  kCalls,
};

/// Whether the caller gives a batch's stored rows a GT from LGT, and so recomputes their AF.
using GenotypeConversionPredicate = std::function<bool(const proto::Manifest&)>;

/// Opens `request` with everything that its rows depend on: more site columns, the fields of
/// reference blocks, the context of each block, and the records that overlap a variant on a
/// region's edge. Finding those reads the site pages on the edges, if several batches have context.
/// Errors: kInvalidArgument for filter names of which no batch defines any; those of
/// ScanClient::open_scan() and Scan::run_scan().
Result<MatrixScan> open_matrix_scan(ScanClient& client, ScanRequest request,
                                    const MatrixOptions& options, RowForm row_form, MatrixUse use,
                                    const GenotypeConversionPredicate& converts_genotypes = {});

}  // namespace fidelis
