#pragma once

#include <stop_token>

#include "maintenance/placement/machine_exclusions.h"
#include "maintenance/placement/node_selection.h"
#include "maintenance/placement/transfer_limiter.h"

namespace fidelis {

/// How many of a batch's withdrawn samples and erased INFO keys, in their order, may be erased.
struct ErasureLimit {
  uint32_t sample_count = UINT32_MAX;
  uint32_t info_key_count = UINT32_MAX;

  bool operator==(const ErasureLimit&) const = default;
};

/// The work on one stripe that starts together. A stripe has one job at a time.
struct StripeJob {
  proto::Stripe stripe;
  int64_t revision = 0;
  /// `stripe` with the locations that can be read, and node_id 0 for the other chunks.
  proto::Stripe readable_stripe;
  /// At most one per slot. Any subset may be published.
  std::vector<Transfer> transfers;
  std::vector<proto::Tombstone> tombstones;
  ErasureLimit erasure_limit;
  /// Cancels the transfers of a sparse job.
  std::stop_source stop_source = std::stop_source(std::nostopstate);

  /// Whether all its transfers are of sparse slots. Otherwise none is.
  bool is_sparse() const { return !transfers.empty() && transfers[0].position.is_sparse(); }
};

/// Builds one StripeJob. Each transfer that it adds counts in `limiter`, and moves its chunk in
/// `load`, until the caller undoes that.
class JobPlanner {
 public:
  /// An excluded machine is a target only when no other is eligible.
  JobPlanner(proto::Stripe stripe, int64_t revision, const StripeAssessment& assessment,
             LoadModel& load, TransferLimiter& limiter, const MachineExclusions& exclusions);

  /// Adds a transfer unless the chunk lacks a source or a target, or the limits forbid it.
  /// `penalty` is added to each candidate's cost. A move for the racks must be the job's first
  /// transfer, since each one changes the cost of the others.
  void add_transfer(const ChunkNeed& need, const NodePenalty& penalty = {});
  /// Adds the move of a secondary that can be read, but is built from its primary if
  /// `uses_primary`.
  void add_slow_disk_move(const ChunkNeed& need, bool uses_primary, const NodePenalty& penalty);
  /// Adds the rewrite of the stripe if every primary is intact and the job has no other transfer.
  /// Where a primary's node cannot store the new version, it adds that primary's move instead.
  void add_erasure();

  /// Whether a transfer was left out only because of the limits.
  bool is_limited() const { return is_limited_; }
  /// The stripe as `load` now holds it.
  const proto::Stripe& get_planned_stripe() const { return planned_stripe_; }
  const StripeJob& get_job() const { return job_; }
  StripeJob take_job() { return std::move(job_); }

 private:
  void add_upgrade(ChunkPosition position);
  /// Returns Transfer::source_node_id, or nothing when the chunk cannot be built yet.
  std::optional<uint32_t> find_source(ChunkPosition position) const;
  std::optional<uint32_t> select_target(const ChunkNeed& need, const NodePenalty& penalty,
                                        RackLimit rack_limit);
  bool can_store_bytes(const NodeLoad& node, uint64_t size_bytes) const;
  bool is_vacated_machine(uint32_t machine_index) const;
  uint32_t get_machine_index(uint32_t node_id) const;

  const StripeAssessment& assessment_;
  LoadModel& load_;
  TransferLimiter& limiter_;
  const MachineExclusions& exclusions_;
  proto::Stripe planned_stripe_;
  StripeJob job_;
  bool is_limited_ = false;
};

}  // namespace fidelis
