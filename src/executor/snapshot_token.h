#pragma once

#include <atomic>

#include "executor/scan_snapshot.h"
#include "executor/transport.h"

namespace fidelis {

/// Lists what a query's result depends on, which only a withdrawal can change. A coordinator checks
/// it before the query uses anything newer than its snapshot: a further plan
/// (ScanRequest::snapshot_token), later grants or later stripe records. Thread-safe.
class SnapshotToken {
 public:
  explicit SnapshotToken(proto::CheckSnapshotRequest dependencies)
      : dependencies_(std::move(dependencies)) {}

  const proto::CheckSnapshotRequest& get_dependencies() const { return dependencies_; }

  /// Takes the `withdrawal_digest` of a response, and calls a coordinator unless it has passed
  /// before. Errors: kConflict when a withdrawal affects the scan; the coordinator's.
  Status check_withdrawals(Transport& transport, uint64_t withdrawal_digest);

  /// Returns `reply` if the scan of `token` may use it. A withdrawn batch gives kConflict, not
  /// kNotFound. `token` may be null for a store without withdrawals.
  template <typename Response>
  static Result<Response> check_reply(SnapshotToken* token, Transport& transport,
                                      Result<Response> reply) {
    if (reply && reply->withdrawal_digest() != 0) {
      FIDELIS_TRY(token->check_withdrawals(transport, reply->withdrawal_digest()));
    } else if (reply.has_code(ErrorCode::kNotFound)) {
      FIDELIS_TRY(transport.check_snapshot(token->dependencies_));
    }
    return reply;
  }

 private:
  const proto::CheckSnapshotRequest dependencies_;
  /// Not a revision, which a catalog recovery may repeat.
  std::atomic<uint64_t> checked_digest_ = 0;
};

/// Adds a dependency on only the existence of a batch, for the caller to extend.
proto::BatchDependencies& add_batch_dependency(uint64_t attempt_id, const std::string& batch_name,
                                               proto::CheckSnapshotRequest& dependencies);

/// Returns a token that holds while the batch exists.
std::shared_ptr<SnapshotToken> make_batch_token(uint64_t attempt_id, const std::string& batch_name);

/// Returns a token that holds while all selected samples of `batch` remain, or without
/// `needs_all_samples` any of them.
std::shared_ptr<SnapshotToken> make_sample_token(const ScanBatch& batch, bool needs_all_samples);

}  // namespace fidelis
