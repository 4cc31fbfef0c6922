#pragma once

#include <optional>
#include <vector>

#include "cluster/leader_choice.h"
#include "etcd/etcd_admin.h"
#include "etcd/membership_policy.h"
#include "etcd/peer_table.h"

namespace fidelis {

/// Returns the result of choose_leader() for `candidates`, which are not empty, and are named by
/// their supervisors' addresses. One that fails to send a large response has
/// LeaderFault::kPacketLoss. Blocks for up to 0.5 s for each. The result points into `membership`.
const proto::EtcdMember& select_successor(EtcdAdmin& admin, const proto::Membership& membership,
                                          std::vector<LeaderCandidate> candidates,
                                          std::string_view leader = {});

/// Moves etcd's leadership away from a leader with a fault that Raft does not notice. Not
/// thread-safe.
class LeadershipTransfer {
 public:
  LeadershipTransfer(const EtcdConfig& config, const PeerTable& peers)
      : config_(config), peers_(peers) {}

  /// Beside a follower, moves the leadership for a fault that the leader's supervisor cannot see.
  Status review_other_leader(EtcdAdmin& admin, const VoterAssessment& assessment);
  /// Beside the leader, which is about to make `change`. Errors: kUnavailable after a transfer.
  Status review_own_leadership(EtcdAdmin& admin, const VoterAssessment& assessment,
                               const std::optional<MembershipChange>& change);
  /// For a round without either review.
  void restart_delay() { hysteresis_ = {}; }

 private:
  /// The healthy voters, with this one first.
  std::vector<LeaderCandidate> list_own_candidates(
      const VoterAssessment& assessment, const std::optional<MembershipChange>& change) const;
  /// The latest term that a joining member has failed to end, or 0.
  uint64_t get_blocking_term(const VoterAssessment& assessment) const;
  Status take_leadership(EtcdAdmin& admin, const VoterAssessment& assessment,
                         const proto::Candidate& successor, LeaderFault fault) const;

  const EtcdConfig& config_;
  const PeerTable& peers_;
  LeaderHysteresis hysteresis_;
  /// Every earlier term has ended.
  uint64_t known_term_ = kBootstrapTerm;
  /// etcd drops proposals during a transfer, so one that is optional is not repeated at once.
  TimePoint next_optional_transfer_time_;
};

}  // namespace fidelis
