#pragma once

#include "catalog/coordinator_context.h"
#include "proto/ingest_part.pb.h"

namespace fidelis {

/// Serves what the writers of one batch's parts share, and their results. All state is in the
/// catalog, so any coordinator can serve any step, and a step may run twice at once.
class PartService {
 public:
  explicit PartService(const CoordinatorContext& context);

 private:
  Result<proto::ExtendDictionaryResponse> extend_dictionary(
      const proto::ExtendDictionaryRequest& request);
  Result<proto::AllocateIndexesResponse> allocate_indexes(
      const proto::AllocateIndexesRequest& request);
  Result<proto::Empty> finish_part(const proto::FinishPartRequest& request);
  Result<proto::GetPartsResponse> get_parts(const proto::GetPartsRequest& request);

  Status publish_plan(const CatalogSnapshot& snapshot, uint64_t attempt_id);
  Status publish_part(const CatalogSnapshot& snapshot, const proto::FinishPartRequest& request,
                      bool& has_confirmed_chunks);

  const CoordinatorContext& context_;
};

}  // namespace fidelis
