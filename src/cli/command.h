#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <string>

#include "base/result.h"
#include "base/thread_pool.h"
#include "executor/session.h"

namespace fidelis {

/// Builds the command tree, and holds what all commands share.
class CommandLine {
 public:
  explicit CommandLine(CLI::App& application);

  /// Adds the command at `path`, such as "view" or "admin scrub", with the option --config.
  /// `action` runs after parsing; its error is printed and makes the exit code 1. Add the
  /// command's options to the result.
  CLI::App& add_command(const std::string& path, const std::string& description,
                        std::function<Status()> action);

  /// Returns --config, else $FIDELIS_CONFIG, else "".
  std::filesystem::path get_config_path() const { return resolve_config_path(config_path_); }
  /// The session has enough I/O threads for `worker_thread_count` decoders or encoders.
  Result<std::shared_ptr<Session>> open_session(
      unsigned worker_thread_count = get_cpu_count()) const;
  /// Also fails when the command's output to std::cout is incomplete.
  Status run_selected_command() const;

 private:
  CLI::App& application_;
  std::string config_path_;
  std::function<Status()> selected_action_;
};

/// A CLI11 check for an option whose empty value, such as an unset shell variable, would otherwise
/// select the default.
std::string refuse_empty_value(const std::string& value);

/// A namespace-scope constant of this type adds a source file's commands to the program.
struct CommandRegistration {
  explicit CommandRegistration(void (*add_commands)(CommandLine&)) noexcept;
};

/// Adds the commands of every CommandRegistration.
void add_registered_commands(CommandLine& command_line);

/// Blocks until SIGTERM or SIGINT. A server calls block_termination_signals() before it starts
/// any thread.
void block_termination_signals();
void wait_for_termination_signal();

}  // namespace fidelis
