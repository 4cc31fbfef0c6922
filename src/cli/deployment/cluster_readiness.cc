#include "cli/deployment/cluster_readiness.h"

#include <algorithm>
#include <set>
#include <thread>

#include "base/rack_label.h"
#include "base/running_clock.h"
#include "cli/standard_streams.h"
#include "etcd/etcd_config.h"
#include "proto/coordinator.pb.h"
#include "proto/maintenance.pb.h"
#include "proto/membership.pb.h"
#include "proto/node.pb.h"
#include "rpc/listed_keys.h"

namespace fidelis {
namespace {

constexpr Duration kCallTimeout = 5s;
/// A server whose disk is full or read-only loads its keys, but cannot record that it has.
constexpr Duration kKeyReloadTimeout = 5s;
constexpr Duration kKeyPollInterval = 50ms;

template <typename Response, typename Request>
Result<Response> call_server(Session& session, const ServerProcess& server) {
  auto response = session.get_rpc_client().call_method<Response>(server.address, Request(),
                                                                 {.timeout = kCallTimeout});
  if (response) return response;
  return response.get_error().add_context(fmt::format("{} of {}", server.command, server.machine));
}

/// `Nodes` is a range of messages with `address` and `is_live`.
template <typename Nodes>
Status check_live_nodes(const Nodes& nodes, const std::vector<ServerProcess>& servers) {
  std::set<std::string> live_addresses;
  for (const auto& node : nodes) {
    if (node.is_live()) live_addresses.insert(node.address());
  }
  for (const ServerProcess& server : servers) {
    if (server.command == "node" && !live_addresses.contains(server.address)) {
      return make_error(ErrorCode::kUnavailable, "no heartbeat from the node at {}",
                        server.address);
    }
  }
  return {};
}

/// A running node reads a new label with its next heartbeat.
Status check_rack_labels(Session& session, const std::vector<ServerProcess>& servers) {
  const auto listing = FIDELIS_TRY(
      session.call_coordinator<proto::ListNodesResponse>(proto::ListNodesRequest(), kCallTimeout));
  for (const proto::NodeEndpoint& node : listing.nodes()) {
    const auto server = std::ranges::find(servers, node.address(), &ServerProcess::address);
    if (server == servers.end() || !node.is_live()) continue;
    const ConfigFile file = FIDELIS_TRY(ConfigFile::load_file(server->config_file));
    const std::string rack = FIDELIS_TRY(RackLabel::parse_config(file)).read_label();
    if (node.rack() == rack) continue;
    return make_error(ErrorCode::kUnavailable, "the node at {} has rack=\"{}\", expected \"{}\"",
                      node.address(), node.rack(), rack);
  }
  return {};
}

Status check_coordinator(Session& session, const ServerProcess& coordinator,
                         const std::vector<ServerProcess>& servers) {
  const auto membership = FIDELIS_TRY(
      call_server<proto::GetMembershipResponse, proto::GetMembershipRequest>(session, coordinator));
  if (membership.needs_reset()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "fewer than {} etcd members have their data; start the others, or else run "
                      "`fidelis admin recover-catalog`",
                      kQuorumCount);
  }
  const auto& voters = membership.voter_machines();
  if (voters.size() < kQuorumCount)
    return make_error(ErrorCode::kUnavailable, "etcd has no leader");
  if (std::ranges::find(voters, coordinator.machine) == voters.end()) return {};
  const auto listing = FIDELIS_TRY(
      call_server<proto::ListNodesResponse, proto::ListNodesRequest>(session, coordinator));
  return check_live_nodes(listing.nodes(), servers);
}

Status check_maintenance(Session& session, const std::vector<ServerProcess>& servers) {
  const auto status = FIDELIS_TRY(
      session.call_coordinator<proto::ClusterStatus>(proto::GetStatusRequest(), kCallTimeout));
  std::vector<proto::NodeStatus> nodes;
  for (const auto& machine : status.machines()) {
    nodes.insert(nodes.end(), machine.nodes().begin(), machine.nodes().end());
  }
  return check_live_nodes(nodes, servers);
}

/// Returns the readable states of the machine's servers.
std::vector<proto::AccessState> read_access_states(const std::filesystem::path& machine_directory,
                                                   const std::string& cluster_id) {
  std::vector<proto::AccessState> states;
  const auto add_state = [&](const std::filesystem::path& data_directory) {
    proto::AccessState state;
    if (!read_message_file(data_directory / "access_state", cluster_id, state)) return;
    states.push_back(std::move(state));
  };
  // The coordinator's data directory contains those of the nodes.
  add_state(machine_directory);
  std::error_code error;
  for (const auto& node :
       std::filesystem::directory_iterator(machine_directory / "chunks", error)) {
    add_state(node);
  }
  return states;
}

std::set<std::string> read_revoked_fingerprints(const std::filesystem::path& root,
                                                const std::string& cluster_id) {
  std::set<std::string> fingerprints;
  std::error_code error;
  for (const auto& machine : std::filesystem::directory_iterator(root / "machines", error)) {
    for (const proto::AccessState& state : read_access_states(machine, cluster_id)) {
      for (const auto& key : state.revocations().keys()) fingerprints.insert(key.fingerprint());
    }
  }
  return fingerprints;
}

/// Whether `server` has every key of its `listed_keys`.
bool has_loaded_listed_keys(const ServerProcess& server, const std::string& cluster_id) {
  std::filesystem::path data_directory = server.pid_file.parent_path();
  if (server.command == "node") data_directory /= "chunks" / server.pid_file.stem();
  proto::AccessList list;
  proto::AccessState state;
  if (!read_message_file(server.config_file.parent_path() / "listed_keys", cluster_id, list) ||
      !read_message_file(data_directory / "access_state", cluster_id, state)) {
    return true;
  }
  std::set<std::string> absent_fingerprints;
  for (const auto& key : list.keys()) absent_fingerprints.insert(key.fingerprint());
  for (const auto& key : state.setup_list().keys()) absent_fingerprints.erase(key.fingerprint());
  return absent_fingerprints.empty();
}

}  // namespace

Status check_cluster_readiness(Session& session, const std::vector<ServerProcess>& servers) {
  Status status;
  for (const ServerProcess& server : servers) {
    if (server.command != "coordinator") continue;
    const Status coordinator_status = check_coordinator(session, server, servers);
    if (coordinator_status.has_code(ErrorCode::kFailedPrecondition)) return coordinator_status;
    if (status) status = coordinator_status;
  }
  FIDELIS_TRY(status);
  // A node that was restarted at once counts as live on the heartbeats of its former process.
  for (const ServerProcess& server : servers) {
    if (server.command != "node") continue;
    FIDELIS_TRY(
        call_server<proto::GetNodeStatsResponse, proto::GetNodeStatsRequest>(session, server));
  }
  FIDELIS_TRY(check_maintenance(session, servers));
  return check_rack_labels(session, servers);
}

void wait_for_listed_keys(const std::string& cluster_id,
                          const std::vector<ServerProcess>& servers) {
  const RunningClock clock;
  const TimePoint deadline = clock.get_time() + kKeyReloadTimeout;
  for (const ServerProcess& server : servers) {
    while (clock.get_time() < deadline && !has_loaded_listed_keys(server, cluster_id)) {
      std::this_thread::sleep_for(kKeyPollInterval);
    }
  }
}

std::vector<ServerProcess> exclude_revoked_servers(const std::filesystem::path& root,
                                                   const std::string& cluster_id,
                                                   std::vector<ServerProcess> servers) {
  const std::set<std::string> fingerprints = read_revoked_fingerprints(root, cluster_id);
  if (fingerprints.empty()) return servers;
  std::erase_if(servers, [&](const ServerProcess& server) {
    const auto is_revoked = [&](const char* file_name) {
      const auto certificate = read_certificate(server.config_file.parent_path() / file_name);
      return certificate && fingerprints.contains(certificate->key_fingerprint);
    };
    if (!is_revoked("server.crt") && (server.command == "node" || !is_revoked("etcd.crt"))) {
      return false;
    }
    print_diagnostic("warning: the {} of {} has a revoked key, and cannot join the cluster\n",
                     server.command, server.machine);
    return true;
  });
  return servers;
}

}  // namespace fidelis
