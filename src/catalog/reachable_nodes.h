#pragma once

#include "catalog/coordinator_context.h"
#include "proto/membership.pb.h"

namespace fidelis {

/// A recovery needs answers from every node that it has listed. So this leaves out those that do
/// not return a message of several packets, as with a wrong MTU, like any absent node.
RecordReplicas list_recovery_replicas(const CoordinatorContext& context);

/// Fails with kUnavailable, so that the client asks another coordinator, if `min_peer_count` of
/// them reach more nodes than have answered in `replicas`.
Status compare_reachable_nodes(const CoordinatorContext& context, const RecordReplicas& replicas,
                               int min_peer_count);

/// Answers the request that compare_reachable_nodes() sends.
proto::CountReachableNodesResponse count_reachable_nodes(
    const CoordinatorContext& context, const proto::CountReachableNodesRequest& request);

}  // namespace fidelis
