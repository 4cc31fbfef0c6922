#pragma once

#include <set>
#include <string>
#include <utility>

#include "base/mutex.h"
#include "catalog/coordinator_context.h"
#include "coordinator/ingest/attempt_expiry.h"
#include "coordinator/ingest/part_service.h"
#include "coordinator/ingest/renewal_limiter.h"
#include "coordinator/planning/matrix_index.h"
#include "maintenance/cluster_placer.h"

namespace fidelis {

/// Serves an attempt from its reservation to its commit or abort. All state is in the catalog, so
/// any coordinator can serve any step, and a step may run twice at once.
class IngestService {
 public:
  IngestService(const CoordinatorContext& context, MatrixIndexCache& indexes,
                ClusterPlacer& placer);

 private:
  Result<proto::BeginIngestResponse> begin_ingest(const proto::BeginIngestRequest& request,
                                                  const ServerCall& call);
  Result<proto::Empty> renew_ingest(const proto::RenewIngestRequest& request);
  Result<proto::PlaceStripeResponse> place_stripe(const proto::PlaceStripeRequest& request,
                                                  const ServerCall& call);
  Result<proto::PlaceStripeResponse> choose_placement(const proto::PlaceStripeRequest& request);
  Result<proto::Empty> record_stripe(const proto::RecordStripeRequest& request,
                                     const ServerCall& call);
  Result<proto::Empty> commit_batch(const proto::CommitBatchRequest& request);
  Result<proto::Empty> abort_ingest(const proto::AbortIngestRequest& request);

  Result<proto::BeginIngestResponse> attempt_begin(const CatalogSnapshot& snapshot,
                                                   const proto::BeginIngestRequest& request,
                                                   const ServerCall& call);
  /// Audits only a key's first stripe of an attempt, because a line for each would make a slow
  /// audit disk delay every stripe.
  Status audit_first_stripe(const proto::RecordStripeRequest& request, const PeerIdentity& peer);
  Status check_capacity() const;
  Status join_attempt(const CatalogSnapshot& snapshot, PartSet parts,
                      const proto::BeginIngestRequest& request, const ServerCall& call,
                      proto::BeginIngestResponse& response);
  Status reserve_names(const CatalogSnapshot& snapshot, const proto::BeginIngestRequest& request,
                       const ServerCall& call, uint32_t data_slot_count);
  Status publish_ingest(const CatalogSnapshot& snapshot, Batch batch, proto::Manifest manifest);

  const CoordinatorContext& context_;
  MatrixIndexCache& indexes_;
  ClusterPlacer& placer_;
  PartService part_service_;
  RenewalLimiter renewal_limiter_;
  Mutex audit_mutex_;
  /// Pairs of an attempt ID and a key's fingerprint.
  std::set<std::pair<uint64_t, std::string>> audited_writers_ FIDELIS_GUARDED_BY(audit_mutex_);
  AttemptExpiry expiry_;
};

}  // namespace fidelis
