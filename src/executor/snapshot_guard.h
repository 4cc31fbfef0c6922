#pragma once

#include <atomic>

#include "executor/transport.h"

namespace fidelis {

/// Keeps a scan on its snapshot. Only later grants and later stripe records can give a read other
/// data than the plan's, so the scan uses neither until its guard has passed them. Thread-safe.
class SnapshotGuard {
 public:
  explicit SnapshotGuard(proto::CheckSnapshotRequest dependencies)
      : dependencies_(std::move(dependencies)) {}

  /// Takes the `withdrawal_digest` of a response, and calls a coordinator unless it has passed
  /// before. Errors: kConflict when a withdrawal affects the scan; the coordinator's.
  Status check_withdrawals(Transport& transport, uint64_t withdrawal_digest);

  /// Returns `reply` if the scan of `guard` may use it. A withdrawn batch gives kConflict, not
  /// kNotFound. `guard` may be null for a store without withdrawals.
  template <typename Response>
  static Result<Response> check_reply(SnapshotGuard* guard, Transport& transport,
                                      Result<Response> reply) {
    if (reply && reply->withdrawal_digest() != 0) {
      FIDELIS_TRY(guard->check_withdrawals(transport, reply->withdrawal_digest()));
    } else if (reply.has_code(ErrorCode::kNotFound)) {
      FIDELIS_TRY(transport.check_snapshot(guard->dependencies_));
    }
    return reply;
  }

 private:
  const proto::CheckSnapshotRequest dependencies_;
  /// Not a revision, which a catalog recovery may repeat.
  std::atomic<uint64_t> checked_digest_ = 0;
};

}  // namespace fidelis
