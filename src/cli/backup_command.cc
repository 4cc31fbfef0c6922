#include <fmt/format.h>

#include "backup/backup_creation.h"
#include "backup/backup_restoration.h"
#include "backup/backup_verification.h"
#include "backup/damage_repair.h"
#include "base/text.h"
#include "cli/command.h"
#include "cli/confirmation.h"
#include "cli/progress_bar.h"
#include "cli/standard_streams.h"
#include "rpc/certificate.h"

namespace fidelis {
namespace {

BackupObserver make_observer(std::string label, std::string unit) {
  return {.notice = [](const std::string& text) { print_diagnostic("fidelis: {}\n", text); },
          .progress = make_progress_bar(std::move(label), std::move(unit))};
}

/// `verb` says what was done with the chunks, and `failure_text` what a failure means.
Status print_report(const BackupReport& report, std::string_view verb,
                    std::string_view failure_text) {
  for (const std::string& failure : report.failures) print_diagnostic("fidelis: {}\n", failure);
  print_diagnostic("Backup of {}: {} batch{}; {} {} chunks, {}\n",
                   format_unix_time(report.unix_seconds), report.batch_count,
                   report.batch_count == 1 ? "" : "es", verb, report.chunk_count,
                   format_byte_count(static_cast<double>(report.size_bytes)));
  if (report.failures.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition, "{}: failure_count={}", failure_text,
                    report.failures.size());
}

void add_directory_argument(CLI::App& command, std::string& directory) {
  command.add_option("DIR", directory, "The backup's directory")
      ->required()
      ->check(refuse_empty_value);
}

void add_create_command(CommandLine& command_line) {
  struct Arguments {
    std::string directory;
    std::vector<std::string> pruned_batch_names;
    std::optional<double> timeout_seconds;
  };
  const auto arguments = std::make_shared<Arguments>();
  const auto run_creation = [&command_line, arguments]() -> Result<BackupReport> {
    CreationOptions options{.directory = arguments->directory,
                            .pruned_batch_names = arguments->pruned_batch_names,
                            .observer = make_observer("backup", "chunks")};
    if (arguments->timeout_seconds)
      options.timeout = convert_from_seconds(*arguments->timeout_seconds);
    return create_backup(*FIDELIS_TRY(command_line.open_session()), options);
  };
  CLI::App& command = command_line.add_command(
      "backup create", "Copy what a backup lacks of the store", [run_creation]() -> Status {
        return print_report(FIDELIS_TRY(run_creation()), "copied",
                            "the backup is updated, but differs from the store");
      });
  add_directory_argument(command, arguments->directory);
  command
      .add_option("--prune-batch", arguments->pruned_batch_names,
                  "Delete the files of this withdrawn or lost batch; can be repeated")
      ->type_name("BATCH")
      ->allow_extra_args(false);
  command
      .add_option("--timeout", arguments->timeout_seconds,
                  "Wait this long without progress for an erasure or for machines; default 120")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.0, 1e9).description(""));
}

void add_verify_command(CommandLine& command_line) {
  const auto directory = std::make_shared<std::string>();
  CLI::App& command = command_line.add_command(
      "backup verify", "Read and check every file of a backup; needs no cluster",
      [directory]() -> Status {
        const Result<BackupReport> report = verify_backup(*directory, make_observer("verify", "B"));
        if (!report) return report.get_error();
        return print_report(*report, "read",
                            "the backup is damaged; delete the damaged files, and run `fidelis "
                            "backup create` to copy them again");
      });
  add_directory_argument(command, *directory);
}

Status confirm_restore(const RestorePlan& plan) {
  print_diagnostic(
      "This restores {} from the backup of {} of cluster {}. It lacks any later withdrawal that "
      "this cluster does not know.\n",
      format_byte_count(static_cast<double>(plan.size_bytes)), format_unix_time(plan.unix_seconds),
      plan.cluster_id);
  for (const std::string& batch : plan.batch_descriptions) print_diagnostic("  {}\n", batch);
  if (read_confirmation()) return {};
  return make_error(ErrorCode::kCancelled, "nothing was restored: answer yes, or pass --yes");
}

void add_restore_command(CommandLine& command_line) {
  struct Arguments {
    std::string directory;
    std::vector<std::string> batch_names;
    std::string backup_origin;
    bool restores_only_damage = false;
    bool is_confirmed = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  const auto run_restore = [&command_line, arguments]() -> Result<BackupReport> {
    RestoreOptions options{.directory = arguments->directory,
                           .batch_names = arguments->batch_names,
                           .observer = make_observer("restore", "B")};
    if (!arguments->backup_origin.empty())
      options.is_same_deployment = arguments->backup_origin == "same-deployment";
    if (!arguments->is_confirmed) options.confirm_plan = confirm_restore;
    const auto session = FIDELIS_TRY(command_line.open_session());
    return arguments->restores_only_damage ? restore_lost_chunks(*session, options)
                                           : restore_backup(session, options);
  };
  CLI::App& command = command_line.add_command(
      "backup restore", "Add what the cluster lacks of a backup", [run_restore]() -> Status {
        return print_report(FIDELIS_TRY(run_restore()), "restored", "the restore is incomplete");
      });
  add_directory_argument(command, arguments->directory);
  command
      .add_option("--batch", arguments->batch_names,
                  "Restore only this batch, also a withdrawn one; can be repeated")
      ->type_name("BATCH")
      ->allow_extra_args(false);
  command
      .add_option("--backup-origin", arguments->backup_origin,
                  "Whether the cluster was deployed again after the backup, if the restore asks")
      ->check(CLI::IsMember({"same-deployment", "other-deployment"}));
  command.add_flag("--damaged-only", arguments->restores_only_damage,
                   "Restore only the chunks that `admin list-damage` lists");
  command.add_flag("--yes", arguments->is_confirmed, "Do not ask for confirmation");
}

const CommandRegistration kRegistration([](CommandLine& command_line) {
  add_create_command(command_line);
  add_verify_command(command_line);
  add_restore_command(command_line);
});

}  // namespace
}  // namespace fidelis
