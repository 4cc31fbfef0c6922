#include "cli/deployment/inventory.h"

#include <algorithm>
#include <iterator>
#include <regex>
#include <sstream>

#include "base/text.h"

namespace fidelis {
namespace {

constexpr uint32_t kFirstNodePortOffset = 10;

Result<proto::MachineLayout*> find_or_add_machine(const std::string& name, const std::string& host,
                                                  proto::Deployment& deployment) {
  static const std::regex kNamePattern(R"([A-Za-z0-9][\w.-]{0,62})");
  static const std::regex kHostPattern(R"([A-Za-z0-9][\w.-]*|[0-9A-Fa-f]*(:[0-9A-Fa-f]*){2,7})");
  if (!std::regex_match(name, kNamePattern)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "name=\"{}\" must be up to 63 letters, digits, '.', '_' or '-'", name);
  }
  if (!std::regex_match(host, kHostPattern)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "address=\"{}\" must be a host name or an IP address, without a port", host);
  }
  for (auto& machine : *deployment.mutable_machines()) {
    if (machine.name() == name && machine.host() == host) return &machine;
    if (machine.name() == name || machine.host() == host) {
      return make_error(ErrorCode::kInvalidArgument,
                        "name={} address={} conflicts with the machine name={} address={}", name,
                        host, machine.name(), machine.host());
    }
  }
  proto::MachineLayout* machine = deployment.add_machines();
  machine->set_name(name);
  machine->set_host(host);
  return machine;
}

Status merge_host(const std::vector<std::string>& words, const InventoryOptions& options,
                  proto::Deployment& deployment) {
  if (words.size() < 3) {
    return make_error(ErrorCode::kInvalidArgument, "expected NAME ADDRESS DIRECTORY...");
  }
  proto::MachineLayout& machine = *FIDELIS_TRY(find_or_add_machine(words[0], words[1], deployment));
  for (const std::string& word : std::span(words).subspan(2)) {
    if (!word.starts_with('/')) {
      return make_error(ErrorCode::kInvalidArgument, "directory=\"{}\" must be absolute", word);
    }
    const std::string directory =
        (std::filesystem::path(word) / "").lexically_normal().parent_path();
    if (std::ranges::count(machine.nodes(), directory, &proto::NodeLayout::data_directory) != 0) {
      continue;
    }
    const uint32_t port = options.base_port + kFirstNodePortOffset + 2 * machine.nodes_size();
    proto::NodeLayout& node = add_node_layout(deployment, machine);
    node.set_data_directory(directory);
    node.set_port(port);
    node.set_metrics_port(port + 1);
  }
  return {};
}

void add_coordinator(const InventoryOptions& options, proto::MachineLayout& machine) {
  proto::CoordinatorLayout& coordinator = *machine.mutable_coordinator();
  coordinator.set_data_directory(std::filesystem::path(options.state_directory) / machine.name());
  coordinator.set_port(options.base_port);
  coordinator.set_metrics_port(options.base_port + 1);
  coordinator.set_supervisor_port(options.base_port + 2);
  coordinator.set_etcd_client_port(options.base_port + 3);
  coordinator.set_etcd_peer_port(options.base_port + 4);
}

}  // namespace

Status merge_inventory(const std::filesystem::path& inventory_file, const InventoryOptions& options,
                       proto::Deployment& deployment) {
  const std::string content = FIDELIS_TRY(read_file(inventory_file));
  size_t line_number = 0;
  for (const std::string_view line : split_text(content, '\n')) {
    ++line_number;
    std::istringstream input{std::string(split_text(line, '#').front())};
    const std::vector<std::string> words(std::istream_iterator<std::string>(input), {});
    if (words.empty()) continue;
    if (const Status status = merge_host(words, options, deployment); !status) {
      return status.get_error().add_context(
          fmt::format("{}:{}", inventory_file.string(), line_number));
    }
  }
  FIDELIS_TRY(check_machine_count(deployment.machines_size()));
  for (int index = 0; index < std::min(options.coordinator_count, deployment.machines_size());
       ++index) {
    proto::MachineLayout& machine = *deployment.mutable_machines(index);
    if (!machine.has_coordinator()) add_coordinator(options, machine);
  }
  return {};
}

}  // namespace fidelis
