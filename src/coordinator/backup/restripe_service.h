#pragma once

#include "catalog/coordinator_context.h"
#include "maintenance/cluster_placer.h"
#include "proto/restripe.pb.h"
#include "proto/stripe.pb.h"

namespace fidelis {

/// Serves proto/restripe.proto.
class RestripeService {
 public:
  RestripeService(const CoordinatorContext& context, const ClusterPlacer& placer);

 private:
  Result<proto::PlanRestripeResponse> plan_restripe(const proto::PlanRestripeRequest& request);
  Result<proto::Empty> begin_restripe(const proto::BeginRestripeRequest& request);
  Result<proto::Empty> renew_restripe(const proto::RenewRestripeRequest& request);
  Result<proto::CommitRestripeResponse> commit_restripe(
      const proto::CommitRestripeRequest& request);
  Result<proto::Empty> cancel_restripe(const proto::CancelRestripeRequest& request);

  std::vector<PlacementNode> list_placement_nodes(const CatalogSnapshot& snapshot) const;

  const CoordinatorContext& context_;
  const ClusterPlacer& placer_;
};

}  // namespace fidelis
