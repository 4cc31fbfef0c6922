#include "node/storage_node.h"

#include "base/log.h"
#include "node/build_service.h"
#include "node/deletion_service.h"
#include "node/erasure_service.h"
#include "node/inventory_service.h"
#include "node/read_service.h"
#include "node/sparse_build_service.h"
#include "proto/deletion.pb.h"
#include "proto/erasure.pb.h"
#include "proto/sparse_build.pb.h"
#include "rpc/certificate.h"

namespace fidelis {
namespace {

/// A node that is cut off from the coordinators serves a revoked user for at most this long.
constexpr Duration kAccessLeaseDuration = 60s;
constexpr Duration kAccessListTimeout = 2s;
constexpr Duration kSlowCoordinatorAllowance = 4s;
constexpr Duration kDiskTimeout = 10s;
constexpr unsigned kControlThreadCount = 8;
/// A scrub takes one for hours.
constexpr unsigned kVerifyThreadCount = 3;

/// Those that reveal, replace or delete the content of a chunk, or store a record. GrantVerifier
/// checks each read and task instead, because an empty ReadChunksRequest is a liveness probe.
std::vector<const MethodInfo*> list_chunk_methods() {
  return {&get_method_info<proto::PutRecordRequest>(),
          &get_method_info<proto::VerifyStripeRequest>(),
          &get_method_info<proto::WriteChunkRequest>(),
          &get_method_info<proto::BuildChunkRequest>(),
          &get_method_info<proto::EraseStripeRequest>(),
          &get_method_info<proto::MarkChunksRequest>(),
          &get_method_info<proto::DeleteChunksRequest>(),
          &get_method_info<proto::BuildSparseChunkRequest>(),
          &get_method_info<proto::EncodeSparsePartRequest>()};
}

void publish_gauges(const proto::HeartbeatRequest& heartbeat, const ChunkStoreSummary& summary,
                    const std::filesystem::path& data_directory) {
  const auto set_gauge = [](std::string_view name, std::string_view help, uint64_t value) {
    get_gauge(name, help).set_value(static_cast<double>(value));
  };
  set_gauge("fidelis_node_disk_available_bytes", "Free space beyond the reserve.",
            heartbeat.available_bytes());
  const FileOperationScope operation(FileOperationKind::kStatus, data_directory);
  std::error_code error;
  const std::filesystem::space_info disk = std::filesystem::space(data_directory, error);
  if (!error)
    set_gauge("fidelis_node_disk_capacity_bytes", "The size of the file system.", disk.capacity);
  set_gauge("fidelis_node_writable", "1 unless the disk is full or a write has just failed.",
            heartbeat.is_writable() ? 1 : 0);
  set_gauge("fidelis_node_chunks", "Stored chunks.", summary.chunk_count);
  set_gauge("fidelis_node_damaged_chunks", "Stored chunks that await repair.",
            summary.corrupt_chunk_count);
}

}  // namespace

StorageNode::StorageNode(NodeConfig config, DataDirectory directory)
    : config_(std::move(config)),
      directory_(std::move(directory)),
      incarnation_id_(generate_random_id()),
      records_(config_.data_directory / "records", config_.cluster_id),
      control_pool_(kControlThreadCount),
      build_pool_(static_cast<unsigned>(config_.build_thread_count)),
      sparse_part_pool_(static_cast<unsigned>(config_.build_thread_count)),
      verify_pool_(kVerifyThreadCount) {}

Result<std::unique_ptr<StorageNode>> StorageNode::start_node(NodeConfig config) {
  DataDirectory directory = FIDELIS_TRY(
      DataDirectory::open_directory(config.data_directory, config.cluster_id, config.node_id));
  std::unique_ptr<StorageNode> node(new StorageNode(std::move(config), std::move(directory)));
  FIDELIS_TRY(node->start_components());
  return node;
}

Status StorageNode::start_components() {
  const TlsFiles& tls = config_.session.tls;
  store_ = FIDELIS_TRY(
      ChunkStore::open_store(config_.data_directory, config_.store, directory_.get_owner()));
  // A listed record counts as a copy, and a node's start makes the leader top the copies up.
  FIDELIS_TRY(records_.load_records());
  session_ = FIDELIS_TRY(Session::create_session(config_.session));
  server_ = FIDELIS_TRY(RpcServer::create_server(
      {config_.listen_address, tls, static_cast<unsigned>(config_.io_thread_count)}));
  disk_watchdog_ = std::make_unique<DiskWatchdog>(
      *server_, kDiskTimeout, std::vector{&get_method_info<proto::GetFenceRequest>()});
  disk_probe_ = std::make_unique<DiskProbe>(config_.data_directory);
  disk_calibrator_ = std::make_unique<DiskCalibrator>(*store_, disk_probe_->get_path());
  reconstruction_ = std::make_unique<ReconstructionService>(
      make_session_transport(session_),
      ReconstructionOptions{.cache_size_bytes = config_.store.reader.cache_size_bytes / 2,
                            .spill_directory = store_->get_directory(),
                            .recovery_memory_bytes = config_.build_memory_bytes,
                            .report_demand = [this](const ChunkKey& key, uint64_t size_bytes) {
                              degraded_reads_.record_reconstruction(key, size_bytes, Clock::now());
                            }});
  // A node that has lost its own chunks of a withdrawn batch gets no deletion request.
  const auto handle_list =
      [this, revision = int64_t{0}](const proto::GetAccessListResponse& response) mutable {
        grants_.update_keys(response);
        if (response.withdrawal_revision() != revision) reconstruction_->clear_cache();
        revision = response.withdrawal_revision();
      };
  const auto fetch_list = [this](const proto::GetAccessListRequest& request) {
    return session_->call_coordinator<proto::GetAccessListResponse>(request, kAccessListTimeout);
  };
  const auto fetch_reports = [this] {
    return fetch_access_reports(session_->get_rpc_client(), session_->get_coordinator_addresses());
  };
  const auto are_coordinators_slow = [this] {
    return std::ranges::any_of(session_->get_coordinator_addresses(), [&](const auto& address) {
      return session_->get_rpc_client().get_inactivity_allowance(address) >
             kSlowCoordinatorAllowance;
    });
  };
  access_ = std::make_unique<AccessControl>(
      *server_, AccessControlOptions{.cluster_id = config_.cluster_id,
                                     .data_directory = config_.data_directory,
                                     .tls = tls,
                                     .fetch_list = fetch_list,
                                     .fetch_reports = fetch_reports,
                                     .handle_list = handle_list,
                                     .lease_duration = kAccessLeaseDuration,
                                     .are_coordinators_slow = are_coordinators_slow,
                                     .leased_server_methods = list_chunk_methods()});
  // Without a majority, the background task repeats it.
  static_cast<void>(access_->refresh_reports());
  metrics_endpoint_ =
      FIDELIS_TRY(start_metrics_endpoint(config_.metrics_address, {tls.certificate_file}));
  heartbeat_sender_ = std::make_unique<HeartbeatSender>(
      *session_, *access_, config_.heartbeat_interval, [this] { return make_heartbeat(); });
  scrubber_ = std::make_unique<ChunkScrubber>(*store_, config_.file_check_interval,
                                              [this] { heartbeat_sender_->trigger_heartbeat(); });

  const NodeContext context{*server_,         session_->get_rpc_client(),
                            *store_,          *scrubber_,
                            *disk_probe_,     records_,
                            control_pool_,    build_pool_,
                            verify_pool_,     indexes_,
                            *reconstruction_, *load_meter_,
                            grants_,          config_.node_id,
                            incarnation_id_,  config_.build_memory_bytes,
                            config_.rack};
  write_service_ = std::make_unique<WriteService>(context);
  add_read_methods(context, degraded_reads_, misdecodes_);
  add_build_methods(context);
  add_sparse_build_methods(context, sparse_part_pool_);
  task_service_ = std::make_unique<TaskService>(context, degraded_reads_);
  add_erasure_methods(context, session_);
  add_inventory_methods(context);
  add_deletion_methods(context);
  relay_service_ = FIDELIS_TRY(RelayService::create_service(
      *server_, session_, std::bind_front(&GrantVerifier::authorize_relay, &grants_)));

  server_->start_serving();
  log_info("node started: node_id={} address={} chunk_count={}", config_.node_id,
           config_.advertise_address, store_->get_summary().chunk_count);
  return {};
}

StorageNode::~StorageNode() {
  if (server_) server_->stop_serving();
  if (reconstruction_) reconstruction_->stop_service();
  // The callbacks of reads use the scrubber, which is destroyed before the store.
  if (store_) store_->get_reader().wait_for_pending_reads();
}

int64_t StorageNode::read_certificate_expiry() {
  const std::filesystem::path& path = config_.session.tls.certificate_file;
  std::error_code ignored;
  const auto file_time = last_write_time(path, ignored);
  if (std::exchange(certificate_file_time_, file_time) != file_time) {
    // While the file is invalid, the previous certificate stays in use.
    if (const auto certificate = read_certificate(path)) {
      certificate_expiry_unix_seconds_ = certificate->expiry_unix_seconds;
    }
  }
  return certificate_expiry_unix_seconds_;
}

Result<proto::HeartbeatRequest> StorageNode::make_heartbeat() {
  FIDELIS_TRY(disk_watchdog_->check_disk());
  const ChunkStoreSummary summary = store_->get_summary();
  const TrafficCounters& scans = get_traffic_counters(proto::TRAFFIC_CLASS_SCAN);
  proto::HeartbeatRequest heartbeat;
  heartbeat.set_node_id(config_.node_id);
  heartbeat.set_machine(config_.machine);
  heartbeat.set_rack(config_.rack.read_label());
  heartbeat.set_address(config_.advertise_address);
  heartbeat.set_cluster_id(config_.cluster_id);
  heartbeat.set_disk_id(directory_.get_disk_id());
  heartbeat.set_incarnation_id(incarnation_id_);
  heartbeat.set_inventory_version(summary.inventory_version);
  heartbeat.set_used_bytes(summary.used_bytes);
  heartbeat.set_available_bytes(store_->get_available_bytes());
  heartbeat.set_scan_bytes_sent(static_cast<uint64_t>(scans.bytes_sent.get_value()));
  heartbeat.set_scan_request_count(static_cast<uint64_t>(scans.read_request_count.get_value()));
  heartbeat.set_scan_request_seconds(get_scan_request_seconds());
  heartbeat.set_corrupt_chunk_count(static_cast<uint64_t>(get_corrupt_chunk_counter().get_value()));
  heartbeat.set_certificate_expiry_unix_seconds(read_certificate_expiry());
  heartbeat.set_is_writable(store_->is_writable());
  *heartbeat.mutable_degraded_chunks() = degraded_reads_.make_report(Clock::now());
  *heartbeat.mutable_misdecoded_chunk_ids() = misdecodes_.make_report(Clock::now());
  *heartbeat.mutable_load() = measure_load(*load_meter_, *store_);
  publish_gauges(heartbeat, summary, config_.data_directory);
  return heartbeat;
}

}  // namespace fidelis
