#include "cli/command.h"
#include "coordinator/coordinator.h"

namespace fidelis {
namespace {

const CommandRegistration kRegistration([](CommandLine& command_line) {
  command_line.add_command("coordinator", "Run a coordinator and its etcd member", [&command_line] {
    block_termination_signals();
    return run_coordinator(command_line.get_config_path(), wait_for_termination_signal);
  });
});

}  // namespace
}  // namespace fidelis
