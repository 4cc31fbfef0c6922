#pragma once

#include <vector>

#include "matrix/matrix_plan.h"

namespace fidelis {

/// One ALT allele of a batch's record in a RowBlock.
struct AlleleSource {
  uint32_t batch_index = 0;
  uint32_t site_index = 0;
  /// REF is 0.
  uint32_t allele_index = 0;
};

struct AlleleRow {
  NormalizedAllele allele;
  /// At least one, ascending by batch.
  std::vector<AlleleSource> sources;
};

/// Returns the requested alleles whose normalized position `block` owns, in position order. An
/// allele that one batch lists twice has two rows, since its samples must not count twice; such
/// duplicates pair up between batches in row order. The block needs its context.
std::vector<AlleleRow> split_alleles(const MatrixPlan& plan, const RowBlock& block);

}  // namespace fidelis
