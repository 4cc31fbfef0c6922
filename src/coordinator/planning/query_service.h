#pragma once

#include "catalog/coordinator_context.h"
#include "coordinator/planning/endpoint_cache.h"
#include "coordinator/planning/manifest_part_encoder.h"
#include "coordinator/planning/matrix_index.h"
#include "proto/grant.pb.h"
#include "proto/site_density.pb.h"

namespace fidelis {

/// Serves the methods that read the catalog: plans, manifests, stripes and listings. Each answers
/// from RevisionQuorum::read_snapshot().
class QueryService {
 public:
  QueryService(const CoordinatorContext& context, MatrixIndexCache& indexes);

 private:
  Result<proto::SerializedPlan> plan_scan(const proto::PlanScanRequest& request,
                                          const PeerIdentity& peer);
  Result<proto::BatchPlan> get_slots(const proto::GetSlotsRequest& request,
                                     const PeerIdentity& peer);
  Result<proto::GetGrantsResponse> get_grants(const proto::GetGrantsRequest& request,
                                              const PeerIdentity& peer);
  Result<proto::GetGrantsResponse> get_site_grant(const proto::GetSiteGrantRequest& request,
                                                  const PeerIdentity& peer);
  Result<proto::GetStripesResponse> get_stripes(const proto::GetStripesRequest& request);
  Result<proto::ListNodesResponse> list_nodes(const proto::ListNodesRequest& request);
  Result<proto::ListBatchesResponse> list_batches(const proto::ListBatchesRequest& request);
  Result<proto::ListContigsResponse> list_contigs(const proto::ListContigsRequest& request);
  Result<proto::GetSiteDensityResponse> get_site_density(
      const proto::GetSiteDensityRequest& request);
  Result<proto::LocatedSamples> find_samples(const proto::FindSamplesRequest& request);
  Result<proto::FindUnknownSamplesResponse> find_unknown_samples(
      const proto::FindUnknownSamplesRequest& request);
  Result<proto::GetManifestPartsResponse> get_manifest_parts(
      const proto::GetManifestPartsRequest& request);

  Result<std::shared_ptr<const MatrixIndex>> read_index();

  const CoordinatorContext& context_;
  MatrixIndexCache& indexes_;
  EndpointCache endpoints_;
  ManifestPartEncoder manifest_parts_;
};

}  // namespace fidelis
