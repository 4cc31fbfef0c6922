#pragma once

#include <string>

#include "catalog/coordinator_context.h"
#include "proto/membership.pb.h"

namespace fidelis {

/// Returns a kFailedPrecondition that names --allow-incomplete.
Error describe_loss(const std::string& message);

/// Merges the records of `replicas`, and writes them with their stripes into the unrestored catalog
/// of `snapshot`. Errors: kFailedPrecondition for a loss that `request` does not allow;
/// kUnavailable.
Result<proto::RecoverCatalogResponse> restore_catalog(const CoordinatorContext& context,
                                                      EtcdClient& etcd, RecordReplicas& replicas,
                                                      const CatalogSnapshot& snapshot,
                                                      const proto::RecoverCatalogRequest& request,
                                                      const RecordSummary& records);

/// Returns whether restore_catalog() would restore a batch or a stripe that the current catalog of
/// `snapshot` lacks, or correct its erasure counts. Adds a warning to `response` for each batch
/// that it would not restore. Writes nothing. Errors: kFailedPrecondition if that run would stop at
/// a loss, or a chosen content is in vain.
Result<bool> can_improve_catalog(const CoordinatorContext& context, EtcdClient& etcd,
                                 RecordReplicas& replicas, const CatalogSnapshot& snapshot,
                                 const proto::RecoverCatalogRequest& request,
                                 CatalogPosition watermark,
                                 proto::RecoverCatalogResponse& response);

}  // namespace fidelis
