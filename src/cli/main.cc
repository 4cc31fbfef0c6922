#include <sys/resource.h>

#include <cstdio>
#include <cstdlib>

#include "cli/command.h"

namespace {

/// A client holds a connection to every node, which exceeds the usual soft limit of 1,024.
void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

int main(int argument_count, char** arguments) {
  raise_descriptor_limit();
  CLI::App application("A distributed store for a genotype matrix", "fidelis");
  application.set_version_flag("--version", "fidelis " FIDELIS_VERSION);
  application.require_subcommand(1);
  const char* const environment_path = std::getenv("FIDELIS_CONFIG");
  fidelis::CommandLine command_line(application, environment_path ? environment_path : "");
  fidelis::add_registered_commands(command_line);
  CLI11_PARSE(application, argument_count, arguments);

  const fidelis::Status status = command_line.run_selected_command();
  if (status) return EXIT_SUCCESS;
  fmt::print(stderr, "fidelis: {}\n", status.get_error().message);
  return EXIT_FAILURE;
}
