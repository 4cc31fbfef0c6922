#include "etcd/leadership_transfer.h"

#include <algorithm>

#include "base/log.h"
#include "cluster/timeouts.h"

namespace fidelis {
namespace {

/// A follower's name for the leader, of which it may have no report.
constexpr std::string_view kOtherLeader = "leader";

const std::string& get_address(const MemberHealth& health) {
  return health.member.candidate().supervisor_address();
}

bool is_healthy_voter(const MemberHealth& health) {
  return health.is_healthy && !health.member.is_learner();
}

}  // namespace

const proto::EtcdMember& select_successor(EtcdAdmin& admin, const proto::Membership& membership,
                                          std::vector<LeaderCandidate> candidates,
                                          std::string_view leader) {
  while (true) {
    LeaderCandidate& chosen = candidates[choose_leader(candidates, leader) - candidates.data()];
    const proto::EtcdMember* member = find_member(membership, chosen.name);
    FIDELIS_CHECK(member != nullptr);
    // The metrics exceed any MTU, whereas heartbeats and reports fit into one packet.
    if (chosen.name == leader || chosen.has_fault(LeaderFault::kPacketLoss) ||
        admin.read_metrics(member->candidate().client_address())) {
      return *member;
    }
    chosen.set_fault(LeaderFault::kPacketLoss);
  }
}

Status LeadershipTransfer::review_other_leader(EtcdAdmin& admin,
                                               const VoterAssessment& assessment) {
  std::vector<proto::SupervisorReport> reports;
  for (auto& [address, peer] : peers_.list_peers()) {
    if (peer.is_reachable()) reports.push_back(std::move(peer.report));
  }
  const bool has_own_majority = is_better_leader(peers_.get_own_report(), reports);
  std::vector<LeaderCandidate> candidates = {{.name = std::string(kOtherLeader)}};
  // Members rejoin and are replaced only through the leader's supervisor, which may be paused or
  // partitioned while its member leads.
  candidates[0].set_fault(LeaderFault::kUnsupervised,
                          std::ranges::none_of(assessment.members, &MemberHealth::is_leader));
  candidates[0].set_fault(LeaderFault::kNoVotingMajority, has_own_majority);
  for (const MemberHealth& health : assessment.members) {
    if (!is_healthy_voter(health) || health.is_leader) continue;
    candidates.push_back({.name = get_address(health)});
    // The links of another follower are unknown.
    candidates.back().set_fault(
        LeaderFault::kNoVotingMajority,
        has_own_majority && get_address(health) != config_.supervisor_address);
  }
  const auto fault = hysteresis_.update_candidates(candidates, kOtherLeader, peers_.get_time());
  if (!fault || choose_leader(candidates, kOtherLeader)->name != config_.supervisor_address)
    return {};
  // Only another machine's packet loss can be probed from here.
  std::ranges::find(candidates, config_.supervisor_address, &LeaderCandidate::name)->cost = 1;
  const proto::EtcdMember& successor =
      select_successor(admin, assessment.membership, {candidates.begin() + 1, candidates.end()});
  return take_leadership(admin, assessment, successor.candidate(), *fault);
}

Status LeadershipTransfer::take_leadership(EtcdAdmin& admin, const VoterAssessment& assessment,
                                           const proto::Candidate& successor,
                                           LeaderFault fault) const {
  const MemberStatus status = FIDELIS_TRY(admin.get_status(config_.client_address));
  // The membership of a new cluster has no member IDs until a leader's supervisor publishes them.
  const auto members = FIDELIS_TRY(admin.list_members(config_.client_address));
  const auto leader = std::ranges::find(members, status.leader_id, &ListedMember::member_id);
  const auto target =
      std::ranges::find(members, successor.peer_address(), &ListedMember::peer_address);
  if (leader == members.end() || target == members.end()) return {};
  for (const MemberHealth& health : assessment.members) {
    const proto::Candidate& candidate = health.member.candidate();
    if (candidate.peer_address() != leader->peer_address) continue;
    log_info("taking the etcd leadership from machine={} for machine={}: {}", candidate.machine(),
             successor.machine(), describe_fault(fault));
    return admin.move_leader(candidate.client_address(), target->member_id);
  }
  return {};
}

Status LeadershipTransfer::review_own_leadership(EtcdAdmin& admin,
                                                 const VoterAssessment& assessment,
                                                 const std::optional<MembershipChange>& change) {
  const std::string& own_address = config_.supervisor_address;
  if (find_member(assessment.membership, own_address) == nullptr) return {};
  const std::vector<LeaderCandidate> candidates = list_own_candidates(assessment, change);
  const auto fault = hysteresis_.update_candidates(candidates, own_address, peers_.get_time());
  if (!fault) return {};
  // A member's `blocking_term` is constant until it starts, and must cause only one transfer.
  if (fault == LeaderFault::kBlocksJoin) {
    known_term_ = FIDELIS_TRY(admin.commit_barrier(config_.client_address)).term;
    if (known_term_ > get_blocking_term(assessment)) return {};
  }
  next_optional_transfer_time_ = peers_.get_time() + kEtcdTransferDelay;
  const proto::EtcdMember& successor =
      select_successor(admin, assessment.membership, candidates, own_address);
  if (successor.candidate().supervisor_address() == own_address) return {};
  log_info("moving the etcd leader: machine={}", successor.candidate().machine());
  FIDELIS_TRY(admin.move_leader(config_.client_address, successor.member_id()));
  return make_error(ErrorCode::kUnavailable, "this member no longer leads: {}",
                    describe_fault(*fault));
}

std::vector<LeaderCandidate> LeadershipTransfer::list_own_candidates(
    const VoterAssessment& assessment, const std::optional<MembershipChange>& change) const {
  auto peers = peers_.list_peers();
  const TimePoint now = peers_.get_time();
  TimePoint request_time = assessment.start_time;
  for (const auto& [address, peer] : peers)
    request_time = std::max(request_time, peer.request_time);
  std::vector<proto::SupervisorReport> reports;
  for (const MemberHealth& health : assessment.members) {
    if (health.is_healthy && !health.is_revoked)
      reports.push_back(peers[get_address(health)].report);
  }
  // A transfer that keeps failing must block no replacement.
  const auto faster_voters = change || now < next_optional_transfer_time_
                                 ? std::map<std::string, float>()
                                 : list_faster_voters(peers_.get_own_report(), reports);
  const bool lacks_standby =
      !assessment.voters_with_standby.empty() && needs_voter(assessment.members);

  LeaderCandidate leader{.name = config_.supervisor_address};
  // A leader that nobody can call would never replace itself, and no member could join through it.
  leader.set_fault(LeaderFault::kDown, now - request_time >= kOneWayDuration);
  leader.set_fault(LeaderFault::kRemoved,
                   change && change->member.candidate().supervisor_address() == leader.name);
  leader.set_fault(LeaderFault::kBlocksJoin, get_blocking_term(assessment) >= known_term_);
  leader.set_fault(LeaderFault::kNoStandby, lacks_standby);
  leader.set_fault(LeaderFault::kSlowDisk, !faster_voters.empty());
  std::vector<LeaderCandidate> candidates = {leader};
  for (const MemberHealth& health : assessment.members) {
    const std::string& address = get_address(health);
    if (!is_healthy_voter(health) || address == leader.name) continue;
    const bool is_faster = faster_voters.contains(address);
    LeaderCandidate follower{.name = address, .cost = is_faster ? faster_voters.at(address) : 0};
    follower.set_fault(LeaderFault::kNoStandby,
                       lacks_standby && !assessment.voters_with_standby.contains(address));
    follower.set_fault(LeaderFault::kDrained, health.needs_replacement || health.is_revoked);
    follower.set_fault(LeaderFault::kSlowDisk, !faster_voters.empty() && !is_faster);
    candidates.push_back(std::move(follower));
  }
  return candidates;
}

uint64_t LeadershipTransfer::get_blocking_term(const VoterAssessment& assessment) const {
  auto peers = peers_.list_peers();
  uint64_t term = 0;
  for (const MemberHealth& health : assessment.members) {
    const PeerState& peer = peers[get_address(health)];
    if (peer.is_reachable()) term = std::max(term, peer.report.blocking_term());
  }
  return term;
}

}  // namespace fidelis
