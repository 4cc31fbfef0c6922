#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "catalog/catalog_snapshot.h"
#include "catalog/node_registry.h"
#include "maintenance/placement/stripe_capacity.h"

/// What the stripes of a restripe must satisfy before they replace a batch's. No I/O.
namespace fidelis {

/// Indexes that are equal for the nodes of one machine, and of one rack.
struct FailureDomains {
  uint32_t machine_index = 0;
  uint32_t rack_index = 0;
  /// Otherwise the node is down, and may return.
  bool is_live = true;
};

/// Returns them by node ID, without the drained nodes that are down.
std::map<uint32_t, FailureDomains> list_failure_domains(std::span<const PlacementNode> nodes,
                                                        const NodeRegistry& registry);

/// Counts the copies on all of `nodes`, live or not.
int compute_rack_margin(const proto::Stripe& stripe,
                        const std::map<uint32_t, FailureDomains>& nodes);

/// Returns `batch` as the commit of its open restripe would leave it.
/// Errors: kFailedPrecondition unless all of those stripes are recorded.
Result<Batch> apply_restripe(const Batch& batch);

/// Counts the stripes of `restriped` that lack a secondary, or survive fewer failures than the
/// weakest current stripe of `batch`. `nodes` is by node ID. The rack margin may fall to
/// `min_rack_margin`. Errors: kFailedPrecondition for a stripe that has all that maintenance aims
/// at in a cluster of `capacity`, but less than the batch's rack margin with all of `nodes` live.
Result<uint32_t> count_incomplete_stripes(const Batch& batch, const Batch& restriped,
                                          const std::map<uint32_t, FailureDomains>& nodes,
                                          const StripeCapacity& capacity,
                                          std::optional<uint32_t> min_rack_margin = {});

/// Errors: those of BatchIndex::build_index(); kFailedPrecondition unless each data slot of
/// `restriped` has the content of that in `batch` or one of `restored_digests`, in a stripe that
/// claims no further erasure.
Status check_restriped_content(const Batch& batch, const Batch& restriped,
                               const std::set<std::string>& restored_digests = {});

}  // namespace fidelis
