#include "cli/deployment/deployment_directory.h"

#include <fcntl.h>
#include <google/protobuf/util/json_util.h>
#include <google/protobuf/util/message_differencer.h>
#include <sys/file.h>

#include <ranges>
#include <regex>

#include "base/random.h"
#include "cli/deployment/config_generator.h"
#include "cli/deployment/toml_writer.h"
#include "etcd/etcd_config.h"
#include "etcd/first_start_token.h"
#include "rpc/host_port.h"

namespace fidelis {
namespace {

constexpr std::string_view kDeploymentFileName = "deployment.json";

Status parse_options(const std::vector<std::string>& options,
                     google::protobuf::Map<std::string, std::string>& values) {
  for (const std::string& option : options) {
    std::smatch match;
    if (!std::regex_match(option, match, std::regex(R"((\w+(?:\.\w+)*)=(.*))"))) {
      return make_error(ErrorCode::kInvalidArgument, "expected KEY=VALUE: option=\"{}\"", option);
    }
    if (match[2].length() == 0) {
      values.erase(match[1].str());
    } else {
      values[match[1].str()] = convert_to_toml_value(match[2]);
    }
  }
  return {};
}

}  // namespace

Result<DeploymentDirectory> DeploymentDirectory::open_directory(const std::filesystem::path& path,
                                                                bool creates_directory) {
  std::error_code error;
  const auto root = weakly_canonical(absolute(path, error), error);
  const auto file = root / kDeploymentFileName;
  if (!creates_directory && !exists(file, error)) {
    return make_error(ErrorCode::kNotFound, "{} holds no cluster: it has no {}", path.string(),
                      kDeploymentFileName);
  }
  FIDELIS_TRY(fidelis::create_directories(root));
  DeploymentDirectory directory(canonical(root, error),
                                FIDELIS_TRY(File::open_path(root, O_RDONLY)));
  if (flock(directory.lock_file_.get_descriptor(), LOCK_EX) != 0) {
    return make_errno_error("lock", root);
  }
  auto content = read_file(file);
  if (content.has_code(ErrorCode::kNotFound)) {
    directory.deployment_.set_cluster_id(fmt::format("{:016x}", generate_random_id()));
    directory.deployment_.set_metrics_host("127.0.0.1");
    return directory;
  }
  const auto status =
      google::protobuf::util::JsonStringToMessage(FIDELIS_TRY(content), &directory.deployment_);
  if (!status.ok()) {
    return make_error(ErrorCode::kCorruption, "{}: {}", file.string(), status.ToString());
  }
  directory.saved_deployment_ = directory.deployment_;
  return directory;
}

std::filesystem::path DeploymentDirectory::get_node_config_path(const std::string& machine,
                                                                int node_index) const {
  return path_ / "config" / machine / fmt::format("node-{}.toml", node_index);
}

std::filesystem::path DeploymentDirectory::get_coordinator_config_path(
    const std::string& machine) const {
  return path_ / "config" / machine / "coordinator.toml";
}

Status DeploymentDirectory::apply_overrides(const ConfigOverrides& overrides) {
  FIDELIS_TRY(parse_options(overrides.node_options, *deployment_.mutable_node_options()));
  return parse_options(overrides.coordinator_options, *deployment_.mutable_coordinator_options());
}

Status DeploymentDirectory::write_files(CredentialChange change) {
  const bool has_changed =
      !google::protobuf::util::MessageDifferencer::Equals(deployment_, saved_deployment_);
  // The record comes last: if this is interrupted, the next run sees the change again.
  FIDELIS_TRY(generate_files(*this, has_changed, change));
  if (!has_changed) return {};
  if (saved_deployment_.machines().empty()) FIDELIS_TRY(issue_first_start_tokens());
  google::protobuf::util::JsonPrintOptions options;
  options.add_whitespace = true;
  options.preserve_proto_field_names = true;
  std::string content;
  FIDELIS_CHECK(google::protobuf::util::MessageToJsonString(deployment_, &content, options).ok());
  FIDELIS_TRY(write_file_atomically(path_ / kDeploymentFileName, content, 0644));
  saved_deployment_ = deployment_;
  return {};
}

Status DeploymentDirectory::issue_first_start_tokens() const {
  for (const proto::MachineLayout& machine :
       deployment_.machines() | std::views::filter(&proto::MachineLayout::has_coordinator) |
           std::views::take(kVoterCount)) {
    FIDELIS_TRY(issue_first_start_token(get_coordinator_config_path(machine.name()).parent_path(),
                                        deployment_.cluster_id()));
  }
  return {};
}

proto::NodeLayout& add_node_layout(proto::Deployment& deployment, proto::MachineLayout& machine) {
  proto::NodeLayout& node = *machine.add_nodes();
  uint32_t max_node_id = 0;
  for (const auto& other_machine : deployment.machines()) {
    for (const auto& other : other_machine.nodes())
      max_node_id = std::max(max_node_id, other.node_id());
  }
  node.set_node_id(max_node_id + 1);
  return node;
}

std::string format_machine_address(const proto::MachineLayout& machine, uint32_t port) {
  return HostPort{machine.host(), static_cast<uint16_t>(port)}.format_address();
}

Status check_machine_count(size_t machine_count) {
  if (machine_count >= kVoterCount) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a cluster needs at least {} machines to survive the loss of 3: machines={}",
                    kVoterCount, machine_count);
}

}  // namespace fidelis
