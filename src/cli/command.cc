#include "cli/command.h"

#include <csignal>
#include <map>
#include <vector>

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
  command.add_option("--config", config_path, "Configuration file; default $FIDELIS_CONFIG");
}

sigset_t get_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  return signals;
}

}  // namespace

CommandLine::CommandLine(CLI::App& application, std::string default_config_path)
    : application_(application), config_path_(std::move(default_config_path)) {
  add_config_option(application, config_path_);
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

Result<std::shared_ptr<Session>> CommandLine::open_session() const {
  return Session::create_session(FIDELIS_TRY(SessionConfig::load_file(config_path_)),
                                 Session::get_default_io_thread_count());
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
