#include "maintenance/leader_election.h"

#include <algorithm>

#include "base/failpoint.h"
#include "base/log.h"
#include "base/random.h"
#include "cluster/failover_mode.h"
#include "cluster/timeouts.h"

namespace fidelis {
namespace {

constexpr Duration kProbeInterval = 300ms;
constexpr Duration kIndirectProbeTimeout = 1s;
constexpr Duration kReachabilityInterval = 2s;

}  // namespace

LeaderElection::LeaderElection(const CoordinatorContext& context, TermListener listener)
    : context_(context),
      listener_(std::move(listener)),
      incarnation_id_(generate_random_id()),
      quorum_monitor_(clock_, kQuorumThresholds),
      reachability_task_(kReachabilityInterval, [this] { compare_reachability(); }),
      task_(kProbeInterval, [this] { run_election(); }) {}

bool LeaderElection::is_leader_healthy() const {
  return context_.catalog.get_load_id() && !quorum_monitor_.is_down(term_revision_);
}

void LeaderElection::run_election() {
  const SnapshotPointer snapshot = context_.catalog.get_snapshot();
  auto leader = snapshot->parse_value<proto::MaintenanceLeader>(kMaintenanceLeaderKey);
  const int64_t leader_revision = snapshot->get_mod_revision(kMaintenanceLeaderKey);
  const bool is_own_term = leader.incarnation_id() == incarnation_id_;
  leader_monitor_.set_term(leader_revision, is_own_term);
  set_term(is_own_term ? leader_revision : 0);
  if (term_revision_ != 0 && context_.catalog.synchronize_snapshot())
    quorum_monitor_.record_response(term_revision_);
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
  leader_monitor_.set_term(*revision, /*is_own=*/true);
  set_term(*revision);
}

bool LeaderElection::has_leader_failed(const proto::MaintenanceLeader& leader,
                                       int64_t leader_revision) {
  if (leader_revision == 0 || leader.address() == context_.config.advertise_address) return true;
  if (is_failover_disabled()) return false;
  const auto reply = context_.session.get_rpc_client().call_method<proto::ProbeLeaderResponse>(
      leader.address(), proto::ProbeLeaderRequest(), {.timeout = kLeaderProbeTimeout});
  if (reply) {
    leader_monitor_.record_probe(
        {.unreachable_machines = {static_cast<uint32_t>(reply->unreachable_machine_count()),
                                  reply->unreachable_machine_checksum()},
         .excluded_machine_count = reply->excluded_machine_count()});
  } else if (context_.catalog.synchronize_snapshot()) {
    leader_monitor_.record_failed_probe();
  } else {
    leader_monitor_.record_probe({});
  }
  return leader_monitor_.is_replacement_due([&] { return is_failure_confirmed(leader_revision); });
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
  leader_monitor_.compare_reachability(tolerated_count,
                                       count_machines_without_heartbeat(context_.registry),
                                       count_own_unreachable_machines);
}

void LeaderElection::set_term(int64_t revision) {
  const int64_t previous_revision = term_revision_.exchange(revision);
  if (previous_revision == revision) return;
  quorum_monitor_.remove_peer(previous_revision);
  if (revision != 0) quorum_monitor_.record_response(revision);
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
