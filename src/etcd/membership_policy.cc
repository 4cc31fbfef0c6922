#include "etcd/membership_policy.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "base/rack_label.h"
#include "cluster/fault_policy.h"
#include "etcd/etcd_config.h"

namespace fidelis {
namespace {

using Report = proto::SupervisorReport;

constexpr float kSlowFsyncSeconds = 0.025F;
/// The least ratio of the leader's fastest sample to the slowest sample of a faster follower.
constexpr float kMinFsyncRatio = 4;

auto get_rank(const Report& report) {
  return std::tuple(report.has_data(), report.last_term(), report.last_index(),
                    std::string_view(report.candidate().peer_address()));
}

/// A new etcd member asks its peers, in the order of their URLs, whether it has run before, and
/// waits a second for each that is itself still asking. So the first in that order starts alone.
StartDecision decide_bootstrap(const Report& own_report, const std::vector<Report>& reports,
                               size_t starter_count) {
  const auto is_starter = [&](const Report& report) {
    return std::cmp_less(std::ranges::count_if(reports,
                                               [&](const Report& other) {
                                                 return other.candidate().peer_address() <
                                                        report.candidate().peer_address();
                                               }),
                         starter_count);
  };
  const bool has_started = std::ranges::any_of(
      reports, [&](const Report& report) { return report.has_data() && is_starter(report); });
  return has_started || is_starter(own_report) ? StartDecision::kBootstrap : StartDecision::kWait;
}

bool is_learner(const proto::Membership& membership, const Report& report) {
  const auto* member = find_member(membership, report.candidate().supervisor_address());
  return member != nullptr && member->is_learner();
}

int count_voters(const proto::Membership& membership) {
  return static_cast<int>(
      std::ranges::count(membership.members(), false, &proto::EtcdMember::is_learner));
}

/// A machine without a label is a rack of its own.
bool is_same_rack(const proto::Candidate& first, const proto::Candidate& second) {
  if (first.rack().empty() || second.rack().empty()) return false;
  return first.rack() == second.rack() ||
         normalize_rack_label(first.rack()) == normalize_rack_label(second.rack());
}

}  // namespace

bool is_one_rack(const std::vector<proto::Candidate>& candidates) {
  return !candidates.empty() &&
         std::ranges::all_of(candidates, [&](const proto::Candidate& candidate) {
           return is_same_rack(candidate, candidates.front());
         });
}

int get_min_quorum_count(const proto::Membership& membership) {
  return std::min(kQuorumCount, (count_voters(membership) / 2) + 1);
}

bool has_certain_quorum(const proto::Membership& membership, const std::vector<Report>& reports) {
  return std::ranges::count_if(reports, &Report::has_data) > membership.members_size() / 2 &&
         std::ranges::count_if(reports, [&](const Report& report) {
           return report.has_data() && !is_learner(membership, report);
         }) > count_voters(membership) / 2;
}

StartDecision decide_start(const Report& own_report, const std::vector<Report>& reports,
                           bool is_grace_period_over, size_t bootstrap_starter_count) {
  const proto::Membership& membership = own_report.membership();
  const int member_count = membership.members_size();
  const bool is_complete = std::ssize(reports) == member_count;
  if (is_complete && std::ranges::all_of(reports, [](const Report& report) {
        return report.last_term() <= kBootstrapTerm;
      })) {
    return decide_bootstrap(own_report, reports, bootstrap_starter_count);
  }
  if (std::ranges::count_if(reports, &Report::has_data) < get_min_quorum_count(membership)) {
    return StartDecision::kTooFewLogs;
  }
  if (!own_report.has_data() || !(is_complete || is_grace_period_over)) return StartDecision::kWait;
  // With no more than a quorum running, a leader needs every vote, so it has the longest log.
  const auto preceding_count = std::ranges::count_if(reports, [&](const Report& report) {
    // A majority of an odd number of members has no room for one without a vote.
    if (member_count % 2 == 1 && is_learner(membership, report)) return false;
    return report.is_running() || get_rank(report) > get_rank(own_report);
  });
  return preceding_count <= member_count / 2 ? StartDecision::kColdStart : StartDecision::kWait;
}

std::string select_blocking_member(const std::vector<Report>& reports) {
  const auto lacks_link = [](const Report& source, const Report& target) {
    return std::ranges::count(source.unreachable_members(),
                              target.candidate().supervisor_address()) != 0;
  };
  std::vector<const Report*> candidates;
  for (const Report& source : reports) {
    for (const Report& target : reports) {
      if (source.is_running() && target.is_running() && lacks_link(source, target)) {
        candidates.insert(candidates.end(), {&source, &target});
      }
    }
  }
  if (candidates.empty()) return "";
  const auto get_usefulness = [&](const Report* report) {
    const auto link_count = std::ranges::count_if(reports, [&](const Report& peer) {
      return !lacks_link(*report, peer) && !lacks_link(peer, *report);
    });
    return std::pair(link_count, get_rank(*report));
  };
  return std::ranges::min(candidates, {}, get_usefulness)->candidate().supervisor_address();
}

bool can_vote(const Report& report) {
  return report.has_leader() && !report.is_coordinator_isolated();
}

bool is_better_leader(const Report& own_report, const std::vector<Report>& reports) {
  const proto::Membership& membership = own_report.membership();
  const auto is_usable_voter = [&](const Report& report) {
    const auto* member = find_member(membership, report.candidate().supervisor_address());
    return member != nullptr && !member->is_learner() && !report.is_coordinator_isolated();
  };
  if (!is_usable_voter(own_report) || !own_report.has_leader() || own_report.is_leader())
    return false;
  const auto usable_count = std::ranges::count_if(reports, is_usable_voter);
  const auto voting_count = std::ranges::count_if(
      reports, [&](const Report& report) { return is_usable_voter(report) && can_vote(report); });
  const int quorum_count = (count_voters(membership) / 2) + 1;
  // A follower with few links must not replace a leader that has more.
  return voting_count < quorum_count && usable_count >= quorum_count &&
         std::ranges::any_of(
             reports,
             [&](const Report& report) {
               return report.is_leader() && report.healthy_voter_count() < usable_count;
             });
}

bool has_slow_fsyncs(const Report& report) {
  return report.fsync_seconds_size() == kFsyncSampleCount &&
         std::ranges::min(report.fsync_seconds()) > kSlowFsyncSeconds;
}

std::map<std::string, float> list_faster_voters(const Report& leader,
                                                const std::vector<Report>& reports) {
  if (!has_slow_fsyncs(leader)) return {};
  const float limit_seconds = std::ranges::min(leader.fsync_seconds()) / kMinFsyncRatio;
  std::map<std::string, float> voters;
  int faster_count = 0;
  for (const Report& report : reports) {
    const auto* member = find_member(leader.membership(), report.candidate().supervisor_address());
    if (member == nullptr || member->is_learner() ||
        report.fsync_seconds_size() != kFsyncSampleCount)
      continue;
    const float seconds = std::ranges::max(report.fsync_seconds());
    if (seconds >= limit_seconds) continue;
    ++faster_count;
    // A successor with fewer links could lose the leadership again (is_better_leader).
    if (report.healthy_voter_count() >= leader.healthy_voter_count()) {
      voters[report.candidate().supervisor_address()] = seconds;
    }
  }
  if (faster_count <= count_voters(leader.membership()) / 2) return {};
  return voters;
}

bool is_newer_membership(const proto::Membership& offered, const proto::Membership& current) {
  if (offered.members().empty()) return false;
  const auto order = std::pair(offered.epoch(), offered.version()) <=>
                     std::pair(current.epoch(), current.version());
  if (order != 0) return order > 0;
  // The bytes break a tie between two leaders; the real one then sees a difference from etcd's list
  // and publishes a greater version.
  return offered.SerializeAsString() > current.SerializeAsString();
}

bool is_same_member(const proto::EtcdMember& member, uint64_t member_id) {
  return member.member_id() == 0 || member_id == 0 || member.member_id() == member_id;
}

bool needs_restart(const Report& report) {
  return report.is_running() && (report.initial_revocation_count() < report.revocation_count() ||
                                 report.has_outdated_roots());
}

bool needs_voter(const std::vector<MemberHealth>& members) {
  return std::ssize(members) < kVoterCount ||
         std::ranges::any_of(members, &MemberHealth::needs_replacement);
}

size_t count_rack_members(const std::vector<MemberHealth>& members,
                          const proto::Candidate& candidate) {
  return std::ranges::count_if(members, [&](const MemberHealth& health) {
    return !health.needs_replacement && is_same_rack(health.member.candidate(), candidate);
  });
}

bool improves_rack_spread(const std::vector<MemberHealth>& members,
                          const proto::Candidate& standby) {
  // While a cluster is being labelled, a standby without a label may be in any rack.
  return !standby.rack().empty() && std::ranges::all_of(members, &MemberHealth::is_healthy) &&
         std::ranges::any_of(members, [&](const MemberHealth& health) {
           return count_rack_members(members, health.member.candidate()) >
                  count_rack_members(members, standby) + 1;
         });
}

std::vector<proto::Candidate> select_voters(std::vector<Report> reports,
                                            const proto::Membership& former) {
  std::ranges::partition(reports, [&](const Report& report) {
    return find_member(former, report.candidate().supervisor_address()) != nullptr;
  });
  Topology topology;
  std::vector<std::string> addresses;
  std::map<std::string, proto::Candidate> candidates;
  for (const Report& report : reports) {
    const std::string& address = addresses.emplace_back(report.candidate().supervisor_address());
    topology.set_rack(address, report.candidate().rack());
    candidates[address] = report.candidate();
  }
  std::vector<proto::Candidate> voters;
  for (const auto& address : FaultPolicy(topology).select_replicas(addresses, kVoterCount)) {
    voters.push_back(candidates.at(address));
  }
  return voters;
}

std::vector<std::string> select_fallback_addresses(const std::vector<proto::Candidate>& candidates,
                                                   const std::set<std::string>& known_addresses) {
  std::vector<proto::Candidate> known_candidates;
  for (const proto::Candidate& candidate : candidates) {
    if (known_addresses.contains(candidate.coordinator_address()))
      known_candidates.push_back(candidate);
  }
  if (!is_one_rack(known_candidates)) return {};
  Topology topology;
  std::vector<std::string> addresses;
  for (const proto::Candidate& candidate : candidates) {
    if (candidate.rack().empty() || is_same_rack(candidate, known_candidates.front())) continue;
    topology.set_rack(addresses.emplace_back(candidate.coordinator_address()), candidate.rack());
  }
  return FaultPolicy(topology).select_replicas(addresses, kVoterCount);
}

std::optional<MembershipChange> plan_membership_change(
    const std::vector<MemberHealth>& members, const std::vector<proto::Candidate>& standbys) {
  using Kind = MembershipChange::Kind;
  // etcd does not check revocations on the connections that it opens to its members.
  const auto revoked = std::ranges::find_if(
      members, [](const MemberHealth& health) { return health.is_revoked && !health.is_leader; });
  if (revoked != members.end() && std::ssize(members) > kQuorumCount) {
    return MembershipChange{Kind::kRemoveMember, revoked->member};
  }
  const auto learner = std::ranges::find_if(
      members, [](const MemberHealth& health) { return health.member.is_learner(); });
  if (learner != members.end()) {
    if (learner->needs_replacement) return MembershipChange{Kind::kRemoveMember, learner->member};
    if (learner->is_healthy) return MembershipChange{Kind::kPromoteLearner, learner->member};
    return std::nullopt;
  }
  const auto get_usefulness = [&](const MemberHealth& health) {
    const size_t rack_member_count =
        std::max<size_t>(1, count_rack_members(members, health.member.candidate()));
    return std::tuple(health.is_healthy, !health.needs_replacement,
                      members.size() - rack_member_count, health.is_leader);
  };
  if (std::ssize(members) > kVoterCount) {
    return MembershipChange{Kind::kRemoveMember,
                            std::ranges::min_element(members, {}, get_usefulness)->member};
  }
  if (standbys.empty() ||
      !(needs_voter(members) || improves_rack_spread(members, standbys.front()))) {
    return std::nullopt;
  }
  MembershipChange change{Kind::kAddLearner};
  *change.member.mutable_candidate() = standbys.front();
  return change;
}

void merge_cold_start(const Report& source, Report& target) {
  if (source.cold_start_id() < target.cold_start_id()) return;
  std::set<std::string> members(source.consistent_members().begin(),
                                source.consistent_members().end());
  if (source.has_leader()) members.insert(source.candidate().supervisor_address());
  if (source.cold_start_id() == target.cold_start_id()) {
    members.insert(target.consistent_members().begin(), target.consistent_members().end());
  }
  target.set_cold_start_id(source.cold_start_id());
  target.mutable_consistent_members()->Assign(members.begin(), members.end());
}

const proto::EtcdMember* find_member(const proto::Membership& membership,
                                     const std::string& supervisor_address) {
  for (const auto& member : membership.members()) {
    if (member.candidate().supervisor_address() == supervisor_address) return &member;
  }
  return nullptr;
}

}  // namespace fidelis
