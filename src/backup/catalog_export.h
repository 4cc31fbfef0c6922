#pragma once

#include "executor/session.h"
#include "proto/backup.pb.h"

namespace fidelis {

/// Returns the cluster's published batches, withdrawals and freezes. Needs the admin role.
inline Result<proto::BackupSnapshot> export_catalog(Session& session, bool includes_annotation) {
  proto::ExportCatalogRequest request;
  request.set_includes_annotation(includes_annotation);
  return session.call_coordinator<proto::BackupSnapshot>(request, 2min);
}

}  // namespace fidelis
