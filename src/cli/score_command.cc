#include "cli/command.h"
#include "cli/output_paths.h"
#include "cli/progress_bar.h"
#include "cli/query_process.h"
#include "cli/sample_table_output.h"
#include "query/output/samples/score.h"

namespace fidelis {
namespace {

struct ScoreArguments : TableArguments {
  MatrixOptions matrix;
};

Status run_score(const CommandLine& command_line, const ScoreArguments& arguments,
                 StatsFile& stats_file) {
  FIDELIS_TRY(check_output_path(arguments.output_path, arguments.stats_path, arguments.selection));
  TextOutput output = FIDELIS_TRY(TextOutput::create_output(arguments.output_path));
  stats_file = FIDELIS_TRY(StatsFile::open_path(arguments.stats_path));
  const unsigned thread_count = arguments.choose_thread_count();
  limit_freed_memory(arguments.memory_limit_bytes);
  const auto session = FIDELIS_TRY(command_line.open_session(thread_count));
  ScanClient client(session, make_query_client_options(arguments.memory_limit_bytes, thread_count));
  const ScoreTable table = FIDELIS_TRY(compute_scores(
      client, arguments.selection,
      [&](ScanRequest& request) { return arguments.configure_request(request); },
      {.matrix = arguments.matrix, .progress = make_progress_bar("score", "sites")}));
  FIDELIS_TRY(write_sample_table(arguments, table.sums, kScoreHeader,
                                 std::bind_front(append_score_row, std::cref(table)), output));
  return stats_file.write_json(format_score_stats_json(table));
}

void add_score_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<ScoreArguments>();
  CLI::App& command = command_line.add_command(
      "score", "Sum weighted alleles for each sample on the nodes, as TSV", [&, arguments] {
        return run_with_stats_file(
            [&](StatsFile& file) { return run_score(command_line, *arguments, file); });
      });
  command
      .add_option_function<std::string>(
          "--weights",
          [arguments](const std::string& path) { arguments->selection.variants_file = path; },
          "A PGS Catalog file, or a table of variants, effect alleles and weights")
      ->type_name("FILE")
      ->required();
  arguments->add_options(command, arguments->matrix);
  // The weights select the variants, of all batches.
  for (const char* name : {"--variants", "--variants-file", "--all-sites"})
    command.remove_option(command.get_option(name));
  command.get_option("--force-variants")
      ->description("Only warn about weights that are repeated, or match no variant or several");
}

const CommandRegistration kRegistration(add_score_command);

}  // namespace
}  // namespace fidelis
