#include "backup/batch_restripe.h"
#include "base/text.h"
#include "cli/command.h"
#include "cli/confirmation.h"
#include "cli/progress_bar.h"
#include "cli/standard_streams.h"

namespace fidelis {
namespace {

struct Arguments {
  std::vector<std::string> batch_names;
  std::optional<double> timeout_seconds;
  std::optional<uint32_t> min_rack_margin;
  std::string node_config_path;
  bool is_confirmed = false;
};

Status confirm_plans(std::span<const BatchRestripePlan> plans, bool is_confirmed) {
  const auto format_bytes = [](uint64_t size_bytes) {
    return format_byte_count(static_cast<double>(size_bytes));
  };
  print_diagnostic("This copies each of these batches, and then deletes its former stripes.\n");
  for (const BatchRestripePlan& plan : plans) {
    print_diagnostic(
        "  \"{}\": {} of data, from {} to {} data chunks per stripe, and from {} to {} of parity\n",
        plan.batch_name, format_bytes(plan.data_bytes), plan.current.data_slot_count,
        plan.planned.data_slot_count, format_bytes(plan.current.parity_bytes),
        format_bytes(plan.planned.parity_bytes));
  }
  if (is_confirmed || read_confirmation()) return {};
  return make_error(ErrorCode::kCancelled, "nothing was restriped: answer yes, or pass --yes");
}

Result<std::shared_ptr<Session>> open_node_session(const std::string& config_path) {
  const ConfigFile file = FIDELIS_TRY(ConfigFile::load_file(config_path));
  return Session::create_session(FIDELIS_TRY(SessionConfig::parse_config(file)));
}

Status run_restripe(CommandLine& command_line, const Arguments& arguments) {
  RestripeOptions options{
      .batch_names = arguments.batch_names,
      .confirm_plans = [&](auto plans) { return confirm_plans(plans, arguments.is_confirmed); },
      .min_rack_margin = arguments.min_rack_margin,
      .observer = {.progress = make_progress_bar("restripe", "B")}};
  if (arguments.timeout_seconds) options.timeout = convert_from_seconds(*arguments.timeout_seconds);
  const auto session = FIDELIS_TRY(arguments.node_config_path.empty()
                                       ? command_line.open_session()
                                       : open_node_session(arguments.node_config_path));
  const size_t batch_count = FIDELIS_TRY(restripe_batches(*session, options));
  print_diagnostic("Restriped {} batch{}\n", batch_count, batch_count == 1 ? "" : "es");
  return {};
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = command_line.add_command(
      "admin restripe", "Rewrite batches with stripes as wide as the cluster now allows",
      [&command_line, arguments] { return run_restripe(command_line, *arguments); });
  command
      .add_option("--batch", arguments->batch_names, "Restripe only this batch; can be repeated")
      ->type_name("BATCH")
      ->allow_extra_args(false);
  command
      .add_option(
          "--timeout", arguments->timeout_seconds,
          "Wait this long without progress for a chunk or for the second layout; default 600")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.0, 1e9).description(""));
  command
      .add_option("--min-rack-margin", arguments->min_rack_margin,
                  "Let a batch's rack margin fall to this; by default it may not fall")
      ->type_name("COUNT");
  command
      .add_option("--node-config", arguments->node_config_path,
                  "Use this node's certificate, which can read chunks that await an erasure")
      ->type_name("FILE")
      ->check(refuse_empty_value);
  command.add_flag("--yes", arguments->is_confirmed, "Do not ask for confirmation");
});

}  // namespace
}  // namespace fidelis
