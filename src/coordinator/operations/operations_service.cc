#include "coordinator/operations/operations_service.h"

#include "base/log.h"
#include "base/metrics.h"
#include "base/periodic_task.h"
#include "catalog/catalog_guard.h"
#include "coordinator/operations/cluster_metrics.h"
#include "coordinator/operations/status_page.h"
#include "coordinator/operations/user_service.h"
#include "etcd/first_start_token.h"
#include "maintenance/maintenance_keys.h"
#include "proto/membership.pb.h"
#include "rpc/metrics_endpoint.h"

namespace fidelis {
namespace {

constexpr Duration kStatusTimeout = 2s;

}  // namespace

struct OperationsService::State {
  State(const CoordinatorContext& coordinator_context, EtcdSupervisor& etcd_supervisor)
      : context(coordinator_context), supervisor(etcd_supervisor) {}

  proto::GetMembershipResponse describe_membership(
      const proto::GetMembershipRequest& request) const {
    proto::GetMembershipResponse response;
    for (const std::string& machine : supervisor.get_voter_machines()) {
      response.add_voter_machines(machine);
    }
    const auto& known_addresses = request.known_addresses();
    for (std::string& address :
         supervisor.list_fallback_addresses({known_addresses.begin(), known_addresses.end()})) {
      response.add_fallback_addresses(std::move(address));
    }
    response.set_needs_reset(supervisor.needs_reset());
    return response;
  }

  void apply_catalog() const {
    const std::vector<std::string> voters = supervisor.get_coordinator_addresses();
    context.session.set_coordinator_addresses(voters);
    const bool is_standby =
        !voters.empty() && std::ranges::count(voters, context.config.advertise_address) == 0;
    context.catalog.set_redirect(is_standby ? format_voter_redirect(voters) : "");
    const SnapshotPointer snapshot = context.catalog.get_snapshot();
    const proto::MaintenanceSettings settings = parse_maintenance_settings(*snapshot);
    supervisor.set_drained_machines(
        {settings.drained_machines().begin(), settings.drained_machines().end()});
    // An installation of set-up's files may have returned the token.
    if (!check_first_start_token(etcd)) return;
    // A standby has no catalog. Before the first start it keeps the token, since it may vote again.
    if (is_standby ? !fetch_status() : !has_served(*snapshot)) return;
    if (const Status status = consume_first_start_token(etcd); !status) {
      log_warning("cannot consume the first-start token: {}", status.get_error().message);
    }
  }

  /// A standby or a coordinator without a quorum still serves the metrics of its process.
  void update_metrics() const {
    get_gauge("fidelis_etcd_healthy_voters", "The etcd voters that follow a leader.")
        .set_value(supervisor.count_healthy_voters());
    get_gauge("fidelis_root_key_present", "Whether this host still has a root's key.")
        .set_value(issuer.has_root_key() ? 1 : 0);
    const auto status = is_voter() ? fetch_status() : Error{ErrorCode::kUnavailable};
    export_cluster_metrics(status ? &*status : nullptr);
  }

  bool is_voter() const {
    return std::ranges::count(supervisor.get_voter_machines(), context.config.machine) != 0;
  }

  Result<proto::ClusterStatus> fetch_status() const {
    // A maintenance leader that has lost its quorum still answers a request without is_fresh.
    if (is_voter()) FIDELIS_TRY(context.quorum.read_snapshot());
    return context.session.call_coordinator<proto::ClusterStatus>(proto::GetStatusRequest(),
                                                                  kStatusTimeout);
  }

  std::string render_page() {
    return status_page.render_page(fetch_status(), supervisor.get_voter_machines());
  }

  const CoordinatorContext& context;
  EtcdSupervisor& supervisor;
  IssuerConfig issuer;
  EtcdConfig etcd;
  std::unique_ptr<UserService> users;
  StatusPage status_page;
  std::unique_ptr<HttpServer> http_server;
  std::unique_ptr<PeriodicTask> task;
  std::shared_ptr<void> catalog_subscription;
};

Result<OperationsConfig> OperationsConfig::parse_config(const ConfigFile& file) {
  return OperationsConfig{FIDELIS_TRY(EtcdConfig::parse_config(file)),
                          FIDELIS_TRY(IssuerConfig::parse_config(file)),
                          FIDELIS_TRY(AuditConfig::parse_config(file))};
}

Result<std::unique_ptr<OperationsService>> OperationsService::start_service(
    const CoordinatorContext& context, const OperationsConfig& config, EtcdSupervisor& supervisor,
    AccessService& access) {
  auto state = std::make_unique<State>(context, supervisor);
  state->issuer = config.issuer;
  state->etcd = config.etcd;
  state->users =
      std::make_unique<UserService>(context, access, config.issuer, config.etcd.tls.ca_file);
  state->http_server = FIDELIS_TRY(start_metrics_endpoint(
      context.config.metrics_address,
      {context.config.session.tls.certificate_file, config.etcd.tls.certificate_file},
      [self = state.get()] { self->update_metrics(); },
      {{"/", {"text/html; charset=utf-8", [self = state.get()] { return self->render_page(); }}}}));
  context.server.add_async_method<proto::GetMembershipRequest>(
      Access::kAnyRole, [self = state.get()](const auto& request, const auto& call) {
        call->send_response(self->describe_membership(request));
      });
  state->task = std::make_unique<PeriodicTask>(1s, [self = state.get()] { self->apply_catalog(); });
  // A drain is an event, and must not wait for the interval.
  state->catalog_subscription = context.catalog.add_listener(
      [task = state->task.get(), sequence = uint64_t{0}](const SnapshotPointer& snapshot) mutable {
        const uint64_t former_sequence = std::exchange(sequence, snapshot->get_last_sequence());
        if (sequence != former_sequence) task->trigger_run();
      });
  return std::unique_ptr<OperationsService>(new OperationsService(std::move(state)));
}

OperationsService::OperationsService(std::unique_ptr<State> state) : state_(std::move(state)) {}

OperationsService::~OperationsService() = default;

}  // namespace fidelis
