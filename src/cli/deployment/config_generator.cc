#include "cli/deployment/config_generator.h"

#include <arpa/inet.h>
#include <unistd.h>

#include "base/process_limits.h"
#include "base/thread_pool.h"
#include "cli/deployment/credential_generator.h"
#include "cli/deployment/option_check.h"
#include "cli/deployment/toml_writer.h"
#include "cluster/fault_policy.h"
#include "etcd/etcd_config.h"
#include "rpc/host_port.h"

namespace fidelis {
namespace {

constexpr uint64_t kMaxLocalCacheBytes = 256 << 20;

/// etcd binds only IP addresses, so a machine known by name listens on all interfaces.
std::string get_listen_host(const proto::MachineLayout& machine) {
  in6_addr address{};
  const bool is_ip_address = inet_pton(AF_INET, machine.host().c_str(), &address) == 1 ||
                             inet_pton(AF_INET6, machine.host().c_str(), &address) == 1;
  return is_ip_address ? machine.host() : "0.0.0.0";
}

void set_session_keys(const SessionConfig& config, TomlWriter& writer) {
  writer.set_strings("coordinators", config.coordinator_addresses);
  writer.set_strings("standby_coordinators", config.standby_addresses);
  writer.set_tls_files("tls", config.tls);
}

/// A client calls the coordinators in the listed order, and waits up to 1 s for each that is
/// silent. So they are taken from the racks in turn, although the initial voters may all be in one.
SessionConfig list_client_coordinators(const proto::Deployment& deployment) {
  Topology topology;
  std::vector<std::string> addresses;
  for (const auto& machine : deployment.machines()) {
    if (!machine.has_coordinator()) continue;
    addresses.push_back(format_machine_address(machine, machine.coordinator().port()));
    topology.set_rack(addresses.back(), machine.rack());
  }
  SessionConfig session;
  for (std::string& address : FaultPolicy(topology).select_replicas(addresses, addresses.size())) {
    (session.coordinator_addresses.size() < kVoterCount ? session.coordinator_addresses
                                                        : session.standby_addresses)
        .push_back(std::move(address));
  }
  return session;
}

class ConfigGenerator {
 public:
  ConfigGenerator(const DeploymentDirectory& directory, bool rewrites_configs)
      : directory_(directory),
        deployment_(directory.get_deployment()),
        rewrites_configs_(rewrites_configs) {
    for (const auto& machine : deployment_.machines()) {
      if (!machine.has_coordinator()) continue;
      const bool is_voter = initial_voters_.size() < kVoterCount;
      (is_voter ? session_.coordinator_addresses : session_.standby_addresses)
          .push_back(format_machine_address(machine, machine.coordinator().port()));
      (is_voter ? initial_voters_ : standbys_)
          .push_back(format_machine_address(machine, machine.coordinator().supervisor_port()));
    }
  }

  Status write_administrator_files() const {
    SessionConfig session = list_client_coordinators(deployment_);
    session.tls = make_tls_files(directory_.get_path(), "admin");
    return write_config(directory_.get_path() / "client.toml", format_client_config(session));
  }

  Status check_options() const {
    const proto::MachineLayout& machine = deployment_.machines(0);
    return check_server_options(directory_, format_node_config(machine, machine.nodes(0)),
                                format_coordinator_config(machine));
  }

  Status write_machine_files(const proto::MachineLayout& machine) const {
    for (int node_index = 0; node_index < machine.nodes_size(); ++node_index) {
      FIDELIS_TRY(write_config(directory_.get_node_config_path(machine.name(), node_index),
                               format_node_config(machine, machine.nodes(node_index))));
    }
    if (!machine.has_coordinator()) return {};
    return write_config(directory_.get_coordinator_config_path(machine.name()),
                        format_coordinator_config(machine));
  }

 private:
  std::string format_node_config(const proto::MachineLayout& machine,
                                 const proto::NodeLayout& node) const {
    TomlWriter writer = build_server_keys(machine, node);
    writer.set_value("node_id", std::to_string(node.node_id()));
    if (deployment_.is_local()) set_local_node_keys(writer);
    for (const auto& [key, value] : deployment_.node_options()) writer.set_value(key, value);
    return writer.format_document();
  }

  /// The nodes of a local cluster share one machine's memory and cores.
  void set_local_node_keys(TomlWriter& writer) const {
    const auto node_count = static_cast<uint64_t>(deployment_.machines_size()) *
                            static_cast<uint64_t>(deployment_.machines(0).nodes_size());
    const uint64_t memory_bytes = get_memory_limit();
    writer.set_value("cache_size_bytes",
                     std::to_string(std::min(memory_bytes / 8 / node_count, kMaxLocalCacheBytes)));
    if (node_count > 2 * get_cpu_count()) writer.set_value("io_thread_count", "1");
  }

  std::string format_coordinator_config(const proto::MachineLayout& machine) const {
    const proto::CoordinatorLayout& layout = machine.coordinator();
    TomlWriter writer = build_server_keys(machine, layout);
    writer.set_tls_files("etcd", make_machine_tls_files(directory_, machine, "etcd"));
    writer.set_string("etcd.listen_host", get_listen_host(machine));
    writer.set_string("etcd.client_address",
                      format_machine_address(machine, layout.etcd_client_port()));
    writer.set_string("etcd.peer_address",
                      format_machine_address(machine, layout.etcd_peer_port()));
    writer.set_string("etcd.supervisor_address",
                      format_machine_address(machine, layout.supervisor_port()));
    writer.set_strings("etcd.initial_voters", initial_voters_);
    writer.set_strings("etcd.standbys", standbys_);
    for (const auto& [key, value] : deployment_.coordinator_options()) writer.set_value(key, value);
    return writer.format_document();
  }

  /// `Layout` is that of a node or of a coordinator.
  template <typename Layout>
  TomlWriter build_server_keys(const proto::MachineLayout& machine, const Layout& layout) const {
    SessionConfig session = session_;
    session.tls = make_machine_tls_files(directory_, machine, "server");
    const HostPort listen_address{get_listen_host(machine), static_cast<uint16_t>(layout.port())};
    const HostPort metrics_address{deployment_.metrics_host(),
                                   static_cast<uint16_t>(layout.metrics_port())};
    TomlWriter writer;
    set_session_keys(session, writer);
    writer.set_string("cluster_id", deployment_.cluster_id());
    writer.set_string("machine", machine.name());
    if (!machine.rack().empty()) writer.set_string("rack", machine.rack());
    writer.set_string("listen_address", listen_address.format_address());
    writer.set_string("advertise_address", format_machine_address(machine, layout.port()));
    writer.set_string("metrics_address", metrics_address.format_address());
    writer.set_string("data_directory", layout.data_directory());
    return writer;
  }

  Status write_config(const std::filesystem::path& path, const std::string& content) const {
    std::error_code error;
    if (!rewrites_configs_ && exists(path, error)) return {};
    return write_file_atomically(path, content, 0644);
  }

  const DeploymentDirectory& directory_;
  const proto::Deployment& deployment_;
  const bool rewrites_configs_;
  SessionConfig session_;
  std::vector<std::string> initial_voters_;
  std::vector<std::string> standbys_;
};

}  // namespace

Status generate_files(const DeploymentDirectory& directory, bool rewrites_configs,
                      CredentialChange change) {
  const ConfigGenerator generator(directory, rewrites_configs);
  if (rewrites_configs) FIDELIS_TRY(generator.check_options());
  FIDELIS_TRY(generate_credentials(directory, change));
  FIDELIS_TRY(generator.write_administrator_files());
  const auto& machines = directory.get_deployment().machines();
  return ThreadPool(kFileWriterThreadCount).run_parallel(machines.size(), [&](size_t index) {
    return generator.write_machine_files(machines[static_cast<int>(index)]);
  });
}

std::string format_client_config(const SessionConfig& config) {
  TomlWriter writer;
  set_session_keys(config, writer);
  return writer.format_document();
}

}  // namespace fidelis
