#pragma once

#include "query/plan/matrix_scan.h"

/// Chooses the FORMAT fields that a matrix scan reads besides the requested ones.
namespace fidelis {

/// Removes the fields without a position-major copy from `matrix` if no selected record needs them.
/// Reads the sites of each batch that has such a field. Errors: kFailedPrecondition if a forced
/// layout lacks a remaining field; those of Scan::run_scan().
Status omit_unused_fields(ScanClient& client, const ScanPlan& plan, MatrixUse use,
                          MatrixPlan& matrix);

/// Adds the fields that `matrix` needs to each ScanBatch::field_ids.
void add_needed_fields(const MatrixPlan& matrix, ScanPlan& plan);

}  // namespace fidelis
