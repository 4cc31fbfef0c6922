#include "coordinator/coordinator.h"

#include "base/log.h"
#include "coordinator/data_management_service.h"
#include "coordinator/gene_service.h"
#include "coordinator/ingest/ingest_service.h"
#include "coordinator/maintenance/maintenance_service.h"
#include "coordinator/operations/audit_log.h"
#include "coordinator/operations/operations_service.h"
#include "coordinator/planning/query_service.h"
#include "coordinator/records/catalog_guard.h"
#include "coordinator/records/catalog_recovery.h"

namespace fidelis {
namespace {

constexpr unsigned kIoThreadCount = 4;
/// Handlers mostly wait for etcd or for nodes. Threads start on demand.
constexpr unsigned kHandlerThreadCount = 256;

using Configs = std::tuple<CoordinatorConfig, OperationsConfig, MaintenanceConfig>;

Result<Configs> load_configs(const std::filesystem::path& path) {
  if (path.empty()) return make_error(ErrorCode::kInvalidArgument, "--config is required");
  const ConfigFile file = FIDELIS_TRY(ConfigFile::load_file(path));
  auto config = FIDELIS_TRY(CoordinatorConfig::parse_config(file));
  auto operations_config = FIDELIS_TRY(OperationsConfig::parse_config(file));
  const auto maintenance_config = FIDELIS_TRY(MaintenanceConfig::parse_config(file));
  FIDELIS_TRY(file.check_unknown_keys());
  return Configs{std::move(config), std::move(operations_config), maintenance_config};
}

void add_heartbeat_method(const CoordinatorContext& context, OperationsService& operations) {
  context.server.add_async_method<proto::HeartbeatRequest>(
      Access::kServerOnly, [&](const proto::HeartbeatRequest& request, const auto& call) {
        if (const Status status = context.registry.record_heartbeat(request); !status) {
          return call->send_error(status.get_error());
        }
        proto::HeartbeatResponse response;
        response.set_revision(context.catalog.get_snapshot()->get_revision());
        for (std::string& address : operations.get_supervisor().get_coordinator_addresses()) {
          response.add_coordinator_addresses(std::move(address));
        }
        for (std::string& serial_number : operations.list_revoked_serial_numbers()) {
          response.add_revoked_serial_numbers(std::move(serial_number));
        }
        call->send_response(response);
      });
}

void add_recovery_method(const CoordinatorContext& context, EtcdClient& etcd,
                         EtcdSupervisor& supervisor) {
  context.server.add_method<proto::RecoverCatalogRequest>(
      Access::kAdminOrServer, context.pool,
      [&](const auto& request, ServerCall& call) -> Result<proto::RecoverCatalogResponse> {
        context.audit_request(call.get_peer(), request);
        if (!supervisor.needs_reset()) return recover_catalog(context, etcd, request);
        FIDELIS_TRY(supervisor.reset_etcd_cluster());
        return make_error(ErrorCode::kUnavailable, "an empty etcd cluster is starting");
      });
}

}  // namespace

Status check_coordinator_config(const std::filesystem::path& config_path) {
  FIDELIS_TRY(load_configs(config_path));
  return {};
}

Status run_coordinator(const std::filesystem::path& config_path,
                       const std::function<void()>& wait_for_stop) {
  const Configs configs = FIDELIS_TRY(load_configs(config_path));
  const auto& [config, operations_config, maintenance_config] = configs;
  const auto session = FIDELIS_TRY(Session::create_session(config.session));
  const auto server = FIDELIS_TRY(
      RpcServer::create_server({config.listen_address, config.session.tls, kIoThreadCount}));
  auto pool = std::make_unique<ThreadPool>(kHandlerThreadCount);
  EtcdClient etcd(operations_config.etcd.client_address, operations_config.etcd.tls);
  Catalog catalog(etcd);
  NodeRegistry registry(catalog, config.cluster_id, config.node_timeout);
  EventLog event_log(catalog, registry, session->get_rpc_client());
  AuditLog audit_log(config.data_directory / "audit");
  const CoordinatorContext context{
      config,  *session, *server,   *pool,
      catalog, registry, event_log, std::bind_front(&AuditLog::record_request, &audit_log)};

  const auto operations = FIDELIS_TRY(OperationsService::start_service(context, operations_config));
  MatrixIndexCache indexes;
  ClusterPlacer placer(catalog, registry);
  MaintenanceService maintenance(context, operations->get_supervisor(), maintenance_config);
  CatalogGuard guard(context, etcd, operations->get_supervisor(),
                     [&] { return maintenance.is_leader(); });
  QueryService queries(context, indexes);
  IngestService ingests(context, indexes, placer);
  DataManagementService data_management(context, indexes);
  GeneService genes(context, indexes);
  add_heartbeat_method(context, *operations);
  add_recovery_method(context, etcd, operations->get_supervisor());

  server->start_serving();
  log_info("coordinator is serving: machine={} address={}", config.machine, config.listen_address);
  wait_for_stop();
  server->stop_serving();
  pool.reset();
  return {};
}

}  // namespace fidelis
