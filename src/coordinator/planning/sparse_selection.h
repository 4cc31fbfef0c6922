#pragma once

#include <span>
#include <vector>

#include "coordinator/planning/batch_index.h"

namespace fidelis {

/// It points into the batch.
struct SelectedSparseSlot {
  uint32_t stripe_index = 0;
  const SparseSlotExtent* extent = nullptr;
  std::string_view serialized_slot;
};

/// Returns the sparse slots of proto::BatchPlan, in its order. The group indexes are ascending.
std::vector<SelectedSparseSlot> select_sparse_slots(const Batch& batch, const BatchIndex& index,
                                                    std::span<const uint32_t> site_groups,
                                                    std::span<const uint32_t> sample_groups);

}  // namespace fidelis
