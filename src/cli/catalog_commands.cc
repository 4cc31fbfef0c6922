// `samples`, `batches`, `freeze` and `admin recover-catalog`.

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/standard_streams.h"
#include "client/data_management.h"
#include "executor/catalog_queries.h"
#include "model/declaration_lines.h"

namespace fidelis {
namespace {

using Json = nlohmann::ordered_json;

std::string format_time(int64_t unix_seconds) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%SZ}", fmt::gmtime(static_cast<time_t>(unix_seconds)));
}

std::string format_cell(const Json& value) {
  if (value.is_string()) return value;
  if (!value.is_array()) return value.dump();
  return fmt::format("{}", fmt::join(value.get<std::vector<std::string>>(), ","));
}

/// Prints an array of strings or objects as JSON, or else as tab-separated lines.
void print_rows(const Json& rows, bool prints_json) {
  if (prints_json) {
    std::cout << rows.dump(2, ' ', false, Json::error_handler_t::replace) << '\n';
  } else {
    for (const Json& row : rows) {
      std::vector<std::string> cells;
      std::ranges::transform(row, std::back_inserter(cells), format_cell);
      std::cout << fmt::format("{}\n", fmt::join(cells, "\t"));
    }
  }
}

struct ListOptions {
  std::vector<std::string> batch_names;
  std::string freeze_name;
  bool prints_json = false;
};

Status print_samples(Session& session, const ListOptions& options) {
  print_rows(FIDELIS_TRY(list_samples(session, options.batch_names, options.freeze_name)),
             options.prints_json);
  return {};
}

Status print_batches(Session& session, const ListOptions& options) {
  Json rows = Json::array();
  for (const proto::BatchSummary& batch : FIDELIS_TRY(list_batches(session, options.freeze_name))) {
    rows.push_back({{"name", batch.name()},
                    {"sample_count", batch.sample_count()},
                    {"site_count", batch.site_count()},
                    {"withdrawn_sample_count", batch.withdrawn_sample_count()},
                    {"input_size_bytes", batch.input_size_bytes()},
                    {"commit_time", format_time(batch.commit_unix_seconds())},
                    {"fields", batch.format_keys()}});
    if (!options.prints_json) continue;
    const std::string_view policy_name = get_policy_name(batch.unlisted_policy());
    const uint64_t range_count = batch.callable_range_count();
    rows.back()["unlisted"] = policy_name.empty() ? Json() : Json(policy_name);
    rows.back()["callable"] = range_count == 0 ? Json() : Json{{"range_count", range_count}};
  }
  print_rows(rows, options.prints_json);
  return {};
}

Status print_freezes(Session& session, const ListOptions& options) {
  Json rows = Json::array();
  for (const proto::FreezeSummary& freeze : FIDELIS_TRY(list_freezes(session))) {
    rows.push_back({{"name", freeze.name()},
                    {"sample_count", freeze.sample_count()},
                    {"creation_time", format_time(freeze.creation_unix_seconds())},
                    {"batches", freeze.batch_names()}});
  }
  print_rows(rows, options.prints_json);
  return {};
}

Status run_freeze_create(Session& session, const std::string& name) {
  const proto::FreezeSummary freeze = FIDELIS_TRY(create_freeze(session, name));
  print_diagnostic("Created freeze {}: batch_count={} sample_count={}\n", name,
                   freeze.batch_names_size(), freeze.sample_count());
  return {};
}

struct RecoverOptions {
  bool allows_incomplete = false;
  std::vector<std::string> chosen_contents;
  double timeout_seconds = 600;
};

Status run_recover_catalog(Session& session, const RecoverOptions& options) {
  // A second coordinator starts the recovery over, so it is asked only after long inactivity.
  constexpr Duration kInactivityTimeout = 3s;
  proto::RecoverCatalogRequest request;
  request.set_allows_incomplete(options.allows_incomplete);
  for (const std::string& content : options.chosen_contents) {
    if (content.size() != 16 ||
        content.find_first_not_of("0123456789abcdefABCDEF") != std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--choose-content \"{}\": expected the 16 hexadecimal digits that a "
                        "recovery has printed after content=",
                        content);
    }
    request.add_chosen_origin_ids(std::stoull(content, nullptr, 16));
  }
  const auto response = FIDELIS_TRY(session.call_coordinator<proto::RecoverCatalogResponse>(
      request, convert_from_seconds(options.timeout_seconds), kInactivityTimeout));
  for (const std::string& warning : response.warnings()) {
    print_diagnostic("warning: {}\n", warning);
  }
  if (response.was_behind()) {
    print_diagnostic("Recovered the catalog: event_count={} batch_count={} stripe_count={}\n",
                     response.event_count(), response.batch_count(), response.stripe_count());
  } else {
    print_diagnostic("The catalog has every record on the nodes; nothing was changed.\n");
  }
  return {};
}

/// Adds a command that runs `action` with a session and with the returned options.
template <typename Options>
std::pair<CLI::App&, Options&> add_client_command(CommandLine& command_line,
                                                  const std::string& path,
                                                  const std::string& description,
                                                  Status (*action)(Session&, const Options&)) {
  const auto options = std::make_shared<Options>();
  return {command_line.add_command(path, description,
                                   [&command_line, options, action]() -> Status {
                                     return action(*FIDELIS_TRY(command_line.open_session()),
                                                   *options);
                                   }),
          *options};
}

void add_list_commands(CommandLine& command_line) {
  const auto add_list_command = [&](const std::string& path, const std::string& description,
                                    Status (*action)(Session&, const ListOptions&)) {
    const auto [command, options] = add_client_command(command_line, path, description, action);
    command.add_flag("--json", options.prints_json, "Print JSON");
    return std::pair<CLI::App&, ListOptions&>(command, options);
  };
  const auto [samples, sample_options] =
      add_list_command("samples", "List the sample names, one per line", print_samples);
  samples.add_option("--batch", sample_options.batch_names, "Only these batches")->delimiter(',');
  samples.add_option("--freeze", sample_options.freeze_name, "Only this freeze's samples")
      ->check(refuse_empty_value);
  const auto [batches, batch_options] = add_list_command(
      "batches",
      "List the batches: name, samples, sites, withdrawn samples, input bytes, commit time, fields",
      print_batches);
  batches.add_option("--freeze", batch_options.freeze_name, "Only this freeze's batches")
      ->check(refuse_empty_value);
  add_list_command("freeze list", "List the freezes: name, samples, creation time, batches",
                   print_freezes);
}

void add_change_commands(CommandLine& command_line) {
  const auto [freeze, name] = add_client_command(
      command_line, "freeze create", "Name the current set of batches", run_freeze_create);
  freeze.add_option("NAME", name, "The name for --freeze")->required();

  const auto [recover, recover_options] = add_client_command(
      command_line, "admin recover-catalog",
      "Rebuild a lost or outdated catalog from the records on the nodes", run_recover_catalog);
  recover.add_flag("--allow-incomplete", recover_options.allows_incomplete,
                   "Continue without missing machines, records or stripes. A lost record may be "
                   "a withdrawal or a revocation, which must then be repeated");
  recover
      .add_option("--choose-content", recover_options.chosen_contents,
                  "The contents to restore for the stripes that a recovery has reported as "
                  "ambiguous. Maintenance then deletes the other contents")
      ->delimiter(',');
  recover.add_option("--timeout", recover_options.timeout_seconds, "Seconds")
      ->check(CLI::Range(1.0, 1e6))
      ->capture_default_str();
}

const CommandRegistration kListRegistration(add_list_commands);
const CommandRegistration kChangeRegistration(add_change_commands);

}  // namespace
}  // namespace fidelis
