#include "maintenance/leader_election.h"

#include <algorithm>

#include "base/failpoint.h"
#include "base/log.h"
#include "base/random.h"
#include "reed_solomon/reed_solomon.h"

namespace fidelis {
namespace {

constexpr Duration kProbeInterval = 300ms;
constexpr Duration kProbeTimeout = 2s;
/// A successor has to connect to every node and assess every stripe, so replacing a leader that is
/// only slow adds to the overload.
constexpr Duration kMaxQuorumInactivity = 5s;
constexpr unsigned kMaxFailedProbeCount = 3;
constexpr Duration kIndirectProbeTimeout = 1s;
constexpr Duration kReachabilityInterval = 2s;
/// The leader's count may be 5 s old, and the nodes of a starting cluster appear one by one.
constexpr unsigned kMinBetterReachabilityCount = 5;
/// Exceeds the time until a failed transfer fails again, also under a new leader.
constexpr Duration kCooldownDuration = 5min;

}  // namespace

LeaderElection::LeaderElection(const CoordinatorContext& context, TermListener listener)
    : context_(context),
      listener_(std::move(listener)),
      incarnation_id_(generate_random_id()),
      reachability_task_(kReachabilityInterval, [this] { compare_reachability(); }),
      task_(kProbeInterval, [this] { run_election(); }) {}

bool LeaderElection::is_leader_healthy() const {
  return context_.catalog.get_load_id() &&
         clock_.get_time() < quorum_time_.load() + kMaxQuorumInactivity;
}

void LeaderElection::run_election() {
  const SnapshotPointer snapshot = context_.catalog.get_snapshot();
  auto leader = snapshot->parse_value<proto::MaintenanceLeader>(kMaintenanceLeaderKey);
  const int64_t leader_revision = snapshot->get_mod_revision(kMaintenanceLeaderKey);
  has_led_ |= term_revision_ != 0;
  // The cooldown lasts while transfers keep failing, so those failures elect each process only
  // once.
  if (const TimePoint now = clock_.get_time();
      term_revision_ != 0 ||
      (leader_excluded_machine_count_ != 0 && now < cooldown_end_time_.load())) {
    cooldown_end_time_ = now + kCooldownDuration;
  }
  set_term(leader.incarnation_id() == incarnation_id_ ? leader_revision : 0);
  if (term_revision_ != 0 && context_.catalog.synchronize_snapshot())
    quorum_time_ = clock_.get_time();
  if (term_revision_ != 0 || snapshot->get_revision() == 0) return;
  if (!context_.check_disk() || !has_leader_failed(leader, leader_revision)) return;

  leader.set_address(context_.config.advertise_address);
  leader.set_incarnation_id(incarnation_id_);
  const Result<int64_t> revision = context_.catalog.commit_transaction(
      Transaction()
          .require_revision(kMaintenanceLeaderKey, leader_revision)
          .put_value(kMaintenanceLeaderKey, leader.SerializeAsString()));
  if (!revision) return;
  hit_failpoint("maintenance_after_election");
  set_term(*revision);
}

bool LeaderElection::has_leader_failed(const proto::MaintenanceLeader& leader,
                                       int64_t leader_revision) {
  if (leader_revision == 0 || leader.address() == context_.config.advertise_address) return true;
  if (std::exchange(probed_revision_, leader_revision) != leader_revision) {
    failed_probe_count_ = 0;
    better_reachability_count_ = 0;
  }
  const auto reply = context_.session.get_rpc_client().call_method<proto::ProbeLeaderResponse>(
      leader.address(), proto::ProbeLeaderRequest(), {.timeout = kProbeTimeout});
  const proto::ProbeLeaderResponse response = reply ? *reply : proto::ProbeLeaderResponse();
  leader_unreachable_machines_ =
      UnreachableMachines{.count = static_cast<uint32_t>(response.unreachable_machine_count()),
                          .checksum = response.unreachable_machine_checksum()};
  leader_excluded_machine_count_ = response.excluded_machine_count();
  if (better_reachability_count_ >= kMinBetterReachabilityCount) return true;
  // While etcd has no quorum every probe fails, through no fault of the leader.
  const bool has_failed = !reply && context_.catalog.synchronize_snapshot();
  failed_probe_count_ = has_failed ? failed_probe_count_ + 1 : 0;
  failed_term_revision_ = has_failed ? leader_revision : 0;
  // Each process relies on its own probes only once. Coordinators that reach etcd but not each
  // other would otherwise replace each other endlessly.
  return failed_probe_count_ >= kMaxFailedProbeCount &&
         (!has_led_ || is_failure_confirmed(leader_revision));
}

bool LeaderElection::is_failure_confirmed(int64_t leader_revision) const {
  proto::ProbeLeaderRequest request;
  request.set_is_indirect(true);
  std::vector<std::future<Result<Reply<proto::ProbeLeaderResponse>>>> calls;
  for (const std::string& address : context_.session.get_coordinator_addresses()) {
    calls.push_back(context_.session.get_rpc_client().submit_call<proto::ProbeLeaderResponse>(
        address, request, {.timeout = kIndirectProbeTimeout}));
  }
  const size_t confirmation_count = std::ranges::count_if(calls, [&](auto& call) {
    const auto reply = call.get();
    return reply && reply->message.failed_term_revision() == leader_revision;
  });
  return confirmation_count > calls.size() / 2;
}

void LeaderElection::compare_reachability() {
  const auto count_own_unreachable_machines = [this] {
    return count_unreachable_machines(context_.registry, context_.session.get_rpc_client());
  };
  const bool is_leader = term_revision_ != 0;
  unreachable_machines_ = is_leader ? count_own_unreachable_machines() : UnreachableMachines();
  const size_t tolerated_count = count_tolerated_unreachable_machines(
      context_.registry, parse_maintenance_settings(*context_.catalog.get_snapshot()));
  const UnreachableMachines leader_machines = leader_unreachable_machines_;
  const size_t leader_count = leader_machines.count;
  const size_t excluded_count = leader_excluded_machine_count_;
  const bool considers_exclusions = leader_count != 0 && excluded_count != 0 &&
                                    leader_count + excluded_count > tolerated_count &&
                                    clock_.get_time() >= cooldown_end_time_.load();
  // Machines that are really down are unreachable for a successor too.
  const auto is_better = [&](size_t count) {
    if (leader_count > tolerated_count && count <= tolerated_count) return true;
    return leader_count > kParitySlotCount &&
           (count <= kParitySlotCount || count + kParitySlotCount < leader_count);
  };
  const auto is_preferable = [&] {
    const size_t min_count = count_machines_without_heartbeat(context_.registry);
    if (!is_better(min_count) && !(considers_exclusions && min_count <= leader_count)) return false;
    const UnreachableMachines own_machines = count_own_unreachable_machines();
    // Another set that is no larger omits a machine, which may be the missing source or target.
    return is_better(own_machines.count) ||
           (considers_exclusions && own_machines.count <= leader_count &&
            own_machines.checksum != leader_machines.checksum);
  };
  if (!is_leader && is_preferable()) {
    ++better_reachability_count_;
  } else {
    better_reachability_count_ = 0;
  }
}

void LeaderElection::set_term(int64_t revision) {
  const int64_t previous_revision = term_revision_.exchange(revision);
  if (previous_revision == revision) return;
  quorum_time_ = revision != 0 ? clock_.get_time() : TimePoint::min();
  if (previous_revision != 0) {
    log_info("no longer the maintenance leader: term_revision={}", previous_revision);
    listener_(std::nullopt);
  }
  if (revision != 0) {
    log_info("elected maintenance leader: term_revision={}", revision);
    listener_(LeaderTerm{revision});
  }
}

}  // namespace fidelis
