#pragma once

#include <optional>
#include <span>
#include <vector>

#include "coordinator/planning/matrix_index.h"
#include "proto/coordinator.pb.h"

namespace fidelis {

struct SelectedBatch {
  const IndexedBatch* batch = nullptr;
  /// Absent for all samples that are not withdrawn.
  std::optional<std::vector<uint32_t>> subset;

  /// Ascending.
  std::span<const uint32_t> get_sample_indexes() const {
    return subset ? *subset : batch->sample_indexes;
  }
};

/// Errors: kNotFound for a name that is unknown, or withdrawn and not excluded.
Result<proto::LocatedSamples> find_samples(const MatrixIndex& index,
                                           const proto::FindSamplesRequest& request);

/// Errors: kNotFound for a batch or a freeze.
Result<proto::FindUnknownSamplesResponse> find_unknown_samples(
    const MatrixIndex& index, const proto::FindUnknownSamplesRequest& request);

/// Returns those of `batches`, which are in commit order, in which `request` selects a sample.
/// Errors: kNotFound for a sample; kInvalidArgument for sample runs; kConflict when
/// `located_samples` is outdated.
Result<std::vector<SelectedBatch>> select_samples(const MatrixIndex& index,
                                                  std::span<const IndexedBatch* const> batches,
                                                  const proto::PlanScanRequest& request);

/// Unless `selection` is empty, inserts the other `batches` that have a remaining sample, each with
/// an empty subset.
void add_unselected_batches(std::span<const IndexedBatch* const> batches,
                            std::vector<SelectedBatch>& selection);

}  // namespace fidelis
