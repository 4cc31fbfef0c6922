#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "proto/membership.pb.h"

// The supervisor's decisions, as pure functions. Invariants: docs/internals/catalog-protocol.md.

namespace fidelis {

/// The term of the entries that etcd writes at its first start, before any election.
inline constexpr uint64_t kBootstrapTerm = 1;

enum class StartDecision : uint8_t {
  /// Other members go first.
  kWait,
  /// So many members are absent or empty that any quorum could lack an acknowledged key.
  kTooFewLogs,
  /// No member has seen an election: form a new cluster.
  kBootstrap,
  /// This member is among those with the longest logs that together form a quorum.
  kColdStart,
};

/// No fewer members can elect a leader. etcd may have removed an eighth voter of `membership`.
int get_min_quorum_count(const proto::Membership& membership);

/// Whether the members with a log can elect a leader, whichever change etcd has made after
/// `membership`: a promotion, a removal or none.
bool has_certain_quorum(const proto::Membership& membership,
                        const std::vector<proto::SupervisorReport>& reports);

/// Decides for a stopped member while no leader exists. `reports` are those of the members that
/// answered, `own_report` among them. `is_grace_period_over` permits a start with absent members.
/// A new cluster is started by the first `bootstrap_starter_count` members.
StartDecision decide_start(const proto::SupervisorReport& own_report,
                           const std::vector<proto::SupervisorReport>& reports,
                           bool is_grace_period_over, size_t bootstrap_starter_count = 1);

/// Returns the supervisor of the running member that is to yield because a link between two running
/// members has failed, or "". It has the most failed links, and among those the shortest log.
std::string select_blocking_member(const std::vector<proto::SupervisorReport>& reports);

/// Whether the sender follows a leader, and its coordinator reaches the others.
bool can_vote(const proto::SupervisorReport& report);

/// Whether the sender of `own_report` follows a leader under which it finds no majority of voting
/// coordinators, and would find one as the leader. Raft keeps a leader for as long as any majority
/// of members follows it. `reports` are those of the reachable supervisors, with `own_report`.
bool is_better_leader(const proto::SupervisorReport& own_report,
                      const std::vector<proto::SupervisorReport>& reports);

/// The size of a complete SupervisorReport.fsync_seconds.
inline constexpr int kFsyncSampleCount = 3;

/// Whether each of the sender's latest samples is slow enough to limit the rate of commits.
bool has_slow_fsyncs(const proto::SupervisorReport& report);

/// Returns the longest fsync of each voter that would be a faster leader than the sender of
/// `leader`, by supervisor address. There is one only if the leader's fsyncs are slow, and those of
/// a majority of the voters are several times faster. `reports` are those of the healthy members.
std::map<std::string, float> list_faster_voters(
    const proto::SupervisorReport& leader, const std::vector<proto::SupervisorReport>& reports);

/// Whether `offered` replaces `current`.
bool is_newer_membership(const proto::Membership& offered, const proto::Membership& current);

/// Whether a log or process of `member_id` is that of `member`. A machine that is removed and added
/// again is another member.
bool is_same_member(const proto::EtcdMember& member, uint64_t member_id);

/// Whether the member may have a connection of a key that was revoked after its start, or has
/// outdated roots. etcd checks revocations only in a handshake.
bool needs_restart(const proto::SupervisorReport& report);

struct MemberHealth {
  proto::EtcdMember member;
  bool is_leader = false;
  /// It answers, and can_vote() holds.
  bool is_healthy = false;
  /// It is drained, or has been unhealthy for the replacement timeout.
  bool needs_replacement = false;
  bool is_revoked = false;
};

/// The members and standbys as one supervisor sees them.
struct VoterAssessment {
  proto::Membership membership;
  std::vector<MemberHealth> members;
  std::vector<proto::Candidate> standbys;
  /// Without `standbys`: the supervisors of the healthy voters that have a standby which this one
  /// does not hear.
  std::set<std::string> voters_with_standby;
  /// Since when the own member has had a leader.
  TimePoint start_time;
};

/// Whether a voter is missing, or is to be replaced.
bool needs_voter(const std::vector<MemberHealth>& members);

/// Whether there are `candidates`, and all of them have a spelling of one rack label.
bool is_one_rack(const std::vector<proto::Candidate>& candidates);

/// Counts the members in the rack of `candidate` that are not to be replaced; 0 without a label.
size_t count_rack_members(const std::vector<MemberHealth>& members,
                          const proto::Candidate& candidate);

/// Whether every member is healthy, and `standby` in place of one would spread them more evenly
/// over the racks.
bool improves_rack_spread(const std::vector<MemberHealth>& members,
                          const proto::Candidate& standby);

/// Returns the voters of a new etcd cluster: up to 7 of the senders of `reports`, spread over the
/// racks, and by preference members of `former`.
std::vector<proto::Candidate> select_voters(std::vector<proto::SupervisorReport> reports,
                                            const proto::Membership& former);

/// If those of `candidates` with `known_addresses` all have one rack label, returns the addresses
/// of up to 7 coordinators with other labels, spread over the racks.
std::vector<std::string> select_fallback_addresses(const std::vector<proto::Candidate>& candidates,
                                                   const std::set<std::string>& known_addresses);

struct MembershipChange {
  enum class Kind : uint8_t { kAddLearner, kPromoteLearner, kRemoveMember };
  Kind kind;
  proto::EtcdMember member;
};

/// Returns the leader's next step towards 7 healthy voters in different racks. Unless it is
/// revoked, a voter is removed only after its replacement votes. `standbys` are live, neither
/// drained nor revoked, and in order of preference. The leader's own removal needs a transfer
/// first.
std::optional<MembershipChange> plan_membership_change(
    const std::vector<MemberHealth>& members, const std::vector<proto::Candidate>& standbys);

/// Keeps the later cold start in `target`, or the union of the consistent members of the same one.
/// The sender of `source` counts as consistent while it follows a leader.
void merge_cold_start(const proto::SupervisorReport& source, proto::SupervisorReport& target);

const proto::EtcdMember* find_member(const proto::Membership& membership,
                                     const std::string& supervisor_address);

}  // namespace fidelis
