#pragma once

#include <google/protobuf/message.h>

#include <filesystem>
#include <functional>
#include <string>

#include "base/config_file.h"
#include "base/thread_pool.h"
#include "catalog/catalog.h"
#include "catalog/event_log.h"
#include "catalog/node_registry.h"
#include "executor/session.h"
#include "rpc/rpc_server.h"

namespace fidelis {

/// The top-level keys of coordinator.toml.
struct CoordinatorConfig {
  SessionConfig session;
  std::string cluster_id;
  std::string machine;
  std::string listen_address;
  std::string advertise_address;
  std::filesystem::path data_directory;
  /// Empty for none.
  std::string metrics_address;
  /// `node_timeout_seconds`: a node is live for this long after a heartbeat.
  Duration node_timeout = 5s;
  /// `ingest_timeout_seconds`: an attempt is aborted after this long without a renewal.
  Duration ingest_timeout = 60s;
  /// `part_retention_seconds`: finished parts are kept for this long after the last writer.
  Duration part_retention = 7 * 24h;
  /// `grant_key_seconds`: the grant keys are rotated this often.
  Duration grant_key_interval = 30min;

  static Result<CoordinatorConfig> parse_config(const ConfigFile& file);
};

/// What the components of a coordinator share; all of it outlives them. A component adds its
/// methods to `server` in its constructor. Serving stops, and `pool` drains, before any component
/// is destroyed.
struct CoordinatorContext {
  const CoordinatorConfig& config;
  Session& session;
  RpcServer& server;
  /// Only for handlers that block: it ends before the components do.
  ThreadPool& pool;
  Catalog& catalog;
  RevisionQuorum& quorum;
  NodeRegistry& registry;
  EventLog& event_log;
  /// Records a request in the audit log. After an error it must not be served. Thread-safe.
  std::function<Status(const PeerIdentity&, const google::protobuf::Message& request)>
      audit_request;
  /// The same for a read, with `confirm_read_access`.
  std::function<Status(const ServerCall&, const google::protobuf::Message& request)> audit_read;
  /// AccessService::confirm_access() with the call's arrival time.
  std::function<Status(const ServerCall&)> confirm_read_access;
  /// DiskWatchdog::check_disk().
  std::function<Status()> check_disk;
  /// Fails if this coordinator serves a catalog that a recovery may have replaced.
  /// Errors: those of EpochLease::check_lease().
  std::function<Status()> check_epoch;

  /// A replaced catalog answers nothing, so this is retryable in place of any final `outcome`.
  template <typename Outcome>
  Outcome confirm_outcome(Outcome outcome) const {
    if (outcome || !outcome.get_error().is_retryable()) FIDELIS_TRY(check_epoch());
    return outcome;
  }
};

}  // namespace fidelis
