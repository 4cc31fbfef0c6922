#include "coordinator/operations/operations_service.h"

#include "base/periodic_task.h"
#include "proto/membership.pb.h"
#include "rpc/metrics_endpoint.h"
#include "rpc/revocation_list.h"

namespace fidelis {

struct OperationsService::State {
  explicit State(const CoordinatorContext& coordinator_context) : context(coordinator_context) {}

  proto::GetMembershipResponse describe_membership() const {
    proto::GetMembershipResponse response;
    for (const std::string& machine : supervisor->get_voter_machines()) {
      response.add_voter_machines(machine);
    }
    response.set_needs_reset(supervisor->needs_reset());
    return response;
  }

  void apply_catalog() const {
    context.session.set_coordinator_addresses(supervisor->get_coordinator_addresses());
  }

  const CoordinatorContext& context;
  std::unique_ptr<RevocationList> revocations;
  std::unique_ptr<EtcdSupervisor> supervisor;
  std::unique_ptr<HttpServer> http_server;
  std::unique_ptr<PeriodicTask> task;
};

Result<OperationsConfig> OperationsConfig::parse_config(const ConfigFile& file) {
  return OperationsConfig{FIDELIS_TRY(EtcdConfig::parse_config(file)),
                          FIDELIS_TRY(file.get_path("tls.ca_key_file"))};
}

Result<std::unique_ptr<OperationsService>> OperationsService::start_service(
    const CoordinatorContext& context, const OperationsConfig& config) {
  auto state = std::make_unique<State>(context);
  state->revocations = FIDELIS_TRY(RevocationList::attach_to_server(
      context.server, context.config.data_directory / "revoked_serial_numbers"));
  state->supervisor = FIDELIS_TRY(EtcdSupervisor::start_supervisor(
      config.etcd,
      [&catalog = context.catalog](bool is_running) { catalog.set_active(is_running); }));
  state->http_server = FIDELIS_TRY(
      start_metrics_endpoint(context.config.metrics_address, context.config.session.tls));
  context.server.add_async_method<proto::GetMembershipRequest>(
      Access::kAnyRole, [self = state.get()](const auto&, const auto& call) {
        call->send_response(self->describe_membership());
      });
  state->task = std::make_unique<PeriodicTask>(1s, [self = state.get()] { self->apply_catalog(); });
  return std::unique_ptr<OperationsService>(new OperationsService(std::move(state)));
}

OperationsService::OperationsService(std::unique_ptr<State> state) : state_(std::move(state)) {}

OperationsService::~OperationsService() = default;

EtcdSupervisor& OperationsService::get_supervisor() { return *state_->supervisor; }

std::vector<std::string> OperationsService::list_revoked_serial_numbers() const {
  return state_->revocations->list_serial_numbers();
}

}  // namespace fidelis
