#include "base/large_allocator.h"
#include "cli/command.h"
#include "node/storage_node.h"

namespace fidelis {
namespace {

Status run_node(const std::string& config_path) {
  block_termination_signals();
  delay_memory_return();
  const auto node =
      FIDELIS_TRY(StorageNode::start_node(FIDELIS_TRY(NodeConfig::load_file(config_path))));
  wait_for_termination_signal();
  return {};
}

void add_node_command(CommandLine& command_line) {
  command_line.add_command("node", "Run a storage node until SIGTERM or SIGINT",
                           [&command_line] { return run_node(command_line.get_config_path()); });
}

const CommandRegistration kRegistration(add_node_command);

}  // namespace
}  // namespace fidelis
