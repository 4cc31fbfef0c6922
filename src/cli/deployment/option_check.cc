#include "cli/deployment/option_check.h"

#include <unistd.h>

#include <set>

#include "catalog/coordinator_context.h"
#include "coordinator/coordinator.h"
#include "node/node_config.h"

namespace fidelis {
namespace {

using Options = google::protobuf::Map<std::string, std::string>;

/// An option has one value for all servers. `shares_host` is true if two of them run on one host.
Status check_shared_values(const Options& options, bool shares_host) {
  static const std::set<std::string_view> kIdentityKeys = {"cluster_id",
                                                           "machine",
                                                           "node_id",
                                                           "advertise_address",
                                                           "etcd.client_address",
                                                           "etcd.peer_address",
                                                           "etcd.supervisor_address",
                                                           "etcd.initial_voters"};
  static const std::set<std::string_view> kHostResourceKeys = {"listen_address", "metrics_address",
                                                               "data_directory"};
  for (const auto& [key, value] : options) {
    if (kIdentityKeys.contains(key)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{}={} would replace the identity of every server", key, value);
    }
    if (shares_host && kHostResourceKeys.contains(key) &&
        (key != "metrics_address" || value != "\"\"")) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{}={} cannot be shared by the servers of one host", key, value);
    }
  }
  return {};
}

Status check_node_options(const proto::Deployment& deployment, const std::filesystem::path& path) {
  const bool has_several_nodes = std::ranges::any_of(
      deployment.machines(), [](const auto& machine) { return machine.nodes_size() > 1; });
  FIDELIS_TRY(NodeConfig::load_file(path));
  return check_shared_values(deployment.node_options(), deployment.is_local() || has_several_nodes);
}

Status check_coordinator_options(const proto::Deployment& deployment,
                                 const std::filesystem::path& path) {
  if (deployment.coordinator_options().empty()) return {};
  FIDELIS_TRY(check_coordinator_config(path));
  const std::string program =
      FIDELIS_TRY(FIDELIS_TRY(ConfigFile::load_file(path)).get_string("etcd.program", ""));
  // The files of other hosts cannot be checked.
  if (deployment.is_local() && program.starts_with('/') && access(program.c_str(), X_OK) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "etcd.program={} is not executable", program);
  }
  return check_shared_values(deployment.coordinator_options(), deployment.is_local());
}

Status check_config_files(const proto::Deployment& deployment,
                          const std::filesystem::path& node_path,
                          const std::filesystem::path& coordinator_path) {
  if (const Status status = check_node_options(deployment, node_path); !status) {
    return status.get_error().add_context("--node-option");
  }
  if (const Status status = check_coordinator_options(deployment, coordinator_path); !status) {
    return status.get_error().add_context("--coordinator-option");
  }
  const Duration interval = FIDELIS_TRY(NodeConfig::load_file(node_path)).heartbeat_interval;
  const ConfigFile file = FIDELIS_TRY(ConfigFile::load_file(coordinator_path));
  const Duration timeout = FIDELIS_TRY(CoordinatorConfig::parse_config(file)).node_timeout;
  if (interval < timeout) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "heartbeat_interval_seconds={} must be below node_timeout_seconds={}",
                    convert_to_seconds(interval), convert_to_seconds(timeout));
}

}  // namespace

Status check_server_options(const DeploymentDirectory& directory, const std::string& node_config,
                            const std::string& coordinator_config) {
  const proto::Deployment& deployment = directory.get_deployment();
  if (deployment.node_options().empty() && deployment.coordinator_options().empty()) return {};
  const auto node_path = directory.get_path() / "proposed-node.toml";
  const auto coordinator_path = directory.get_path() / "proposed-coordinator.toml";
  FIDELIS_TRY(write_file_atomically(node_path, node_config));
  FIDELIS_TRY(write_file_atomically(coordinator_path, coordinator_config));
  Status status = check_config_files(deployment, node_path, coordinator_path);
  unlink(node_path.c_str());
  unlink(coordinator_path.c_str());
  return status;
}

}  // namespace fidelis
