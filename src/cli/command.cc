#include "cli/command.h"

#include <fmt/format.h>

#include <csignal>
#include <map>
#include <vector>

#include "base/text.h"
#include "cli/standard_streams.h"

namespace fidelis {
namespace {

std::vector<void (*)(CommandLine&)>& get_registrations() {
  static std::vector<void (*)(CommandLine&)> registrations;
  return registrations;
}

CLI::App& get_or_add_group(CLI::App& application, const std::string& name) {
  for (CLI::App* command : application.get_subcommands({})) {
    if (command->get_name() == name) return *command;
  }
  const std::map<std::string, std::string> descriptions = {
      {"admin", "Control maintenance and recovery"},
      {"backup", "Copy the store to a directory, and back"},
      {"cluster", "Set up, start or stop a cluster"},
      {"freeze", "Name the current set of batches"},
      {"genes", "Manage the gene names that --gene accepts"},
      {"user", "Manage users and their certificates"},
  };
  const auto description = descriptions.find(name);
  return *application
              .add_subcommand(name, description == descriptions.end() ? "" : description->second)
              ->require_subcommand(1);
}

void add_config_option(CLI::App& command, std::string& config_path) {
  command.add_option("--config", config_path, "Configuration file; default $FIDELIS_CONFIG")
      ->check(refuse_empty_value);
}

/// CLI11 says only that a subcommand is required, also when one is misspelled.
std::string describe_parse_error(const CLI::App* application, const CLI::Error& error) {
  const CLI::App* group = application;
  while (!group->get_subcommands().empty()) group = group->get_subcommands().front();
  std::vector<std::string> names;
  for (const CLI::App* command : group->get_subcommands({})) names.push_back(command->get_name());
  if (names.empty() || error.get_name() != "RequiredError") {
    return CLI::FailureMessage::simple(application, error);
  }
  const std::vector<std::string> arguments = group->remaining();
  const std::string problem = arguments.empty()
                                  ? "a command is required"
                                  : fmt::format("unknown command \"{}\"{}", arguments[0],
                                                suggest_near_match(arguments[0], names));
  std::ranges::sort(names);
  return fmt::format("fidelis: {}\nCommands: {}\n", problem, fmt::join(names, ", "));
}

sigset_t get_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  return signals;
}

}  // namespace

CommandLine::CommandLine(CLI::App& application) : application_(application) {
  add_config_option(application, config_path_);
  application.failure_message(describe_parse_error);
}

CLI::App& CommandLine::add_command(const std::string& path, const std::string& description,
                                   std::function<Status()> action) {
  const size_t separator = path.find(' ');
  CLI::App& parent = separator == std::string::npos
                         ? application_
                         : get_or_add_group(application_, path.substr(0, separator));
  CLI::App& command = *parent.add_subcommand(path.substr(separator + 1), description);
  add_config_option(command, config_path_);
  command.callback([this, action = std::move(action)] { selected_action_ = action; });
  return command;
}

Result<std::shared_ptr<Session>> CommandLine::open_session(unsigned worker_thread_count) const {
  return Session::create_session(FIDELIS_TRY(SessionConfig::load_file(config_path_)),
                                 choose_io_thread_count(worker_thread_count));
}

Status CommandLine::run_selected_command() const {
  FIDELIS_TRY(selected_action_());
  return flush_standard_output();
}

std::string refuse_empty_value(const std::string& value) {
  return value.empty() ? "the value is empty" : "";
}

CommandRegistration::CommandRegistration(void (*add_commands)(CommandLine&)) noexcept {
  get_registrations().push_back(add_commands);
}

void add_registered_commands(CommandLine& command_line) {
  for (const auto add_commands : get_registrations()) add_commands(command_line);
}

void block_termination_signals() {
  const sigset_t signals = get_termination_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

void wait_for_termination_signal() {
  const sigset_t signals = get_termination_signals();
  int signal_number = 0;
  sigwait(&signals, &signal_number);
}

}  // namespace fidelis
