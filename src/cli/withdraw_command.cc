#include <fmt/format.h>

#include "cli/command.h"
#include "cli/confirmation.h"
#include "cli/literal_arguments.h"
#include "cli/standard_streams.h"
#include "client/data_management.h"
#include "query/selection/selection.h"

namespace fidelis {
namespace {

struct WithdrawArguments {
  Withdrawal withdrawal;
  std::vector<std::string> sample_names;
  std::optional<std::string> samples_file;
  std::optional<std::string> kept_info_keys;
  bool is_confirmed = false;
};

std::string describe_withdrawal(const proto::WithdrawResponse& scope) {
  std::string text =
      fmt::format("{} sample{}", scope.sample_count(), scope.sample_count() == 1 ? "" : "s");
  if (!scope.erased_info_keys().empty()) {
    text = fmt::format("{}INFO {}", scope.sample_count() == 0 ? "" : text + " and ",
                       fmt::join(scope.erased_info_keys(), ","));
  }
  return fmt::format("{} of {} {}", text, scope.batch_names_size() == 1 ? "batch" : "batches",
                     fmt::join(scope.batch_names(), ", "));
}

Status confirm_withdrawal(const std::vector<std::string>& sample_names,
                          const proto::WithdrawResponse& scope) {
  if (scope.batch_names().empty()) return {};
  print_diagnostic("This erases {} from the store and every freeze, and cannot be undone.\n",
                   describe_withdrawal(scope));
  for (size_t index = 0; index < sample_names.size(); ++index) {
    if (std::ranges::binary_search(scope.former_name_indexes(), index)) continue;
    print_diagnostic("  {}\n", sample_names[index]);
  }
  if (read_confirmation()) return {};
  return make_error(ErrorCode::kCancelled, "nothing was withdrawn: answer yes, or pass --yes");
}

Status run_withdraw(const std::shared_ptr<Session>& session, const WithdrawArguments& arguments) {
  Withdrawal withdrawal = arguments.withdrawal;
  if (!arguments.sample_names.empty()) withdrawal.sample_names = arguments.sample_names;
  if (arguments.samples_file) {
    withdrawal.sample_names = FIDELIS_TRY(
        load_withdrawal_list(*session, *arguments.samples_file, arguments.is_confirmed));
  }
  withdrawal.keeps_no_info_keys = arguments.kept_info_keys == "none";
  if (arguments.kept_info_keys && !withdrawal.keeps_no_info_keys) {
    withdrawal.kept_info_keys = split_name_list(*arguments.kept_info_keys);
  }
  if (!arguments.is_confirmed) {
    withdrawal.confirm_scope = std::bind_front(
        confirm_withdrawal, withdrawal.sample_names.value_or(std::vector<std::string>()));
  }
  const proto::WithdrawResponse scope = FIDELIS_TRY(withdraw_data(session, withdrawal));
  print_diagnostic(
      "{}. `fidelis status` shows when the erasure is complete.\n",
      scope.batch_names().empty() ? "Already withdrawn" : "Withdrew " + describe_withdrawal(scope));
  if (!scope.undecided_info_keys().empty()) {
    print_diagnostic(
        "INFO {} may reveal withdrawn calls, and is hidden but still stored. Run `fidelis withdraw "
        "--keep-info KEYS|none` to return those keys and erase the others.\n",
        fmt::join(scope.undecided_info_keys(), ","));
  }
  return {};
}

void add_withdraw_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<WithdrawArguments>();
  Withdrawal& withdrawal = arguments->withdrawal;
  CLI::App& command = command_line.add_command(
      "withdraw", "Remove samples or a batch for good, and erase their cells",
      [&command_line, arguments]() -> Status {
        return run_withdraw(FIDELIS_TRY(command_line.open_session()), *arguments);
      });
  CLI::Option* batch = command.add_option("--batch", withdrawal.batch_name, "A whole batch");
  CLI::Option* samples =
      add_literal_arguments(command, "SAMPLE", arguments->sample_names, "Samples")->excludes(batch);
  command.add_option("-S,--samples-file", arguments->samples_file, "Samples in a list or table")
      ->type_name("FILE")
      ->excludes(batch)
      ->excludes(samples);
  command
      .add_option("--keep-info", arguments->kept_info_keys,
                  "Keep these INFO keys of the samples' batches, and erase the other hidden ones; "
                  "without samples, of every batch that awaits this decision")
      ->type_name("KEYS|none")
      ->excludes(batch);
  command.add_flag("--allow-reused-names", withdrawal.allows_reused_names,
                   "Accept a name that was withdrawn before and now belongs to a later batch");
  command.add_flag("--yes", arguments->is_confirmed, "Do not ask for confirmation");
}

const CommandRegistration kRegistration(add_withdraw_command);

}  // namespace
}  // namespace fidelis
