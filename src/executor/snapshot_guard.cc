#include "executor/snapshot_guard.h"

namespace fidelis {

Status SnapshotGuard::check_withdrawals(Transport& transport, int64_t withdrawal_revision) {
  if (withdrawal_revision == checked_revision_) return {};
  FIDELIS_TRY(transport.check_snapshot(dependencies_));
  checked_revision_ = withdrawal_revision;
  return {};
}

}  // namespace fidelis
