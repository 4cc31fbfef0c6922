#pragma once

#include "matrix/absent_cells.h"

namespace fidelis {

/// What decides the AF of a row.
struct RowFrequency {
  std::string_view contig;
  int64_t position = 0;
  /// The sum of AC over the ALT alleles, and AN.
  uint32_t copy_count = 0;
  uint32_t called_allele_count = 0;
  AbsentSamples absent_samples;
};

/// Whether `row` passes MatrixPlan::max_frequency, if there is one. A row with an AN of 0 fails.
/// Errors: kFailedPrecondition where AF is undefined, except by an allele that a batch lists twice.
Result<bool> passes_frequency_filter(const MatrixPlan& plan, const RowFrequency& row);

}  // namespace fidelis
