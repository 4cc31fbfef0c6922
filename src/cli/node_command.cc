#include "base/large_allocator.h"
#include "base/log.h"
#include "cli/command.h"
#include "node/node_runner.h"

namespace fidelis {
namespace {

constexpr Duration kDirectoryCheckInterval = 1s;

Status run_node(const std::filesystem::path& config_path,
                const std::filesystem::path& state_directory) {
  block_termination_signals();
  delay_memory_return();
  NodeRunner runner(
      FIDELIS_TRY(NodeConfig::load_file(config_path)),
      state_directory.empty() ? absolute(config_path).parent_path() : state_directory);
  FIDELIS_TRY(runner.start_node());
  const PeriodicTask directory_task(kDirectoryCheckInterval, [&runner] {
    if (const Status status = runner.follow_directory(); !status) {
      log_error("cannot restart the node: {}", status.get_error().message);
    }
  });
  wait_for_termination_signal();
  return {};
}

void add_node_command(CommandLine& command_line) {
  const auto state_directory = std::make_shared<std::string>();
  command_line
      .add_command("node", "Run a storage node until SIGTERM or SIGINT",
                   [&command_line, state_directory] {
                     return run_node(command_line.get_config_path(), *state_directory);
                   })
      .add_option("--state-directory", *state_directory,
                  "Where the node records its disk's mount point; default beside the --config file")
      ->type_name("DIR")
      ->check(CLI::Validator(CLI::ExistingDirectory).description(""));
}

const CommandRegistration kRegistration(add_node_command);

}  // namespace
}  // namespace fidelis
