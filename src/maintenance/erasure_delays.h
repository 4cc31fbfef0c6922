#pragma once

#include <deque>
#include <map>

#include "base/time.h"
#include "catalog/catalog_snapshot.h"
#include "maintenance/placement/job_planner.h"

namespace fidelis {

/// Gives each withdrawal of samples or INFO keys its own erasure delay, so that a later one neither
/// postpones an erasure nor is erased early. Not thread-safe.
class ErasureDelays {
 public:
  /// The withdrawals that no earlier `snapshot` had become due at `end_time`.
  void add_withdrawals(const CatalogSnapshot& snapshot, TimePoint end_time);
  /// Returns what is due at `now`, by attempt ID, for the batches of which anything is due.
  std::map<uint64_t, ErasureLimit> update_limits(TimePoint now);

 private:
  struct Delay {
    TimePoint end_time;
    uint64_t attempt_id = 0;
    /// The batch's counts after the withdrawal.
    ErasureLimit limit;
  };

  /// By attempt ID, as of the last snapshot.
  std::map<uint64_t, ErasureLimit> withdrawn_counts_;
  std::map<uint64_t, ErasureLimit> due_limits_;
  /// Ordered by `end_time`.
  std::deque<Delay> delays_;
};

}  // namespace fidelis
