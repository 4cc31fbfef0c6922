#pragma once

#include <map>
#include <set>
#include <string>

#include "catalog/catalog_snapshot.h"

/// What the stripes of a restripe must satisfy before they replace a batch's. No I/O.
namespace fidelis {

/// Indexes that are equal for the nodes of one machine, and of one rack.
struct FailureDomains {
  uint32_t machine_index = 0;
  uint32_t rack_index = 0;
};

/// Returns `batch` as the commit of its open restripe would leave it.
/// Errors: kFailedPrecondition unless all of those stripes are recorded.
Result<Batch> apply_restripe(const Batch& batch);

/// Counts the stripes of `restriped` that lack a secondary, or survive fewer failures than the
/// weakest current stripe of `batch`. `live_nodes` is by node ID. Racks count only with
/// `requires_rack_spread`.
uint32_t count_incomplete_stripes(const Batch& batch, const Batch& restriped,
                                  const std::map<uint32_t, FailureDomains>& live_nodes,
                                  bool requires_rack_spread);

/// Errors: those of BatchIndex::build_index(); kFailedPrecondition unless each data slot of
/// `restriped` has the content of that in `batch` or one of `restored_digests`, in a stripe that
/// claims no further erasure.
Status check_restriped_content(const Batch& batch, const Batch& restriped,
                               const std::set<std::string>& restored_digests = {});

}  // namespace fidelis
