#include "cli/deployment/local_layout.h"

#include <set>

#include "cli/deployment/port_allocator.h"

namespace fidelis {
namespace {

constexpr int kDefaultMachineCount = 24;

/// Calls `get_port` for each port that the deployment lacks.
template <typename GetPort>
void assign_ports(proto::Deployment& deployment, GetPort get_port) {
  for (auto& machine : *deployment.mutable_machines()) {
    for (auto& node : *machine.mutable_nodes()) {
      if (node.port() != 0) continue;
      node.set_port(get_port());
      node.set_metrics_port(get_port());
    }
    if (!machine.has_coordinator() || machine.coordinator().port() != 0) continue;
    proto::CoordinatorLayout& coordinator = *machine.mutable_coordinator();
    coordinator.set_port(get_port());
    coordinator.set_metrics_port(get_port());
    coordinator.set_supervisor_port(get_port());
    coordinator.set_etcd_client_port(get_port());
    coordinator.set_etcd_peer_port(get_port());
  }
}

/// Relative to the machine's configuration, so that a stopped cluster can be moved.
std::string get_data_directory(const proto::MachineLayout& machine) {
  return "../../machines/" + machine.name();
}

Result<int> choose_count(std::string_view option, std::optional<int> requested_count,
                         int current_count, int default_count) {
  const int count = requested_count.value_or(current_count > 0 ? current_count : default_count);
  if (count >= current_count) return count;
  return make_error(ErrorCode::kInvalidArgument,
                    "{}={} is less than the cluster's {}; `fidelis admin drain` empties a machine",
                    option, count, current_count);
}

Status assign_racks(proto::Deployment& deployment, std::optional<int> requested_count) {
  std::set<std::string> racks;
  for (const auto& machine : deployment.machines()) {
    if (!machine.rack().empty()) racks.insert(machine.rack());
  }
  const int rack_count = requested_count.value_or(racks.size());
  if (rack_count > deployment.machines_size()) {
    return make_error(ErrorCode::kInvalidArgument, "--racks={} is more than the {} machines",
                      rack_count, deployment.machines_size());
  }
  for (int index = 0; rack_count > 0 && index < deployment.machines_size(); ++index) {
    proto::MachineLayout& machine = *deployment.mutable_machines(index);
    if (requested_count || machine.rack().empty()) {
      machine.set_rack(fmt::format("rack-{}", index % rack_count));
    }
  }
  return {};
}

}  // namespace

Status grow_local_deployment(DeploymentDirectory& directory, std::optional<int> machine_count,
                             std::optional<int> nodes_per_machine, std::optional<int> rack_count) {
  proto::Deployment& deployment = directory.get_deployment();
  const int current_node_count =
      deployment.machines().empty() ? 0 : deployment.machines(0).nodes_size();
  const int new_machine_count = FIDELIS_TRY(
      choose_count("--machines", machine_count, deployment.machines_size(), kDefaultMachineCount));
  const int new_node_count =
      FIDELIS_TRY(choose_count("--nodes-per-machine", nodes_per_machine, current_node_count, 1));
  deployment.set_is_local(true);
  for (int index = deployment.machines_size(); index < new_machine_count; ++index) {
    proto::MachineLayout& machine = *deployment.add_machines();
    machine.set_name(fmt::format("machine-{:02}", index));
    machine.set_host("127.0.0.1");
    if (index < kDefaultCoordinatorCount) {
      machine.mutable_coordinator()->set_data_directory(get_data_directory(machine));
    }
  }
  for (auto& machine : *deployment.mutable_machines()) {
    for (int index = machine.nodes_size(); index < new_node_count; ++index) {
      add_node_layout(deployment, machine)
          .set_data_directory(fmt::format("{}/chunks/node-{}", get_data_directory(machine), index));
    }
  }
  FIDELIS_TRY(assign_racks(deployment, rack_count));
  size_t port_count = 0;
  assign_ports(deployment, [&] {
    ++port_count;
    return 0;
  });
  if (port_count == 0) return {};
  const auto ports = FIDELIS_TRY(reserve_ports(port_count, directory.get_path()));
  assign_ports(deployment, [next_port = ports.begin()]() mutable { return *next_port++; });
  return {};
}

}  // namespace fidelis
