#include <regex>

#include "cli/command.h"
#include "cli/deployment/inventory.h"
#include "cli/deployment/local_cluster.h"
#include "cli/standard_streams.h"
#include "etcd/etcd_config.h"

namespace fidelis {
namespace {

void add_override_options(CLI::App& command, ConfigOverrides& overrides) {
  command
      .add_option("--node-option", overrides.node_options,
                  "Set a key in every node's configuration; an empty VALUE restores the default")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command
      .add_option("--coordinator-option", overrides.coordinator_options,
                  "The same for every coordinator")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
}

std::string quote_for_shell(const std::string& text) {
  if (std::regex_match(text, std::regex(R"([\w./-]+)"))) return text;
  return "'" + std::regex_replace(text, std::regex("'"), R"('\'')") + "'";
}

void add_up_command(CommandLine& command_line) {
  const auto path = std::make_shared<std::string>();
  const auto options = std::make_shared<LocalClusterOptions>();
  CLI::App& command = command_line.add_command(
      "cluster up", "Start a local cluster, or those of its processes that are not running",
      [=]() -> Status {
        FIDELIS_TRY(start_local_cluster(*path, *options));
        print_diagnostic("export FIDELIS_CONFIG={}\n",
                         quote_for_shell(std::filesystem::absolute(*path) / "client.toml"));
        return {};
      });
  command.add_option("DIR", *path, "Holds the cluster's configuration, data and logs")->required();
  command.add_option("--machines", options->machine_count, "At least 7; default 24. It can grow")
      ->check(CLI::Range(0, 10000));
  command.add_option("--nodes-per-machine", options->nodes_per_machine, "Default 1")
      ->check(CLI::Range(1, 1000));
  command
      .add_option("--racks", options->rack_count,
                  "Put machine I in rack-(I mod N), also in an existing cluster")
      ->type_name("N")
      ->check(CLI::Range(1, 10000));
  command.add_option("--only", options->selected_machines, "Start only these machines")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_flag("--wait,!--no-wait", options->waits_until_ready,
                   "Wait until the cluster is ready (default)");
  command.add_option("--timeout", options->timeout_seconds, "Seconds to wait")
      ->capture_default_str();
  add_override_options(command, options->overrides);
}

struct ConfigureArguments {
  std::string inventory_file;
  std::string output_directory;
  std::optional<std::string> metrics_host;
  InventoryOptions inventory;
  ConfigOverrides overrides;
};

Status configure_cluster(const ConfigureArguments& arguments) {
  auto directory =
      FIDELIS_TRY(DeploymentDirectory::open_directory(arguments.output_directory, true));
  proto::Deployment& deployment = directory.get_deployment();
  if (deployment.is_local()) {
    return make_error(ErrorCode::kFailedPrecondition, "{} holds a cluster made by `cluster up`",
                      arguments.output_directory);
  }
  if (arguments.metrics_host) deployment.set_metrics_host(*arguments.metrics_host);
  FIDELIS_TRY(directory.apply_overrides(arguments.overrides));
  FIDELIS_TRY(merge_inventory(arguments.inventory_file, arguments.inventory, deployment));
  const std::filesystem::path client_path = directory.get_path() / "client.toml";
  const Result<SessionConfig> previous = SessionConfig::load_file(client_path);
  FIDELIS_TRY(directory.write_files());
  print_diagnostic("configured {} machines; copy {}/config/NAME/ to /etc/fidelis/ on each\n",
                   deployment.machines_size(), arguments.output_directory);
  const Result<SessionConfig> current = SessionConfig::load_file(client_path);
  if (previous && current &&
      (previous->coordinator_addresses != current->coordinator_addresses ||
       previous->standby_addresses != current->standby_addresses)) {
    print_diagnostic(
        "`coordinators` and `standby_coordinators` have changed; copy them from {} to each user's "
        "client.toml\n",
        client_path.string());
  }
  return {};
}

void add_configure_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<ConfigureArguments>();
  CLI::App& command = command_line.add_command(
      "cluster configure", "Turn an inventory into certificates and per-host configuration",
      [=] { return configure_cluster(*arguments); });
  command
      .add_option("INVENTORY", arguments->inventory_file,
                  "Lines of NAME ADDRESS DIRECTORY...; a header row can add the column `rack`")
      ->required();
  command
      .add_option("--output-directory", arguments->output_directory,
                  "Use the same one again to add hosts or disks")
      ->required();
  command
      .add_option("--state-directory", arguments->inventory.state_directory,
                  "Where new coordinators keep etcd's data and the audit log")
      ->capture_default_str();
  command.add_option("--base-port", arguments->inventory.base_port, "The first port on each host")
      ->check(CLI::Range(1, 60000))
      ->capture_default_str();
  command
      .add_option("--coordinators", arguments->inventory.coordinator_count,
                  "How many hosts run one, taken from the racks in turn: 7 voters, and standbys")
      ->check(CLI::Range(kVoterCount, 10000))
      ->capture_default_str();
  command.add_option("--metrics-host", arguments->metrics_host,
                     "Where metrics and the status page listen; default 127.0.0.1");
  add_override_options(command, arguments->overrides);
}

Status change_credentials(const std::string& path, CredentialChange change) {
  return FIDELIS_TRY(DeploymentDirectory::open_directory(path, false)).write_files(change);
}

void add_rotate_command(CommandLine& command_line) {
  const auto path = std::make_shared<std::string>();
  const auto finishes = std::make_shared<bool>(false);
  CLI::App& command = command_line.add_command(
      "cluster rotate-root", "Replace the root key, and renew the certificates that it signed",
      [=] {
        return change_credentials(*path, *finishes ? CredentialChange::kRemoveFormerRoots
                                                   : CredentialChange::kRotateRoot);
      });
  command.add_option("DIR", *path, "Made by `cluster up` or `cluster configure`")->required();
  command.add_flag("--finish", *finishes,
                   "Stop trusting the former roots, once all users have run `user renew`");
}

void add_cluster_commands(CommandLine& command_line) {
  const auto path = std::make_shared<std::string>();
  add_up_command(command_line);
  command_line
      .add_command("cluster down", "Stop a local cluster and keep its data",
                   [=] { return stop_local_cluster(*path); })
      .add_option("DIR", *path, "As given to `cluster up`")
      ->required();
  add_configure_command(command_line);
  add_rotate_command(command_line);
  command_line
      .add_command("cluster renew", "Renew the servers' and the administrator's certificates",
                   [=] { return change_credentials(*path, CredentialChange::kRenew); })
      .add_option("DIR", *path, "Made by `cluster up` or `cluster configure`")
      ->required();
}

const CommandRegistration kRegistration(add_cluster_commands);

}  // namespace
}  // namespace fidelis
