#pragma once

#include "catalog/coordinator_context.h"
#include "coordinator/operations/access_service.h"
#include "coordinator/planning/matrix_index.h"

namespace fidelis {

/// Serves freezes and withdrawals. Each is a CatalogEvent, and is acknowledged once its record is
/// on the nodes. Maintenance erases the withdrawn cells afterwards.
class DataManagementService {
 public:
  DataManagementService(const CoordinatorContext& context, MatrixIndexCache& indexes,
                        AccessService& access);

 private:
  Result<proto::FreezeSummary> create_freeze(const proto::CreateFreezeRequest& request);
  Result<proto::ListFreezesResponse> list_freezes(const proto::ListFreezesRequest& request);
  Result<proto::WithdrawResponse> withdraw_data(const proto::WithdrawRequest& request);

  Result<proto::FreezeSummary> attempt_freeze(const CatalogSnapshot& snapshot,
                                              const std::string& name);
  Result<proto::WithdrawResponse> withdraw_batch(const CatalogSnapshot& snapshot,
                                                 const proto::WithdrawRequest& request);
  Result<proto::WithdrawResponse> withdraw_samples(const proto::WithdrawRequest& request);
  Status append_withdrawal(const CatalogSnapshot& snapshot, const Batch& located,
                           const std::set<uint32_t>& sample_indexes,
                           const proto::WithdrawRequest& request);

  const CoordinatorContext& context_;
  MatrixIndexCache& indexes_;
  AccessService& access_;
};

}  // namespace fidelis
