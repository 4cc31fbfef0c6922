#pragma once

#include "catalog/coordinator_context.h"
#include "coordinator/operations/access_service.h"
#include "coordinator/planning/matrix_index.h"
#include "proto/backup.pb.h"

namespace fidelis {

/// Appends the events of a restore. IngestService serves its reservations and stripes.
class ImportService {
 public:
  ImportService(const CoordinatorContext& context, MatrixIndexCache& indexes,
                AccessService& access);

 private:
  Result<proto::Empty> commit_import(const proto::CommitImportRequest& request);
  Status publish_import(const CatalogSnapshot& snapshot, Batch batch,
                        const proto::CommitImportRequest& request);
  Result<proto::Empty> import_withdrawal(const proto::ImportWithdrawalRequest& request);
  Result<proto::Empty> import_freeze(const proto::ImportFreezeRequest& request);

  const CoordinatorContext& context_;
  MatrixIndexCache& indexes_;
  AccessService& access_;
};

}  // namespace fidelis
