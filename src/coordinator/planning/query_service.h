#pragma once

#include "catalog/coordinator_context.h"
#include "coordinator/planning/matrix_index.h"

namespace fidelis {

/// Serves the methods that read the catalog: plans, stripes, nodes and batches. Each answers from
/// RevisionQuorum::read_snapshot().
class QueryService {
 public:
  QueryService(const CoordinatorContext& context, MatrixIndexCache& indexes);

 private:
  Result<proto::SerializedPlan> plan_scan(const proto::PlanScanRequest& request);
  Result<proto::BatchPlan> get_slots(const proto::GetSlotsRequest& request);
  Result<proto::GetStripesResponse> get_stripes(const proto::GetStripesRequest& request);
  Result<proto::ListNodesResponse> list_nodes(const proto::ListNodesRequest& request);
  Result<proto::ListBatchesResponse> list_batches(const proto::ListBatchesRequest& request);

  const CoordinatorContext& context_;
  MatrixIndexCache& indexes_;
};

}  // namespace fidelis
