#include "cli/deployment/option_check.h"

#include <unistd.h>

#include <set>

#include "catalog/coordinator_context.h"
#include "coordinator/coordinator.h"
#include "node/node_config.h"
#include "rpc/host_port.h"

namespace fidelis {
namespace {

using Options = google::protobuf::Map<std::string, std::string>;

/// An option has one value for all servers. `shares_host` is true if two of them run on one host.
Status check_shared_values(const Options& options, bool shares_host) {
  static const std::set<std::string_view> kIdentityKeys = {"cluster_id",
                                                           "machine",
                                                           "rack",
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

/// A server only fails to connect to an invalid address of these lists.
Status check_address_lists(const std::filesystem::path& path) {
  const ConfigFile file = FIDELIS_TRY(ConfigFile::load_file(path));
  if (FIDELIS_TRY(file.get_strings("coordinators")).empty()) {
    return make_error(ErrorCode::kInvalidArgument, "coordinators=[] must have an address");
  }
  for (const char* key : {"coordinators", "standby_coordinators", "etcd.standbys"}) {
    for (const std::string& address : FIDELIS_TRY(file.get_strings(key))) {
      const auto parts = parse_host_port(address);
      if (!parts) return parts.get_error().add_context(key);
      if (parts->port != 0) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "{}: expected a port from 1 to 65535: address=\"{}\"", key, address);
    }
  }
  return {};
}

/// Only a local cluster's files can be checked.
Status check_local_files(const DeploymentDirectory& directory, const Options& options,
                         const std::filesystem::path& path) {
  const proto::Deployment& deployment = directory.get_deployment();
  if (!deployment.is_local()) return {};
  const ConfigFile file = FIDELIS_TRY(ConfigFile::load_file(path));
  const auto config_directory =
      directory.get_node_config_path(deployment.machines(0).name(), 0).parent_path();
  for (const std::string key :
       {"tls.ca_file", "tls.certificate_file", "tls.key_file", "etcd.ca_file",
        "etcd.certificate_file", "etcd.key_file", "etcd.program"}) {
    if (!options.contains(key)) continue;
    const std::string name = FIDELIS_TRY(file.get_string(key));
    const bool is_program = key == "etcd.program";
    // An empty etcd.program selects the default.
    if (is_program && name.empty()) continue;
    if (std::error_code error; is_directory(config_directory / name, error)) {
      return make_error(ErrorCode::kInvalidArgument, "{}={} is a directory", key, name);
    }
    if (access((config_directory / name).c_str(), is_program ? X_OK : R_OK) == 0) continue;
    return make_error(ErrorCode::kInvalidArgument, "{}={} is not {}", key, name,
                      is_program ? "executable" : "readable");
  }
  return {};
}

Status check_node_options(const proto::Deployment& deployment, const std::filesystem::path& path) {
  const bool has_several_nodes = std::ranges::any_of(
      deployment.machines(), [](const auto& machine) { return machine.nodes_size() > 1; });
  FIDELIS_TRY(NodeConfig::load_file(path));
  FIDELIS_TRY(check_address_lists(path));
  return check_shared_values(deployment.node_options(), deployment.is_local() || has_several_nodes);
}

Status check_coordinator_options(const proto::Deployment& deployment,
                                 const std::filesystem::path& path) {
  if (deployment.coordinator_options().empty()) return {};
  FIDELIS_TRY(check_coordinator_config(path));
  FIDELIS_TRY(check_address_lists(path));
  return check_shared_values(deployment.coordinator_options(), deployment.is_local());
}

Status check_config_files(const DeploymentDirectory& directory,
                          const std::filesystem::path& node_path,
                          const std::filesystem::path& coordinator_path) {
  const proto::Deployment& deployment = directory.get_deployment();
  if (const Status status = check_node_options(deployment, node_path); !status) {
    return status.get_error().add_context("--node-option");
  }
  if (const Status status = check_coordinator_options(deployment, coordinator_path); !status) {
    return status.get_error().add_context("--coordinator-option");
  }
  FIDELIS_TRY(check_local_files(directory, deployment.node_options(), node_path));
  FIDELIS_TRY(check_local_files(directory, deployment.coordinator_options(), coordinator_path));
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
  Status status = check_config_files(directory, node_path, coordinator_path);
  unlink(node_path.c_str());
  unlink(coordinator_path.c_str());
  return status;
}

}  // namespace fidelis
