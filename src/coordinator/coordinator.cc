#include "coordinator/coordinator.h"

#include "base/log.h"
#include "base/running_clock.h"
#include "catalog/catalog_guard.h"
#include "catalog/catalog_keys.h"
#include "catalog/catalog_recovery.h"
#include "catalog/request_log.h"
#include "coordinator/backup/damage_service.h"
#include "coordinator/backup/export_service.h"
#include "coordinator/backup/import_service.h"
#include "coordinator/backup/restripe_service.h"
#include "coordinator/data_management_service.h"
#include "coordinator/gene_service.h"
#include "coordinator/heartbeat_service.h"
#include "coordinator/ingest/ingest_service.h"
#include "coordinator/operations/audit_log.h"
#include "coordinator/operations/operations_service.h"
#include "coordinator/operations/revocation_service.h"
#include "coordinator/planning/query_service.h"
#include "maintenance/maintenance_service.h"
#include "proto/membership.pb.h"
#include "proto/quorum.pb.h"
#include "rpc/disk_watchdog.h"
#include "rpc/validated_tls_files.h"

namespace fidelis {
namespace {

constexpr unsigned kIoThreadCount = 4;
/// Handlers mostly wait for etcd or for nodes. Threads start on demand.
constexpr unsigned kHandlerThreadCount = 256;
/// A request may meet 3 hung disks in turn within its 30 s.
constexpr Duration kDiskTimeout = 5s;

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

void add_recovery_method(const CoordinatorContext& context, EtcdClient& etcd,
                         EtcdSupervisor& supervisor, VoterCheck& voter_check) {
  context.server.add_method<proto::RecoverCatalogRequest>(
      Access::kAdminOrServer, context.pool,
      [&](const auto& request, ServerCall& call) -> Result<proto::RecoverCatalogResponse> {
        FIDELIS_TRY(context.audit_request(call.get_peer(), request));
        return recover_catalog(context, etcd, supervisor, voter_check, request);
      });
  context.server.add_method<proto::CountReachableNodesRequest>(
      Access::kServerOnly, context.pool,
      [&](const auto& request, ServerCall&) -> Result<proto::CountReachableNodesResponse> {
        return count_reachable_nodes(context, request);
      });
}

}  // namespace

Status check_coordinator_config(const std::filesystem::path& config_path) {
  FIDELIS_TRY(load_configs(config_path));
  return {};
}

Status run_coordinator(const std::filesystem::path& config_path,
                       const std::function<void()>& wait_for_stop) {
  Configs configs = FIDELIS_TRY(load_configs(config_path));
  TlsFiles& etcd_tls = std::get<OperationsConfig>(configs).etcd.tls;
  const auto etcd_credentials = FIDELIS_TRY(ValidatedTlsFiles::watch_files(etcd_tls));
  etcd_tls = etcd_credentials->get_files();
  const auto& [config, operations_config, maintenance_config] = configs;
  const auto session = FIDELIS_TRY(Session::create_session(config.session));
  const auto server = FIDELIS_TRY(
      RpcServer::create_server({config.listen_address, config.session.tls, kIoThreadCount}));
  DiskWatchdog disk_watchdog(*server, kDiskTimeout,
                             {&get_method_info<proto::HeartbeatRequest>(),
                              &get_method_info<proto::RelayHeartbeatsRequest>(),
                              &get_method_info<proto::ReadVersionRequest>(),
                              &get_method_info<proto::RequireVersionRequest>()},
                             &RpcServer::report_inadmissible_calls);
  auto pool = std::make_unique<ThreadPool>(kHandlerThreadCount);
  EtcdClient etcd(operations_config.etcd.client_address, operations_config.etcd.tls);
  Catalog catalog(etcd);
  const RunningClock clock;
  NodeRegistry registry(catalog, config.cluster_id, config.node_timeout, clock);
  const auto supervisor = FIDELIS_TRY(EtcdSupervisor::start_supervisor(
      operations_config.etcd, *server, config.session.tls,
      std::bind_front(&Catalog::set_active, &catalog),
      [&catalog] { return static_cast<bool>(catalog.get_admitted_load_id()); }));
  // With a client of its own, votes do not queue behind the replies of a thousand nodes.
  const auto vote_client = FIDELIS_TRY(RpcClient::create_client({.tls = config.session.tls}));
  VoterCheck voter_check(
      catalog, *server, *vote_client, [&] { return supervisor->get_voter_set(); },
      [&](MemberFault fault) { supervisor->report_member_fault(fault); });
  EpochLease lease(registry, *vote_client, [&] { return supervisor->probe_epoch_number(); });
  RevisionQuorum quorum(catalog, voter_check, *server, *vote_client,
                        std::bind_front(&EpochLease::check_lease, &lease),
                        operations_config.etcd.election_timeout / 2);
  EventLog event_log(catalog, quorum, registry, session->get_rpc_client());
  AccessService* access_pointer = nullptr;
  RequestLog request_log(catalog, [&]() -> Status {
    // A revocation applies even without its records, and a withdrawal only after them.
    access_pointer->ensure_announcement();
    FIDELIS_TRY(access_pointer->replicate_events());
    access_pointer->ensure_announcement();
    return {};
  });
  const auto check_epoch = [&]() -> Status {
    const SnapshotPointer snapshot = catalog.get_snapshot();
    const uint32_t epoch_number = get_epoch_number(snapshot->get_epoch());
    // A catalog that does not serve has a more specific error.
    if (lease.has_lease(epoch_number) || !catalog.get_admitted_load_id() ||
        snapshot->find_value(kRecoveryKey) != nullptr) {
      return {};
    }
    return lease.check_lease(epoch_number);
  };
  request_log.attach_to_server(*server, *pool, check_epoch);
  AuditLog audit_log(operations_config.audit);
  server->set_refusal_observer(std::bind_front(&AuditLog::record_refusal, &audit_log));
  const auto confirm_read_access = [&](const ServerCall& call) {
    return access_pointer->confirm_access(call.get_peer(), call.get_arrival_time());
  };
  const auto audit_request = [&](const PeerIdentity& peer,
                                 const google::protobuf::Message& request) -> Status {
    FIDELIS_TRY(audit_log.record_request(peer, request, access_pointer->find_voter_unix_seconds()));
    const bool needs_catalog =
        request.GetDescriptor() != proto::RecoverCatalogRequest::descriptor();
    return needs_catalog ? access_pointer->confirm_access(peer)
                         : access_pointer->confirm_recovery_access(peer);
  };
  const auto audit_read = [&](const ServerCall& call,
                              const google::protobuf::Message& request) -> Status {
    FIDELIS_TRY(audit_log.record_request(call.get_peer(), request,
                                         access_pointer->find_voter_unix_seconds()));
    return confirm_read_access(call);
  };
  const auto check_disk = std::bind_front(&DiskWatchdog::check_disk, &disk_watchdog);
  const CoordinatorContext context{config,
                                   *session,
                                   *server,
                                   *pool,
                                   catalog,
                                   quorum,
                                   registry,
                                   event_log,
                                   audit_request,
                                   audit_read,
                                   confirm_read_access,
                                   check_disk,
                                   check_epoch};

  AccessService access(context, *supervisor, operations_config.etcd);
  access_pointer = &access;
  const auto operations = FIDELIS_TRY(
      OperationsService::start_service(context, operations_config, *supervisor, access));
  RevocationService revocations(context, *supervisor, access);
  MatrixIndexCache indexes;
  ClusterPlacer placer(catalog, registry);
  std::atomic<bool> is_leader = false;
  CatalogGuard guard(context, etcd, *supervisor, voter_check, lease,
                     [&] { return is_leader.load(); });
  MaintenanceService maintenance(context, *supervisor, guard, maintenance_config, is_leader);
  QueryService queries(context, indexes);
  IngestService ingests(context, indexes, placer);
  DataManagementService data_management(context, indexes, access);
  GeneService genes(context, indexes);
  DamageService damage(context);
  ExportService exports(context);
  ImportService imports(context, indexes, access);
  RestripeService restripes(context, placer);
  HeartbeatService heartbeats(context, *supervisor, access, clock);
  add_recovery_method(context, etcd, *supervisor, voter_check);

  server->start_serving();
  log_info("coordinator is serving: machine={} address={}", config.machine, config.listen_address);
  wait_for_stop();
  server->stop_serving();
  pool.reset();
  return {};
}

}  // namespace fidelis
