#pragma once

#include "coordinator/planning/grant_issuer.h"
#include "coordinator/planning/manifest_part_encoder.h"
#include "coordinator/planning/matrix_index.h"
#include "proto/coordinator.pb.h"
#include "proto/grant.pb.h"

namespace fidelis {

/// Plans a scan from a snapshot and its index, and leaves out `revision` and `nodes`. A batch whose
/// slots would exceed `max_slot_count` in total gets `has_deferred_slots`. Errors: kNotFound for a
/// contig, sample, batch or freeze; those of select_samples(). `encoder` supplies
/// `description_frame`.
Result<proto::SerializedPlan> plan_scan(const CatalogSnapshot& snapshot, const MatrixIndex& index,
                                        const proto::PlanScanRequest& request,
                                        size_t max_slot_count,
                                        ManifestPartEncoder* encoder = nullptr,
                                        const GrantIssuer& issuer = {});

/// Returns the slots of whole site groups, about `max_slot_count` at most.
/// Errors: kInvalidArgument for sample runs; kConflict when the batch or a selected sample has been
/// withdrawn.
Result<proto::BatchPlan> list_slots(const CatalogSnapshot& snapshot, const MatrixIndex& index,
                                    const proto::GetSlotsRequest& request, size_t max_slot_count,
                                    const GrantIssuer& issuer = {});

/// Errors: kInvalidArgument for sample runs; kNotFound when the batch has been withdrawn.
Result<proto::GetGrantsResponse> renew_grants(const CatalogSnapshot& snapshot,
                                              const MatrixIndex& index,
                                              const proto::GetGrantsRequest& request,
                                              const GrantIssuer& issuer);

}  // namespace fidelis
