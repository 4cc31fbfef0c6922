#pragma once

#include "catalog/coordinator_context.h"
#include "proto/backup.pb.h"

namespace fidelis {

/// Gives an administrator what a backup copies: the catalog without redaction, and grants for whole
/// stripes. It keeps no state between requests.
class ExportService {
 public:
  explicit ExportService(const CoordinatorContext& context);

 private:
  Result<proto::BackupSnapshot> export_catalog(const proto::ExportCatalogRequest& request);
  Result<proto::ExportManifestResponse> export_manifest(
      const proto::ExportManifestRequest& request);
  Result<proto::ExportStripesResponse> export_stripes(const proto::ExportStripesRequest& request,
                                                      const ServerCall& call);
  Result<proto::Empty> record_backup(const proto::RecordBackupRequest& request);

  const CoordinatorContext& context_;
};

}  // namespace fidelis
