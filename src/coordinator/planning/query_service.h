#pragma once

#include "catalog/coordinator_context.h"
#include "coordinator/planning/endpoint_cache.h"
#include "coordinator/planning/manifest_part_encoder.h"
#include "coordinator/planning/matrix_index.h"
#include "proto/grant.pb.h"
#include "proto/site_density.pb.h"
#include "proto/snapshot_check.pb.h"

namespace fidelis {

/// Serves the methods that read the catalog: plans, manifests, stripes and listings. Each answers
/// from RevisionQuorum::read_snapshot().
class QueryService {
 public:
  QueryService(const CoordinatorContext& context, MatrixIndexCache& indexes);

 private:
  Result<proto::SerializedPlan> plan_scan(const proto::PlanScanRequest& request,
                                          const ServerCall& call);
  Result<proto::BatchPlan> get_slots(const proto::GetSlotsRequest& request, const ServerCall& call);
  Result<proto::GetGrantsResponse> get_grants(const proto::GetGrantsRequest& request,
                                              const ServerCall& call);
  Result<proto::Empty> check_snapshot(const proto::CheckSnapshotRequest& request,
                                      const ServerCall& call);
  Result<proto::GetGrantsResponse> get_site_grant(const proto::GetSiteGrantRequest& request,
                                                  const ServerCall& call);
  Result<proto::GetStripesResponse> get_stripes(const proto::GetStripesRequest& request,
                                                const ServerCall& call);
  Result<proto::ListNodesResponse> list_nodes(const proto::ListNodesRequest& request,
                                              const ServerCall& call);
  Result<proto::ListBatchesResponse> list_batches(const proto::ListBatchesRequest& request,
                                                  const ServerCall& call);
  Result<proto::ListContigsResponse> list_contigs(const proto::ListContigsRequest& request,
                                                  const ServerCall& call);
  Result<proto::GetSiteDensityResponse> get_site_density(
      const proto::GetSiteDensityRequest& request, const ServerCall& call);
  Result<proto::LocatedSamples> find_samples(const proto::FindSamplesRequest& request,
                                             const ServerCall& call);
  Result<proto::FindUnknownSamplesResponse> find_unknown_samples(
      const proto::FindUnknownSamplesRequest& request, const ServerCall& call);
  Result<proto::GetManifestPartsResponse> get_manifest_parts(
      const proto::GetManifestPartsRequest& request, const ServerCall& call);

  Result<std::shared_ptr<const MatrixIndex>> read_index(const ServerCall& call);

  const CoordinatorContext& context_;
  MatrixIndexCache& indexes_;
  EndpointCache endpoints_;
  ManifestPartEncoder manifest_parts_;
};

}  // namespace fidelis
