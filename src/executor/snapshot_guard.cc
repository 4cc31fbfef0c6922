#include "executor/snapshot_guard.h"

namespace fidelis {

Status SnapshotGuard::check_withdrawals(Transport& transport, uint64_t withdrawal_digest) {
  if (withdrawal_digest == checked_digest_) return {};
  FIDELIS_TRY(transport.check_snapshot(dependencies_));
  checked_digest_ = withdrawal_digest;
  return {};
}

}  // namespace fidelis
