#include "base/large_allocator.h"
#include "cli/command.h"
#include "coordinator/coordinator.h"

namespace fidelis {
namespace {

const CommandRegistration kRegistration([](CommandLine& command_line) {
  command_line.add_command("coordinator", "Run a coordinator and its etcd member", [&command_line] {
    // Returning each plan's memory to the kernel adds to the next plans' p99 (journal/catalog.md).
    retain_freed_memory();
    block_termination_signals();
    return run_coordinator(command_line.get_config_path(), wait_for_termination_signal);
  });
});

}  // namespace
}  // namespace fidelis
