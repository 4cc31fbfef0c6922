#include "maintenance/maintenance_service.h"

#include <fmt/format.h>

#include <algorithm>

#include "maintenance/maintenance_settings.h"
#include "maintenance/rack_status.h"
#include "maintenance/record_set_status.h"
#include "maintenance/scrubber.h"
#include "maintenance/stop_check.h"

namespace fidelis {
namespace {

constexpr unsigned kHandlerThreadCount = 32;
constexpr Duration kIdleTimeout = 3s;
constexpr Duration kVoterPollInterval = 200ms;
constexpr Duration kForwardTimeout = 20s;

Error make_no_leader_error() {
  return make_error(ErrorCode::kUnavailable, "a maintenance leader is being elected");
}

/// An election is a write, which is refused before the catalog's admission, while it needs a
/// recovery, and under an alarm. The error stays retryable, because a recovery may be running.
Error explain_leader_error(const Error& error, Catalog& catalog, const proto::CatalogSpace& space) {
  if (!error.is_retryable()) return error;
  if (space.alarms().empty()) {
    const Result<SnapshotPointer> snapshot = catalog.wait_for_revision(0, Duration::zero());
    if (snapshot) return error;
    // A standby's error names the voters.
    if (!catalog.get_load_id()) return snapshot.get_error().add_context(error.message);
    return make_error(ErrorCode::kUnavailable, "{}", snapshot.get_error().message);
  }
  return error.add_context(
      fmt::format("etcd refuses writes under alarm {}: database_bytes={} quota_bytes={}",
                  space.alarms(0), space.database_bytes(), space.quota_bytes()));
}

/// A server forwards the value that it has derived from its own caller's `role`.
void authorize_delay_shortening(Role role, proto::GetStatusRequest& request) {
  if (role == Role::kServer) return;
  request.set_shortens_delays(role == Role::kAdmin && request.waits_until_settled());
}

template <typename Request, typename Response>
Result<Response> confirm_response(const CoordinatorContext& context, const Request&,
                                  Result<Response> response) {
  return context.confirm_outcome(std::move(response));
}

/// Without a lease, the status still tells the operator which members of the record set are down.
Result<proto::ClusterStatus> confirm_response(const CoordinatorContext& context,
                                              const proto::GetStatusRequest& request,
                                              Result<proto::ClusterStatus> status) {
  if (!status || request.requires_confirmation()) return context.confirm_outcome(std::move(status));
  if (const Status lease = context.check_epoch(); !lease) {
    status->set_is_unconfirmed(true);
    status->set_is_settled(false);
    status->mutable_erasure()->set_has_erased_cells(false);
    status->mutable_erasure()->set_is_complete(false);
    if (status->pending_catalog_work().empty()) {
      status->set_pending_catalog_work(lease.get_error().message);
    }
  }
  return status;
}

}  // namespace

struct MaintenanceService::Leader {
  Leader(const CoordinatorContext& coordinator_context, EtcdSupervisor& etcd_supervisor,
         CatalogGuard& catalog_guard, const CatalogSpaceMonitor& monitor, LeaderTerm leader_term,
         const MaintenanceConfig& config)
      : context(coordinator_context),
        supervisor(etcd_supervisor),
        guard(catalog_guard),
        space_monitor(monitor),
        term(leader_term),
        reconciler(context, term, config),
        scrubber(context, term, reconciler, config.scrub_interval) {}

  Result<proto::ClusterStatus> get_status(const proto::GetStatusRequest& request) {
    proto::ClusterStatus status = FIDELIS_TRY(reconciler.get_status(request));
    *status.mutable_scrub() = scrubber.get_status();
    for (std::string& machine : supervisor.get_voter_machines())
      status.add_voter_machines(std::move(machine));
    status.set_healthy_voter_count(supervisor.count_healthy_voters());
    for (proto::CatalogSpace& space : space_monitor.list_voter_spaces()) {
      *status.add_catalog_spaces() = std::move(space);
    }
    Status catalog_status = request.waits_until_settled()
                                ? settle_catalog(request.shortens_delays(), status)
                                : Status();
    const std::shared_ptr<const RecordSet> set = guard.get_record_set();
    for (const auto& [machine, node_ids] : set->members) status.add_record_machines(machine);
    for (const auto& [machine, node_ids] : set->successor) status.add_next_record_machines(machine);
    status.set_record_margin(compute_record_margin(status));
    status.set_rack_margin(compute_rack_margin(status, supervisor.list_unhealthy_voters()));
    if (catalog_status && request.waits_until_settled()) catalog_status = check_recoveries(status);
    if (catalog_status) return status;
    status.set_pending_catalog_work(catalog_status.get_error().message);
    // The client repeats its request at once.
    if (status.is_settled()) std::this_thread::sleep_for(kVoterPollInterval);
    status.set_is_settled(false);
    return status;
  }

  /// Fails while the record set lacks a write quorum, and a disk has yet to count as writable
  /// again. Waiting is in vain for disks that stay full.
  Status check_recoveries(const proto::ClusterStatus& status) {
    if (status.record_margin() >= 0) return {};
    const MachineSet machines = reconciler.list_recovering_machines(status);
    if (machines.empty()) return {};
    return make_error(ErrorCode::kUnavailable,
                      "machines=[{}] count as unwritable after a recent failed write",
                      fmt::join(machines, ", "));
  }

  /// Succeeds once the catalog depends on no machine that is down or drained.
  Status settle_catalog(bool shortens_delays, proto::ClusterStatus& status) {
    Status voter_status = supervisor.check_voters(shortens_delays);
    // The supervisor may not have learned of the latest labels.
    if (voter_status) voter_status = check_voter_racks(status);
    status.set_lacks_standby(voter_status.has_code(ErrorCode::kFailedPrecondition));
    FIDELIS_TRY(voter_status);
    std::set<uint32_t> down_node_ids;
    for (const proto::MachineStatus& machine : status.machines()) {
      for (const proto::NodeStatus& node : machine.nodes()) {
        if (!node.is_live()) down_node_ids.insert(node.node_id());
      }
      // The supervisor may not have learned of the latest drain.
      if (machine.is_drained() &&
          std::ranges::count(supervisor.get_voter_machines(), machine.name()) != 0) {
        return make_error(ErrorCode::kUnavailable, "the drained machine={} is a voter",
                          machine.name());
      }
    }
    return status.is_settled() ? guard.settle_records(down_node_ids) : Status();
  }

  Result<proto::CheckStopResponse> check_stop(const proto::CheckStopRequest& request) {
    FIDELIS_TRY(reconciler.refresh_inventories());
    proto::GetStatusRequest status_request;
    status_request.set_is_fresh(true);
    const proto::ClusterStatus status = FIDELIS_TRY(get_status(status_request));
    MachineSet machines = FIDELIS_TRY(resolve_stopped_machines(request, status));
    proto::CheckStopResponse response;
    response.mutable_machines()->Assign(machines.begin(), machines.end());
    for (std::string& obstacle : reconciler.list_stop_obstacles(machines)) {
      response.add_obstacles(std::move(obstacle));
    }
    for (const Status& quorum :
         {check_remaining_voters(machines, status), check_remaining_members(machines, status)}) {
      if (!quorum) response.add_obstacles(quorum.get_error().message);
    }
    return response;
  }

  Result<proto::ListDamageResponse> list_damage(const proto::ListDamageRequest& request) {
    proto::GetStatusRequest status_request;
    status_request.set_is_fresh(request.first_attempt_id() == 0);
    // It fails until the table has the inventories and the catalog's changes.
    FIDELIS_TRY(reconciler.get_status(status_request));
    return reconciler.list_damage(request);
  }

  Result<proto::Empty> set_paused(const proto::SetMaintenancePausedRequest& request) {
    FIDELIS_TRY(set_maintenance_paused(context.catalog, term, request));
    return proto::Empty();
  }

  Result<proto::Empty> record_pause(const proto::RecordPauseRequest&) {
    FIDELIS_TRY(context.event_log.record_pause());
    return proto::Empty();
  }

  Result<proto::Empty> wait_until_idle(const proto::WaitForIdleMaintenanceRequest&) {
    const SnapshotPointer snapshot = FIDELIS_TRY(context.catalog.synchronize_snapshot());
    FIDELIS_TRY(reconciler.wait_until_idle(snapshot->get_revision(), kIdleTimeout));
    return proto::Empty();
  }

  Result<proto::Empty> set_drained(const proto::SetMachineDrainedRequest& request) {
    FIDELIS_TRY(set_machine_drained(context, request));
    return proto::Empty();
  }

  Result<proto::Empty> expedite_repair(const proto::ExpediteRepairRequest& request) {
    reconciler.expedite_repair(request.attempt_id());
    return proto::Empty();
  }

  Result<proto::Empty> extend_erasure_interval(const proto::ExtendErasureIntervalRequest& request) {
    reconciler.extend_erasure_interval(request);
    return proto::Empty();
  }

  Result<proto::ScrubClusterResponse> scrub_cluster(const proto::ScrubClusterRequest& request) {
    proto::ScrubClusterResponse response = scrubber.scrub_cluster(request.request_id());
    if (response.is_complete() && response.status().corrupt_chunk_count() != 0) {
      // This stores the findings that a disk has refused to record.
      proto::GetStatusRequest status_request;
      status_request.set_is_fresh(true);
      std::ignore = reconciler.get_status(status_request);
    }
    return response;
  }

  const CoordinatorContext& context;
  EtcdSupervisor& supervisor;
  CatalogGuard& guard;
  const CatalogSpaceMonitor& space_monitor;
  const LeaderTerm term;
  Reconciler reconciler;
  Scrubber scrubber;
};

MaintenanceService::MaintenanceService(const CoordinatorContext& context,
                                       EtcdSupervisor& supervisor, CatalogGuard& guard,
                                       MaintenanceConfig config, std::atomic<bool>& is_leader)
    : context_(context),
      supervisor_(supervisor),
      guard_(guard),
      is_leader_(is_leader),
      space_monitor_(context, config.etcd, supervisor),
      config_(std::move(config)),
      pool_(kHandlerThreadCount),
      election_(context, [this](std::optional<LeaderTerm> term) { set_term(term); }) {
  context.server.add_async_method<proto::ProbeLeaderRequest>(
      Access::kServerOnly, [this](const auto& request, const auto& call) {
        if (!request.is_indirect() && !election_.is_leader_healthy()) {
          return call->send_error(make_no_leader_error());
        }
        proto::ProbeLeaderResponse response;
        response.set_failed_term_revision(election_.get_failed_term_revision());
        const UnreachableMachines unreachable_machines = election_.get_unreachable_machines();
        response.set_unreachable_machine_count(unreachable_machines.count);
        response.set_unreachable_machine_checksum(unreachable_machines.checksum);
        response.set_excluded_machine_count(get_excluded_machine_count());
        call->send_response(response);
      });
  add_leader_method(Access::kAnyRole, &Leader::get_status);
  add_leader_method(Access::kAdminOrServer, &Leader::check_stop);
  add_leader_method(Access::kIngesterOrAbove, &Leader::list_damage);
  add_leader_method(Access::kAdminOrServer, &Leader::set_paused);
  add_leader_method(Access::kAdminOrServer, &Leader::record_pause);
  add_leader_method(Access::kAdminOrServer, &Leader::wait_until_idle);
  add_leader_method(Access::kAdminOrServer, &Leader::set_drained);
  add_leader_method(Access::kAdminOrServer, &Leader::scrub_cluster);
  add_leader_method(Access::kServerOnly, &Leader::expedite_repair);
  add_leader_method(Access::kServerOnly, &Leader::extend_erasure_interval);
}

MaintenanceService::~MaintenanceService() = default;

template <typename Request, typename Response>
void MaintenanceService::add_leader_method(Access access,
                                           Result<Response> (Leader::*method)(const Request&)) {
  context_.server.add_method<Request>(
      access, pool_, [this, access, method](Request request, ServerCall& call) -> Result<Response> {
        if (access != Access::kAnyRole && call.get_peer().role != Role::kServer) {
          FIDELIS_TRY(context_.audit_request(call.get_peer(), request));
        }
        if constexpr (std::is_same_v<Request, proto::GetStatusRequest>) {
          authorize_delay_shortening(call.get_peer().role, request);
        }
        if (const std::shared_ptr<Leader> leader = get_leader()) {
          return confirm_response(context_, request, (*leader.*method)(request));
        }
        const std::string address =
            context_.catalog.get_snapshot()
                ->parse_value<proto::MaintenanceLeader>(kMaintenanceLeaderKey)
                .address();
        if (request.is_forwarded() || address.empty()) {
          return explain_leader_error(make_no_leader_error(), context_.catalog,
                                      space_monitor_.get_own_space());
        }
        request.set_is_forwarded(true);
        auto response = context_.session.get_rpc_client().call_method<Response>(
            address, request,
            {.timeout = std::min(kForwardTimeout, call.get_deadline() - Clock::now()),
             .request_id = call.get_request_id()});
        if (response) return response;
        Error error = response.get_error();
        // As for a leader whose certificate has expired. Every coordinator would repeat this
        // refusal, so the client would take it for final.
        if (error.code == ErrorCode::kPermissionDenied) error.code = ErrorCode::kUnavailable;
        return explain_leader_error(error, context_.catalog, space_monitor_.get_own_space());
      });
}

void MaintenanceService::set_term(std::optional<LeaderTerm> term) {
  std::shared_ptr<Leader> leader =
      term ? std::make_shared<Leader>(context_, supervisor_, guard_, space_monitor_, *term, config_)
           : nullptr;
  const MutexLock lock(mutex_);
  // The former leader's threads are joined after the unlock.
  std::swap(leader_, leader);
  is_leader_ = term.has_value();
}

std::shared_ptr<MaintenanceService::Leader> MaintenanceService::get_leader() const {
  const MutexLock lock(mutex_);
  return leader_;
}

size_t MaintenanceService::get_excluded_machine_count() const {
  // A copy of `leader_` could make the network thread join a former leader's threads.
  const MutexLock lock(mutex_);
  return leader_ ? leader_->reconciler.get_excluded_machine_count() : 0;
}

}  // namespace fidelis
