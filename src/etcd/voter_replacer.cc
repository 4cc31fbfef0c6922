#include "etcd/voter_replacer.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/log.h"

namespace fidelis {
namespace {

/// Supervisors exchange reports every second, or every two while a peer is unresponsive.
constexpr Duration kReportLifetime = 3s;
/// A learner may have to fetch a snapshot of several gigabytes.
constexpr Duration kLearnerTimeout = 10min;
/// By then its etcd must run and answer.
constexpr Duration kLearnerStartTimeout = 20s;
/// Etcd's leader replaces a dead voter well before this.
constexpr Duration kExclusionDelay = 8s;
/// Exceeds the interval between the requests of a `wait`.
constexpr Duration kExclusionLifetime = 10s;
/// Exceeds the time in which the reports show an election's result.
constexpr Duration kTakeoverDelay = 5s;
/// A standby that has failed this often as a learner is added only when a voter is needed.
constexpr int kMaxSpreadAttemptCount = 3;

}  // namespace

Result<bool> VoterReplacer::reconcile_members(EtcdAdmin& admin) {
  publish_exclusions();
  const proto::SupervisorReport own_report = directory_.get_own_report();
  if (!own_report.has_leader()) {
    const MutexLock lock(mutex_);
    observation_start_ = directory_.get_time();
  }
  const int healthy_voter_count = count_healthy_voters();
  const std::vector<proto::Candidate> standbys = assess_candidates().standbys;
  directory_.update_own_report([&](proto::SupervisorReport& report) {
    report.set_healthy_voter_count(healthy_voter_count);
    report.set_next_standby(standbys.empty() ? "" : standbys.front().supervisor_address());
  });
  if (takeover_timer_.update_condition(is_takeover_needed(), directory_.get_time()) >
      kTakeoverDelay) {
    takeover_timer_ = {};
    FIDELIS_TRY(take_leadership(admin));
    return false;
  }
  if (!own_report.is_leader()) {
    handover_timer_ = {};
    join_timer_ = {};
    FIDELIS_TRY(adopt_unsupervised_leadership(admin));
    return false;
  }
  was_leader_ = true;
  FIDELIS_TRY(publish_members(admin));
  const Assessment assessment = assess_candidates();
  FIDELIS_TRY(resign_unreachable_leadership(admin, assessment));
  FIDELIS_TRY(resign_without_standby(admin, assessment));
  FIDELIS_TRY(resign_for_joining_member(admin, assessment));
  const auto change = plan_membership_change(assessment.members, assessment.standbys);
  if (!change) {
    // Last, so that a transfer that keeps failing blocks no replacement.
    FIDELIS_TRY(resign_with_slow_disk(admin, assessment));
    return std::ssize(assessment.members) > kVoterCount;
  }
  // Only the majorities of two consecutive memberships are sure to intersect (RevisionQuorum).
  if (!directory_.is_membership_adopted()) return true;
  // A standby at the address of a revoked host is refused until the members have restarted.
  if (change->kind == MembershipChange::Kind::kAddLearner && has_outdated_roots()) return true;
  FIDELIS_TRY(apply_change(admin, *change));
  FIDELIS_TRY(publish_members(admin));
  return true;
}

void VoterReplacer::set_drained_machines(std::set<std::string> machines) {
  const MutexLock lock(mutex_);
  drained_machines_ = std::move(machines);
}

/// Members rejoin and are replaced only through the leader's supervisor, which may be paused or
/// cut off while its member leads. The first healthy voter then takes the leadership.
Status VoterReplacer::adopt_unsupervised_leadership(EtcdAdmin& admin) {
  const std::vector<MemberHealth> members = assess_candidates().members;
  const auto successor = std::ranges::find_if(members, [](const MemberHealth& health) {
    return health.is_healthy && !health.member.is_learner();
  });
  if (was_leader_ || successor == members.end() ||
      std::ranges::any_of(members, &MemberHealth::is_leader) ||
      successor->member.candidate().supervisor_address() != config_.supervisor_address) {
    supervised_time_ = directory_.get_time();
  }
  was_leader_ = false;
  if (is_recent(supervised_time_)) return {};
  return take_leadership(admin);
}

bool VoterReplacer::is_takeover_needed() const {
  std::vector<proto::SupervisorReport> reports;
  for (auto& [address, peer] : directory_.list_peers()) {
    if (is_peer_reachable(peer)) reports.push_back(std::move(peer.report));
  }
  return is_better_leader(directory_.get_own_report(), reports);
}

Status VoterReplacer::take_leadership(EtcdAdmin& admin) const {
  const MemberStatus status = FIDELIS_TRY(admin.get_status(config_.client_address));
  // The membership of a new cluster has no member IDs until a leader's supervisor publishes them.
  const auto listed_members = FIDELIS_TRY(admin.list_members(config_.client_address));
  const auto leader = std::ranges::find(listed_members, status.leader_id, &ListedMember::member_id);
  if (leader == listed_members.end()) return {};
  for (const MemberHealth& health : assess_candidates().members) {
    if (health.member.candidate().peer_address() != leader->peer_address) continue;
    log_info("taking the etcd leadership from machine={}", health.member.candidate().machine());
    return admin.move_leader(health.member.candidate().client_address(), status.member_id);
  }
  return {};
}

Status VoterReplacer::check_voters() {
  // A voter that died a moment ago still looks healthy in its last report.
  directory_.probe_peers(false);
  const Assessment assessment = assess_candidates();
  Status status = check_assessment(assessment);
  if (has_outdated_roots())
    status = Error{ErrorCode::kUnavailable, "the etcd members are restarting"};
  auto peers = directory_.list_peers();
  const MutexLock lock(mutex_);
  check_time_ = directory_.get_time();
  for (const MemberHealth& health : assessment.members) {
    const std::string& address = health.member.candidate().supervisor_address();
    if (is_peer_reachable(peers[address])) {
      unreachable_start_times_.erase(address);
    } else {
      unreachable_start_times_.try_emplace(address, check_time_);
    }
  }
  if (!status.has_code(ErrorCode::kUnavailable)) unreachable_start_times_.clear();
  return status;
}

/// A voter that only this machine cannot reach is healthy for etcd's leader, which must be told.
void VoterReplacer::publish_exclusions() {
  std::set<std::string> relayed_addresses;
  for (const auto& [address, peer] : directory_.list_peers()) {
    if (!is_recent(peer.report_time)) continue;
    const auto& addresses = peer.report.excluded_candidates();
    relayed_addresses.insert(addresses.begin(), addresses.end());
  }
  std::vector<std::string> own_addresses;
  MutexLock lock(mutex_);
  if (directory_.get_time() - check_time_ > kExclusionLifetime) unreachable_start_times_.clear();
  for (const auto& [address, start_time] : unreachable_start_times_) {
    if (check_time_ - start_time > kExclusionDelay) own_addresses.push_back(address);
  }
  lock.unlock();
  directory_.update_own_report([&](proto::SupervisorReport& report) {
    report.mutable_excluded_candidates()->Assign(own_addresses.begin(), own_addresses.end());
    report.mutable_relayed_excluded_candidates()->Assign(relayed_addresses.begin(),
                                                         relayed_addresses.end());
  });
}

Status VoterReplacer::check_assessment(const Assessment& assessment) {
  std::vector<std::string> machines;
  for (const MemberHealth& health : assessment.members) {
    if (health.member.is_learner() || std::ssize(assessment.members) > kVoterCount) {
      return make_error(ErrorCode::kUnavailable, "a voter is being replaced");
    }
    if (!health.is_healthy || health.needs_replacement)
      machines.push_back(health.member.candidate().machine());
  }
  if (!assessment.standbys.empty() &&
      improves_rack_spread(assessment.members, assessment.standbys.front())) {
    return make_error(ErrorCode::kUnavailable, "a voter is moving to rack={}",
                      assessment.standbys.front().rack());
  }
  if (machines.empty() && std::ssize(assessment.members) == kVoterCount) return {};
  const std::string description =
      fmt::format("the catalog has {} of {} voters that are healthy and not drained",
                  assessment.members.size() - machines.size(), kVoterCount);
  if (!assessment.standbys.empty() || assessment.voter_with_standby)
    return Error{ErrorCode::kUnavailable, description};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{}, and no standby to replace [{}]; start or add a coordinator", description,
                    fmt::join(machines, ", "));
}

/// A leader that nobody can call would never replace itself, and no member could join through it.
Status VoterReplacer::resign_unreachable_leadership(EtcdAdmin& admin,
                                                    const Assessment& assessment) {
  MutexLock lock(mutex_);
  TimePoint request_time = observation_start_;
  lock.unlock();
  for (const auto& [address, peer] : directory_.list_peers()) {
    request_time = std::max(request_time, peer.request_time);
  }
  if (directory_.get_time() - request_time < PeerDirectory::kOneWayDuration) return {};
  return resign_leadership(admin, assessment, "no supervisor's probe reaches this machine");
}

/// A member that cannot call this member's client port cannot end the term by itself. Its
/// `blocking_term` is constant until it starts, so it causes one transfer for each start.
Status VoterReplacer::resign_for_joining_member(EtcdAdmin& admin, const Assessment& assessment) {
  auto peers = directory_.list_peers();
  uint64_t blocking_term = 0;
  for (const MemberHealth& health : assessment.members) {
    const PeerState& peer = peers[health.member.candidate().supervisor_address()];
    if (is_peer_reachable(peer))
      blocking_term = std::max(blocking_term, peer.report.blocking_term());
  }
  if (join_timer_.update_condition(blocking_term != 0, directory_.get_time()) <= kTakeoverDelay)
    return {};
  join_timer_ = {};
  if (FIDELIS_TRY(admin.commit_barrier(config_.client_address)).term > blocking_term) return {};
  return resign_leadership(admin, assessment, "a joining member cannot move the leader");
}

/// Every commit waits for the leader's fsync, but only for the fastest of the followers'.
Status VoterReplacer::resign_with_slow_disk(EtcdAdmin& admin, const Assessment& assessment) {
  if (directory_.get_time() < next_slow_disk_transfer_time_) return {};
  auto peers = directory_.list_peers();
  std::vector<proto::SupervisorReport> reports;
  for (const MemberHealth& health : assessment.members) {
    if (health.is_healthy && !health.is_revoked)
      reports.push_back(peers[health.member.candidate().supervisor_address()].report);
  }
  const proto::SupervisorReport own_report = directory_.get_own_report();
  const proto::EtcdMember* successor = select_faster_leader(own_report, reports);
  if (successor == nullptr) return {};
  next_slow_disk_transfer_time_ = directory_.get_time() + kTakeoverDelay;
  FIDELIS_TRY(apply_change(admin, {MembershipChange::Kind::kMoveLeader, *successor}));
  return make_error(ErrorCode::kUnavailable, "this machine's disk is slow: fsync_seconds=[{:.3f}]",
                    fmt::join(own_report.fsync_seconds(), ", "));
}

Status VoterReplacer::resign_leadership(EtcdAdmin& admin, const Assessment& assessment,
                                        std::string_view reason) const {
  for (const MemberHealth& health : assessment.members) {
    if (!health.is_healthy || health.is_leader || health.member.is_learner()) continue;
    FIDELIS_TRY(apply_change(admin, {MembershipChange::Kind::kMoveLeader, health.member}));
    return Error{ErrorCode::kUnavailable, std::string(reason)};
  }
  return {};
}

Status VoterReplacer::resign_without_standby(EtcdAdmin& admin, const Assessment& assessment) {
  const bool is_blocked = assessment.voter_with_standby && needs_voter(assessment.members);
  if (handover_timer_.update_condition(is_blocked, directory_.get_time()) <= kTakeoverDelay)
    return {};
  handover_timer_ = {};
  FIDELIS_TRY(
      apply_change(admin, {MembershipChange::Kind::kMoveLeader, *assessment.voter_with_standby}));
  return make_error(ErrorCode::kUnavailable, "no standby reaches this machine");
}

int VoterReplacer::count_healthy_voters() const {
  return static_cast<int>(std::ranges::count_if(
      assess_candidates().members,
      [](const auto& health) { return health.is_healthy && !health.member.is_learner(); }));
}

bool VoterReplacer::is_recent(TimePoint time) const {
  return directory_.get_time() - time < kReportLifetime;
}

bool VoterReplacer::is_peer_reachable(const PeerState& peer) const {
  return is_recent(peer.report_time) && !directory_.is_inactive(peer);
}

bool VoterReplacer::has_outdated_roots() const {
  return std::ranges::any_of(directory_.list_peers(), [this](const auto& peer) {
    return is_peer_reachable(peer.second) && peer.second.report.has_outdated_roots();
  });
}

VoterReplacer::Assessment VoterReplacer::assess_candidates() const {
  const proto::Membership membership = directory_.get_membership();
  auto peers = directory_.list_peers();
  const MutexLock lock(mutex_);
  Assessment assessment;
  Duration timeout = config_.replacement_timeout;
  std::set<std::string> excluded_addresses;
  for (const auto& [address, peer] : peers) {
    if (!is_recent(peer.report_time)) continue;
    for (const auto* addresses :
         {&peer.report.excluded_candidates(), &peer.report.relayed_excluded_candidates()}) {
      excluded_addresses.insert(addresses->begin(), addresses->end());
    }
    if (peer.report.is_replacement_urgent()) timeout = std::min(timeout, kReportLifetime);
    if (find_member(membership, address) == nullptr && !peer.report.is_coordinator_isolated() &&
        !directory_.is_revoked(peer.report.candidate()) &&
        !drained_machines_.contains(peer.report.candidate().machine())) {
      assessment.standbys.push_back(peer.report.candidate());
    }
  }
  std::erase_if(assessment.standbys, [&](const proto::Candidate& standby) {
    return excluded_addresses.contains(standby.supervisor_address());
  });
  for (const auto& member : membership.members()) {
    const PeerState& peer = peers[member.candidate().supervisor_address()];
    const bool is_reachable = is_peer_reachable(peer);
    const Duration learner_timeout = peer.report.is_running() && !peer.report.is_unresponsive()
                                         ? kLearnerTimeout
                                         : kLearnerStartTimeout;
    const Duration unhealthy_duration =
        directory_.get_time() - std::max(peer.healthy_time, observation_start_);
    const bool is_healthy = is_reachable && can_vote(peer.report);
    const bool has_timed_out =
        member.is_learner()
            ? !is_reachable ||
                  directory_.get_time() - std::max(peer.standby_time, observation_start_) >
                      learner_timeout
            : unhealthy_duration > timeout;
    assessment.members.push_back(
        {.member = member,
         .is_leader = is_healthy && peer.report.is_leader(),
         .is_healthy = is_healthy,
         .needs_replacement =
             (!is_healthy && has_timed_out) ||
             excluded_addresses.contains(member.candidate().supervisor_address()) ||
             drained_machines_.contains(member.candidate().machine()),
         .is_revoked = directory_.is_revoked(member.candidate())});
    const std::string& standby = peer.report.next_standby();
    if (assessment.standbys.empty() && is_healthy && !member.is_learner() && !standby.empty() &&
        !is_recent(peers[standby].report_time)) {
      assessment.voter_with_standby = member;
    }
  }
  const bool is_voter_needed = needs_voter(assessment.members);
  std::erase_if(assessment.standbys, [&](const proto::Candidate& standby) {
    return !is_voter_needed && improves_rack_spread(assessment.members, standby) &&
           std::cmp_greater_equal(peers[standby.supervisor_address()].failed_learner_count,
                                  kMaxSpreadAttemptCount);
  });
  std::ranges::sort(assessment.standbys, {}, [&](const proto::Candidate& standby) {
    return std::tuple(!is_voter_needed && !improves_rack_spread(assessment.members, standby),
                      peers[standby.supervisor_address()].failed_learner_count,
                      count_rack_members(assessment.members, standby),
                      standby.supervisor_address());
  });
  return assessment;
}

Status VoterReplacer::publish_members(EtcdAdmin& admin) {
  const std::string published = directory_.get_membership().SerializeAsString();
  if (FIDELIS_TRY(read_membership(admin)).SerializeAsString() == published) return {};
  // A deposed leader must not publish its outdated list.
  FIDELIS_TRY(admin.commit_barrier(config_.client_address));
  proto::Membership membership = FIDELIS_TRY(read_membership(admin));
  membership.set_version(membership.version() + 1);
  directory_.offer_membership(membership);
  return {};
}

/// Returns etcd's member list under the current epoch and version.
Result<proto::Membership> VoterReplacer::read_membership(EtcdAdmin& admin) const {
  const proto::SupervisorReport own_report = directory_.get_own_report();
  if (!own_report.is_leader()) return make_error(ErrorCode::kUnavailable, "no longer the leader");
  proto::Membership membership = own_report.membership();
  std::map<std::string, proto::Candidate> candidates;
  for (const auto& member : membership.members()) {
    candidates[member.candidate().peer_address()] = member.candidate();
  }
  for (const auto& [address, peer] : directory_.list_peers()) {
    candidates[peer.report.candidate().peer_address()] = peer.report.candidate();
  }
  membership.clear_members();
  for (const ListedMember& listed : FIDELIS_TRY(admin.list_members(config_.client_address))) {
    proto::EtcdMember& member = *membership.add_members();
    *member.mutable_candidate() = candidates[listed.peer_address];
    member.mutable_candidate()->set_peer_address(listed.peer_address);
    member.set_member_id(listed.member_id);
    member.set_is_learner(listed.is_learner);
  }
  return membership;
}

Status VoterReplacer::apply_change(EtcdAdmin& admin, const MembershipChange& change) const {
  const std::string& address = config_.client_address;
  const proto::Candidate& candidate = change.member.candidate();
  switch (change.kind) {
    case MembershipChange::Kind::kAddLearner:
      log_info("adding an etcd learner: machine={}", candidate.machine());
      return admin.add_learner(address, candidate.peer_address());
    case MembershipChange::Kind::kPromoteLearner:
      log_info("promoting the etcd learner: machine={}", candidate.machine());
      return admin.promote_learner(address, change.member.member_id());
    case MembershipChange::Kind::kRemoveMember:
      log_info("removing an etcd member: machine={}", candidate.machine());
      return admin.remove_member(address, change.member.member_id());
    case MembershipChange::Kind::kMoveLeader:
      log_info("moving the etcd leader: machine={}", candidate.machine());
      return admin.move_leader(address, change.member.member_id());
  }
  return {};
}

}  // namespace fidelis
