#pragma once

#include "catalog/coordinator_context.h"
#include "proto/coordinator.pb.h"
#include "proto/damage.pb.h"

namespace fidelis {

/// Serves an administrator's two answers to lost chunks: accepting the loss, and writing them again
/// from a backup.
class DamageService {
 public:
  explicit DamageService(const CoordinatorContext& context);

 private:
  Result<proto::Empty> accept_damage(const proto::AcceptDamageRequest& request);
  Result<proto::PlaceStripeResponse> place_restored_chunk(
      const proto::PlaceRestoredChunkRequest& request, const ServerCall& call);

  const CoordinatorContext& context_;
};

}  // namespace fidelis
