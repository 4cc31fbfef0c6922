#pragma once

#include <stop_token>

#include "maintenance/placement/machine_exclusions.h"
#include "maintenance/placement/move_group.h"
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
  /// These keep the margins that the job's only transfer would lower: further moves, or the
  /// secondaries of an erasure. They follow it one at a time, within its share of the limits, and
  /// it is published with all of them or not at all. An erasure skips the slots that it keeps.
  std::vector<Transfer> dependent_transfers;
  std::vector<proto::Tombstone> tombstones;
  /// With StripeAssessment::omits_absent_primaries: the slots that an erasure or a deletion omits.
  std::set<uint32_t> omitted_slot_indexes;
  ErasureLimit erasure_limit;
  /// Its builds decode parity rather than read these nodes.
  std::set<uint32_t> avoided_node_ids;
  /// Cancels the transfers. An erasure has none.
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
  /// transfer, since each one changes the cost of the others. A move keeps the stripe's machine
  /// margin and rack margin. Where none can, a drain or a margin move gives up a rack margin that
  /// the cluster does not promise, and as the last resort a drain gives up the machine margin
  /// on fewer than 37 machines.
  void add_transfer(const ChunkNeed& need, const NodePenalty& penalty = {});
  /// Adds the move of a secondary that can be read, but is built from its primary if
  /// `uses_primary`.
  void add_slow_disk_move(const ChunkNeed& need, bool uses_primary, const NodePenalty& penalty);
  /// Adds the rewrite of the stripe if the job has no other transfer, and every primary is intact
  /// or can be omitted.
  /// Where a chunk's node cannot store the new version, it adds that chunk's move instead.
  void add_erasure();

  /// Adds the moves of find_adoptions() if the job has no other transfer.
  void add_adoptions();

  /// While a move that may raise a margin is due, the job deletes no copy of the current version,
  /// since that may provide the margin until then. Call it after add_adoptions().
  void retain_surplus_copies();

  /// Whether a transfer was left out only because of the limits.
  bool is_limited() const { return is_limited_; }
  /// Whether no node can take a chunk that a drain or an erasure must move.
  bool lacks_drain_target() const { return lacks_drain_target_; }
  /// The stripe as `load` now holds it.
  const proto::Stripe& get_planned_stripe() const { return planned_stripe_; }
  const StripeJob& get_job() const { return job_; }
  StripeJob take_job() { return std::move(job_); }

 private:
  void add_upgrade(ChunkPosition position);
  /// Returns Transfer::source_node_id, or nothing when the chunk cannot be built yet.
  std::optional<uint32_t> find_source(ChunkPosition position) const;
  double compute_target_cost(const ChunkNeed& need, const NodePenalty& penalty,
                             const NodeLoad& node) const;
  /// Leaves out the machines with over `max_failure_count` consecutive failures.
  std::optional<uint32_t> select_target(const ChunkNeed& need, const NodePenalty& penalty,
                                        unsigned max_failure_count,
                                        const NodeFilter& is_eligible = {});
  /// Returns the moves that serve `need` and keep the margins of `guard`, or none.
  std::vector<ChunkMove> select_guarded_moves(const ChunkNeed& need, const NodePenalty& penalty,
                                              unsigned max_failure_count, const MarginGuard& guard);
  std::vector<ChunkMove> select_moves(const ChunkNeed& need, const NodePenalty& penalty);
  /// Returns the move of an unreadable chunk to its unrecorded copy, which needs no disk space.
  std::vector<ChunkMove> select_substitute(ChunkPosition position) const;
  void add_moves(const ChunkNeed& need, std::span<const ChunkMove> moves);
  /// Whether an erasure of the chunk's slot writes its new version on the same node, since the
  /// margins count it.
  bool is_replaced_before_publication(ChunkPosition position) const;
  void add_erased_secondaries();
  MarginGuard& get_margin_guard();
  bool can_store_bytes(const NodeLoad& node, uint64_t size_bytes) const;
  bool is_vacated_machine(uint32_t machine_index) const;
  uint32_t get_machine_index(uint32_t node_id) const;

  const StripeAssessment& assessment_;
  LoadModel& load_;
  TransferLimiter& limiter_;
  const MachineExclusions& exclusions_;
  proto::Stripe planned_stripe_;
  StripeJob job_;
  /// Created for the first move.
  std::optional<MarginGuard> margin_guard_;
  bool is_limited_ = false;
  bool has_adoptable_copy_ = false;
  bool lacks_drain_target_ = false;
};

}  // namespace fidelis
