#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/clock.h"

// The one rule that chooses etcd's leader and the maintenance leader.

namespace fidelis {

/// A reason not to lead. Each is more severe than all earlier ones together.
enum class LeaderFault : uint8_t {
  kSlowDisk,
  kDrained,
  kFailingTransfers,
  kFewerMachines,
  kNoRepairTarget,
  kUnreachableMachines,
  kNoStandby,
  kPacketLoss,
  kNoVotingMajority,
  kBlocksJoin,
  kUnsupervised,
  kRemoved,
  kDown,
};

std::string_view describe_fault(LeaderFault fault);

struct LeaderCandidate {
  std::string name;
  /// One bit for each LeaderFault.
  uint32_t faults = 0;
  /// Decides among successors with equal faults; the lowest is preferred.
  double cost = 0;

  void set_fault(LeaderFault fault, bool is_present = true);
  bool has_fault(LeaderFault fault) const;
};

/// Returns the candidate with the least severe faults, or null without any. Among equals that is
/// `leader`, or else the first with the lowest cost. So every change reduces the leader's faults.
const LeaderCandidate* choose_leader(std::span<const LeaderCandidate> candidates,
                                     std::string_view leader);

/// Delays the result of choose_leader(), because the candidates' faults are observed at different
/// times. Not thread-safe.
class LeaderHysteresis {
 public:
  /// Returns the most severe fault of `leader` that its successor lacks, once there has been a
  /// successor at every update for that fault's delay. The delay then starts again. `leader` must
  /// be among `candidates`.
  std::optional<LeaderFault> update_candidates(std::span<const LeaderCandidate> candidates,
                                               std::string_view leader, TimePoint now);

 private:
  std::string leader_;
  ConditionTimer timer_;
};

}  // namespace fidelis
