#pragma once

#include <map>
#include <set>

#include "base/mutex.h"
#include "base/periodic_task.h"
#include "maintenance/reconciler.h"

namespace fidelis {

/// Runs scrub passes, periodically and on request. A pass has every node verify its files, then
/// checks each stripe's parity against its data; the reconciler repairs what it finds. A node that
/// a pass has skipped verifies its files when it returns. A stripe whose decode a reader has found
/// wrong is checked outside the passes.
/// Thread-safe. The destructor cancels the running pass.
class Scrubber {
 public:
  /// A zero `interval` disables the periodic passes.
  Scrubber(const CoordinatorContext& context, LeaderTerm term, Reconciler& reconciler,
           Duration interval);
  ~Scrubber() { calls_.cancel_calls(); }

  /// A requested pass also runs while maintenance is paused, but then nothing is repaired.
  proto::ScrubClusterResponse scrub_cluster(uint64_t request_id);
  proto::ScrubStatus get_status() const;

 private:
  void run_due_pass();
  bool is_period_over();
  proto::ScrubClock read_clock() const;
  void store_clock(const proto::ScrubClock& clock);
  Status run_pass(bool is_requested);
  void scrub_skipped_nodes();
  /// Repeats `run_step` for a limited time while it fails with one of `codes`.
  Status retry_step(const std::set<ErrorCode>& codes, const std::function<Status()>& run_step);
  /// These two retry, and count a failure as skipped.
  void scrub_node(const proto::NodeRecord& node);
  void verify_stripe(StripeId stripe_id);
  Status try_scrub_node(const proto::NodeRecord& node);
  /// Returns the result of record_mismatches(), or nothing for a stripe without a valid record.
  Result<std::optional<size_t>> try_verify_stripe(StripeId stripe_id);
  void verify_misdecoded_stripes();
  /// Returns how many were not known to be corrupt.
  size_t record_mismatches(proto::Stripe stripe, int64_t revision,
                           const proto::VerifyStripeResponse& response);

  const CoordinatorContext& context_;
  const LeaderTerm term_;
  Reconciler& reconciler_;
  const Duration interval_;
  /// When the stored proto::ScrubClock was right.
  TimePoint clock_time_ = Clock::now();

  mutable Mutex mutex_;
  ConditionVariable condition_;
  proto::ScrubStatus status_ FIDELIS_GUARDED_BY(mutex_);
  proto::ScrubStatus completed_status_ FIDELIS_GUARDED_BY(mutex_);
  /// Of the running pass, or else the latest.
  std::set<uint32_t> skipped_node_ids_ FIDELIS_GUARDED_BY(mutex_);
  /// Passes are numbered from 1.
  uint64_t started_pass_ FIDELIS_GUARDED_BY(mutex_) = 0;
  uint64_t completed_pass_ FIDELIS_GUARDED_BY(mutex_) = 0;
  uint64_t requested_pass_ FIDELIS_GUARDED_BY(mutex_) = 0;
  std::map<uint64_t, uint64_t> passes_by_request_id_ FIDELIS_GUARDED_BY(mutex_);
  size_t step_count_ FIDELIS_GUARDED_BY(mutex_) = 0;
  size_t completed_step_count_ FIDELIS_GUARDED_BY(mutex_) = 0;

  /// Only `misdecode_task_` uses these. The first have not been checked yet, and the second are not
  /// checked again before that time.
  std::set<StripeId> misdecoded_stripe_ids_;
  std::map<StripeId, TimePoint> next_verification_times_;

  CallGroup calls_;
  PeriodicTask task_;
  PeriodicTask misdecode_task_;
};

}  // namespace fidelis
