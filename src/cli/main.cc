#include <cstdlib>
#include <memory>

#include "base/allocation_failure.h"
#include "base/files.h"
#include "cli/argument_parser.h"
#include "cli/command.h"
#include "cli/help_formatter.h"
#include "cli/standard_streams.h"
#include "cli/terminate_handler.h"

int main(int argument_count, char** arguments) {
  fidelis::reserve_standard_descriptors();
  fidelis::install_terminate_handler();
  fidelis::raise_descriptor_limit();
  CLI::App application("A distributed store for a genotype matrix", "fidelis");
  application.formatter(std::make_shared<fidelis::HelpFormatter>());
  application.set_version_flag("--version", "fidelis " FIDELIS_VERSION);
  application.require_subcommand(1);
  fidelis::CommandLine command_line(application);
  fidelis::add_registered_commands(command_line);
  try {
    fidelis::parse_arguments(application, std::span(arguments, argument_count));
  } catch (const CLI::ParseError& error) {
    return application.exit(error);
  }

  const fidelis::Status status =
      fidelis::catch_allocation_failure([&] { return command_line.run_selected_command(); });
  if (status) return EXIT_SUCCESS;
  fidelis::print_diagnostic("fidelis: {}\n",
                            fidelis::explain_allocation_error(status.get_error()).message);
  return EXIT_FAILURE;
}
