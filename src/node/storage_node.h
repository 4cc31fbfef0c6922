#pragma once

#include "node/degraded_read_log.h"
#include "node/heartbeat_sender.h"
#include "node/misdecode_log.h"
#include "node/node_config.h"
#include "node/reconstruction_service.h"
#include "node/relay_service.h"
#include "node/task_service.h"
#include "node/write_service.h"
#include "rpc/disk_watchdog.h"
#include "rpc/metrics_endpoint.h"
#include "storage/data_directory.h"
#include "storage/disk_calibrator.h"
#include "storage/disk_probe.h"

namespace fidelis {

/// One running node: it wires the store of one disk to the RPC server and to the coordinators.
/// The destructor stops it.
class StorageNode {
 public:
  /// Returns once the inventory is loaded and the node serves other servers. It serves users once a
  /// coordinator has confirmed its access list.
  static Result<std::unique_ptr<StorageNode>> start_node(NodeConfig config);
  ~StorageNode();

  uint16_t get_port() const { return server_->get_port(); }

 private:
  StorageNode(NodeConfig config, DataDirectory directory);
  Status start_components();
  Result<proto::HeartbeatRequest> make_heartbeat();
  int64_t read_certificate_expiry();

  /// Each member may use those above it.
  const NodeConfig config_;
  const DataDirectory directory_;
  const uint64_t incarnation_id_;
  RecordStore records_;
  DegradedReadLog degraded_reads_{[this] { heartbeat_sender_->trigger_heartbeat(); }};
  MisdecodeLog misdecodes_;
  GrantVerifier grants_{[this] { access_->request_refresh(); },
                        [this] { return access_->check_server_lease(); }};
  IndexCache indexes_{config_.store.reader.cache_size_bytes / 4};
  const std::shared_ptr<LoadMeter> load_meter_ = std::make_shared<LoadMeter>();
  /// Only the heartbeat thread uses these.
  std::filesystem::file_time_type certificate_file_time_;
  int64_t certificate_expiry_unix_seconds_ = 0;
  std::unique_ptr<ChunkStore> store_;
  std::shared_ptr<Session> session_;
  std::unique_ptr<RpcServer> server_;
  std::unique_ptr<DiskWatchdog> disk_watchdog_;
  std::unique_ptr<DiskProbe> disk_probe_;
  std::unique_ptr<DiskCalibrator> disk_calibrator_;
  std::unique_ptr<ReconstructionService> reconstruction_;
  std::unique_ptr<AccessControl> access_;
  std::unique_ptr<HttpServer> metrics_endpoint_;
  std::unique_ptr<HeartbeatSender> heartbeat_sender_;
  std::unique_ptr<ChunkScrubber> scrubber_;
  std::unique_ptr<RelayService> relay_service_;
  std::unique_ptr<WriteService> write_service_;
  ThreadPool control_pool_;
  ThreadPool build_pool_;
  ThreadPool sparse_part_pool_;
  ThreadPool verify_pool_;
  std::unique_ptr<TaskService> task_service_;
};

}  // namespace fidelis
