#include "executor/snapshot_token.h"

#include "model/sample_runs.h"

namespace fidelis {

Status SnapshotToken::check_withdrawals(Transport& transport, uint64_t withdrawal_digest) {
  if (withdrawal_digest == checked_digest_) return {};
  FIDELIS_TRY(transport.check_snapshot(dependencies_));
  checked_digest_ = withdrawal_digest;
  return {};
}

proto::BatchDependencies& add_batch_dependency(uint64_t attempt_id, const std::string& batch_name,
                                               proto::CheckSnapshotRequest& dependencies) {
  proto::BatchDependencies& batch = *dependencies.add_batches();
  batch.set_attempt_id(attempt_id);
  batch.set_batch_name(batch_name);
  batch.set_ignores_spans(true);
  return batch;
}

std::shared_ptr<SnapshotToken> make_batch_token(uint64_t attempt_id,
                                                const std::string& batch_name) {
  proto::CheckSnapshotRequest dependencies;
  add_batch_dependency(attempt_id, batch_name, dependencies);
  return std::make_shared<SnapshotToken>(std::move(dependencies));
}

std::shared_ptr<SnapshotToken> make_sample_token(const ScanBatch& batch, bool needs_all_samples) {
  proto::CheckSnapshotRequest dependencies;
  proto::BatchDependencies& added = add_batch_dependency(
      batch.manifest->attempt_id(), batch.manifest->batch_name(), dependencies);
  *added.mutable_sample_runs() = encode_sample_runs(batch.sample_indexes);
  added.set_reads_cells(needs_all_samples);
  return std::make_shared<SnapshotToken>(std::move(dependencies));
}

}  // namespace fidelis
