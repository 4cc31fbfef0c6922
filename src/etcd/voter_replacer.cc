#include "etcd/voter_replacer.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/log.h"
#include "cluster/timeouts.h"

namespace fidelis {
namespace {

/// A learner may have to fetch a snapshot of several gigabytes.
constexpr Duration kLearnerTimeout = 10min;
/// By then its etcd must run and answer.
constexpr Duration kLearnerStartTimeout = 20s;
/// Etcd's leader replaces a dead voter well before this.
constexpr Duration kExclusionDelay = 8s;
/// Exceeds the interval between the requests of a `wait`.
constexpr Duration kExclusionLifetime = 10s;
/// A standby that has failed this often as a learner is added only when a voter is needed.
constexpr int kMaxSpreadAttemptCount = 3;

}  // namespace

Result<bool> VoterReplacer::reconcile_members(EtcdAdmin& admin) {
  publish_exclusions();
  const proto::SupervisorReport own_report = peer_table_.get_own_report();
  if (!own_report.has_leader()) {
    const MutexLock lock(mutex_);
    observation_start_ = peer_table_.get_time();
  }
  const int healthy_voter_count = count_healthy_voters();
  const std::vector<proto::Candidate> standbys = assess_candidates().standbys;
  peer_table_.update_own_report([&](proto::SupervisorReport& report) {
    report.set_healthy_voter_count(healthy_voter_count);
    report.set_next_standby(standbys.empty() ? "" : standbys.front().supervisor_address());
  });
  if (!own_report.is_leader()) {
    FIDELIS_TRY(leadership_.review_other_leader(admin, assess_candidates()));
    return false;
  }
  if (const Status status = publish_members(admin); !status) {
    leadership_.restart_delay();
    return status.get_error();
  }
  const VoterAssessment assessment = assess_candidates();
  const auto change = plan_membership_change(assessment.members, assessment.standbys);
  FIDELIS_TRY(leadership_.review_own_leadership(admin, assessment, change));
  if (!change) return std::ssize(assessment.members) > kVoterCount;
  if (change->member.candidate().supervisor_address() == config_.supervisor_address) return true;
  // Only the majorities of two consecutive memberships are sure to intersect (RevisionQuorum).
  if (!peer_table_.is_membership_adopted()) return true;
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

Status VoterReplacer::check_voters() {
  const VoterAssessment assessment = assess_candidates();
  Status status = check_assessment(assessment);
  if (has_outdated_roots())
    status = Error{ErrorCode::kUnavailable, "the etcd members are restarting"};
  auto peers = peer_table_.list_peers();
  const MutexLock lock(mutex_);
  check_time_ = peer_table_.get_time();
  for (const MemberHealth& health : assessment.members) {
    const std::string& address = health.member.candidate().supervisor_address();
    if (peers[address].is_reachable()) {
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
  for (const auto& [address, peer] : peer_table_.list_peers()) {
    if (!is_recent(peer.report_time)) continue;
    const auto& addresses = peer.report.excluded_candidates();
    relayed_addresses.insert(addresses.begin(), addresses.end());
  }
  std::vector<std::string> own_addresses;
  MutexLock lock(mutex_);
  if (peer_table_.get_time() - check_time_ > kExclusionLifetime) unreachable_start_times_.clear();
  for (const auto& [address, start_time] : unreachable_start_times_) {
    if (check_time_ - start_time > kExclusionDelay) own_addresses.push_back(address);
  }
  lock.unlock();
  peer_table_.update_own_report([&](proto::SupervisorReport& report) {
    report.mutable_excluded_candidates()->Assign(own_addresses.begin(), own_addresses.end());
    report.mutable_relayed_excluded_candidates()->Assign(relayed_addresses.begin(),
                                                         relayed_addresses.end());
  });
}

Status VoterReplacer::check_assessment(const VoterAssessment& assessment) {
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
  if (!assessment.standbys.empty() || !assessment.voters_with_standby.empty())
    return Error{ErrorCode::kUnavailable, description};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{}, and no standby to replace [{}]; start or add a coordinator", description,
                    fmt::join(machines, ", "));
}

int VoterReplacer::count_healthy_voters() const {
  return static_cast<int>(std::ranges::count_if(
      assess_candidates().members,
      [](const auto& health) { return health.is_healthy && !health.member.is_learner(); }));
}

std::set<std::string> VoterReplacer::list_unhealthy_voters() const {
  std::set<std::string> machines;
  for (const MemberHealth& health : assess_candidates().members) {
    if (health.is_healthy || health.member.is_learner()) continue;
    machines.insert(health.member.candidate().machine());
  }
  return machines;
}

bool VoterReplacer::is_recent(TimePoint time) const {
  return peer_table_.get_time() - time < kReportLifetime;
}

bool VoterReplacer::has_outdated_roots() const {
  return std::ranges::any_of(peer_table_.list_peers(), [](const auto& peer) {
    return peer.second.is_reachable() && peer.second.report.has_outdated_roots();
  });
}

VoterAssessment VoterReplacer::assess_candidates() const {
  const proto::Membership membership = peer_table_.get_membership();
  auto peers = peer_table_.list_peers();
  const MutexLock lock(mutex_);
  VoterAssessment assessment{.membership = membership, .start_time = observation_start_};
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
        !peer_table_.is_revoked(peer.report.candidate()) &&
        !drained_machines_.contains(peer.report.candidate().machine())) {
      assessment.standbys.push_back(peer.report.candidate());
    }
  }
  std::erase_if(assessment.standbys, [&](const proto::Candidate& standby) {
    return excluded_addresses.contains(standby.supervisor_address());
  });
  for (const auto& member : membership.members()) {
    const PeerState& peer = peers[member.candidate().supervisor_address()];
    const bool is_reachable = peer.is_reachable();
    const Duration learner_timeout = peer.report.is_running() && !peer.report.is_unresponsive()
                                         ? kLearnerTimeout
                                         : kLearnerStartTimeout;
    const Duration unhealthy_duration =
        peer_table_.get_time() - std::max(peer.healthy_time, observation_start_);
    const bool is_healthy = is_reachable && can_vote(peer.report);
    const bool has_timed_out =
        member.is_learner()
            ? !is_reachable ||
                  peer_table_.get_time() - std::max(peer.standby_time, observation_start_) >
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
         .is_revoked = peer_table_.is_revoked(member.candidate())});
    const std::string& standby = peer.report.next_standby();
    if (assessment.standbys.empty() && is_healthy && !member.is_learner() && !standby.empty() &&
        !is_recent(peers[standby].report_time)) {
      assessment.voters_with_standby.insert(member.candidate().supervisor_address());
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
  const std::string published = peer_table_.get_membership().SerializeAsString();
  if (FIDELIS_TRY(read_membership(admin)).SerializeAsString() == published) return {};
  // A deposed leader must not publish its outdated list.
  FIDELIS_TRY(admin.commit_barrier(config_.client_address));
  proto::Membership membership = FIDELIS_TRY(read_membership(admin));
  membership.set_version(membership.version() + 1);
  peer_table_.offer_membership(membership);
  return {};
}

/// Returns etcd's member list under the current epoch and version.
Result<proto::Membership> VoterReplacer::read_membership(EtcdAdmin& admin) const {
  const proto::SupervisorReport own_report = peer_table_.get_own_report();
  if (!own_report.is_leader()) return make_error(ErrorCode::kUnavailable, "no longer the leader");
  proto::Membership membership = own_report.membership();
  std::map<std::string, proto::Candidate> candidates;
  for (const auto& member : membership.members()) {
    candidates[member.candidate().peer_address()] = member.candidate();
  }
  for (const auto& [address, peer] : peer_table_.list_peers()) {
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
  }
  return {};
}

}  // namespace fidelis
