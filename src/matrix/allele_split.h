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
  /// The sources of the allele's other rows, which it has if a batch lists it twice.
  std::vector<AlleleSource> repeated_sources;
};

/// Returns the requested alleles whose normalized position `block` owns, in position order. An
/// allele that one batch lists twice has two rows, since its samples must not count twice; such
/// duplicates pair up between batches in row order. The block needs its context.
std::vector<AlleleRow> split_alleles(const MatrixPlan& plan, const RowBlock& block);

/// Adds to that result a row for each requested position with records without an allele that are no
/// reference block. Its allele is unspecified, and its sources have `allele_index` 0. A position at
/// which their batch gets derived cells has no such row, since its calls would count twice.
void add_monomorphic_rows(const MatrixPlan& plan, const RowBlock& block,
                          std::vector<AlleleRow>& rows);

}  // namespace fidelis
