#include <fmt/format.h>

#include <iostream>

#include "cli/command.h"
#include "cli/progress_bar.h"
#include "client/maintenance/maintenance_client.h"
#include "client/maintenance/status_format.h"
#include "client/maintenance/user_load.h"

namespace fidelis {
namespace {

void add_status_command(CommandLine& command_line) {
  const auto uses_json = std::make_shared<bool>(false);
  command_line
      .add_command("status", "Show machines, redundancy, storage cost and maintenance",
                   [&command_line, uses_json]() -> Status {
                     const auto session = FIDELIS_TRY(command_line.open_session());
                     const auto status = FIDELIS_TRY(fetch_cluster_status(*session));
                     std::cout << (*uses_json ? format_status_json : format_status_text)(status);
                     return {};
                   })
      .add_flag("--json", *uses_json, "Print every field, as JSON");
}

void add_wait_command(CommandLine& command_line) {
  const auto timeout_seconds = std::make_shared<std::optional<double>>();
  command_line
      .add_command("wait", "Wait until every chunk exists on a live machine",
                   [&command_line, timeout_seconds]() -> Status {
                     const auto session = FIDELIS_TRY(command_line.open_session());
                     std::optional<Duration> timeout;
                     if (*timeout_seconds) timeout = convert_from_seconds(**timeout_seconds);
                     return wait_until_settled(*session, timeout,
                                               make_progress_bar("wait", "chunks"));
                   })
      .add_option("--timeout", *timeout_seconds, "Fail after this many seconds; default never")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.0, 1e9).description(""));
}

void add_pause_commands(CommandLine& command_line) {
  const auto make_action = [&command_line](bool is_paused) {
    return [&command_line, is_paused]() -> Status {
      return request_maintenance_pause(*FIDELIS_TRY(command_line.open_session()), is_paused);
    };
  };
  command_line.add_command("admin pause-maintenance", "Stop transposition, repair and scrub",
                           make_action(true));
  command_line.add_command("admin resume-maintenance", "Resume transposition, repair and scrub",
                           make_action(false));
}

void add_scrub_command(CommandLine& command_line) {
  command_line.add_command(
      "admin scrub", "Verify every chunk and every stripe's parity", [&command_line]() -> Status {
        const auto session = FIDELIS_TRY(command_line.open_session());
        const auto status = FIDELIS_TRY(scrub_cluster(*session, make_progress_bar("scrub", "%")));
        std::cout << format_scrub_status(status) << '\n';
        return {};
      });
}

void add_drain_command(CommandLine& command_line) {
  struct Options {
    std::string machine;
    bool is_cancellation = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = command_line.add_command(
      "admin drain", "Move every chunk off a machine", [&command_line, options]() -> Status {
        const auto session = FIDELIS_TRY(command_line.open_session());
        if (options->is_cancellation) return undrain_machine(*session, options->machine);
        return drain_machine(*session, options->machine, make_progress_bar("drain", "chunks"));
      });
  command.add_option("MACHINE", options->machine, "The name that `status` shows")->required();
  command.add_flag("--cancel", options->is_cancellation, "Let the machine receive chunks again");
}

void add_check_stop_command(CommandLine& command_line) {
  const auto machines = std::make_shared<std::vector<std::string>>();
  const auto racks = std::make_shared<std::vector<std::string>>();
  CLI::App& command = command_line.add_command(
      "admin check-stop", "Exit with 0 if stopping these machines fails no scan or ingest",
      [&command_line, machines, racks]() -> Status {
        proto::CheckStopRequest request;
        request.mutable_machines()->Assign(machines->begin(), machines->end());
        request.mutable_racks()->Assign(racks->begin(), racks->end());
        const auto session = FIDELIS_TRY(command_line.open_session());
        const std::vector<std::string> names = FIDELIS_TRY(check_stop(*session, request));
        std::cout << fmt::format("safe to stop: {}\n", fmt::join(names, " "));
        return {};
      });
  command.add_option("MACHINE", *machines, "The names that `status` shows")->delimiter(',');
  command.add_option("--rack", *racks, "All machines of this rack; can be repeated")
      ->type_name("RACK")
      ->allow_extra_args(false);
}

void add_top_command(CommandLine& command_line) {
  struct Options {
    double interval_seconds = 2;
    bool uses_json = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = command_line.add_command(
      "admin top", "Show each user's load on the nodes", [&command_line, options]() -> Status {
        const auto session = FIDELIS_TRY(command_line.open_session());
        const ClusterLoad load = FIDELIS_TRY(
            measure_cluster_load(*session, convert_from_seconds(options->interval_seconds)));
        std::cout << (options->uses_json ? format_load_json : format_load_text)(load);
        return {};
      });
  command.add_option("--interval", options->interval_seconds, "Measure for this long; default 2")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.1, 86400.0).description(""));
  command.add_flag("--json", options->uses_json, "Print JSON");
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  add_status_command(command_line);
  add_wait_command(command_line);
  add_pause_commands(command_line);
  add_scrub_command(command_line);
  add_drain_command(command_line);
  add_check_stop_command(command_line);
  add_top_command(command_line);
});

}  // namespace
}  // namespace fidelis
