#include <unistd.h>

#include "cli/command.h"
#include "cli/output_paths.h"
#include "cli/progress_bar.h"
#include "cli/selection_options.h"
#include "cli/standard_streams.h"
#include "formats/text_output.h"
#include "query/count/count.h"
#include "query/count/count_format.h"

namespace fidelis {
namespace {

struct CountArguments {
  Selection selection;
  CountOptions options;
  bool omits_header = false;
  std::string output_path = "-";
  std::string stats_path;
  size_t memory_limit_bytes = ScanRequest().memory_limit_bytes;
};

Status run_count(const CommandLine& command_line, const CountArguments& arguments) {
  FIDELIS_TRY(check_output_path(arguments.output_path, arguments.stats_path, arguments.selection));
  TextOutput output = FIDELIS_TRY(TextOutput::create_output(arguments.output_path));
  const StatsFile stats_file = FIDELIS_TRY(StatsFile::open_path(arguments.stats_path));
  const std::shared_ptr<Session> session = FIDELIS_TRY(command_line.open_session());
  ScanRequest request = FIDELIS_TRY(resolve_selection(*session, arguments.selection));
  request.memory_limit_bytes = arguments.memory_limit_bytes;
  ScanClient client(session, {.site_cache_bytes = 0});
  const bool lists_carriers = arguments.options.lists_carriers;
  std::string text = arguments.omits_header ? "" : format_count_header(lists_carriers);
  const auto write_alleles = [&](std::span<const AlleleCount> alleles) -> Status {
    for (const AlleleCount& allele : alleles) append_count_row(allele, lists_carriers, text);
    FIDELIS_TRY(output.write_text(text));
    text.clear();
    return {};
  };
  const bool writes_to_terminal = arguments.output_path == "-" && isatty(STDOUT_FILENO) != 0;
  const CountStats stats = FIDELIS_TRY(
      count_alleles(*session, client, std::move(request), arguments.options, write_alleles,
                    writes_to_terminal ? ProgressCallback() : make_progress_bar("count", "sites")));
  FIDELIS_TRY(output.finish_output());
  if (stats.has_withdrawn_samples) print_diagnostic("fidelis: warning: {}\n", kWithdrawalWarning);
  if (stats.has_undeclared_cells) {
    print_diagnostic("fidelis: warning: {}\n", kUndeclaredBatchWarning);
  }
  return stats_file.write_json(format_count_stats_json(stats));
}

void add_count_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<CountArguments>();
  CLI::App& command =
      command_line.add_command("count", "Count alleles and genotypes on the nodes, as TSV",
                               [&, arguments] { return run_count(command_line, *arguments); });
  add_selection_options(command, arguments->selection);
  add_matrix_options(command, arguments->options.matrix);
  add_memory_limit_option(command, arguments->memory_limit_bytes);
  command.option_defaults()->group("Output");
  command.add_flag("--carriers", arguments->options.lists_carriers,
                   "Add a column with the samples that carry the allele");
  command.add_flag("--non-reference", arguments->options.is_non_reference_only,
                   "Keep the alleles that a selected sample carries");
  command.add_flag("-H,--no-header", arguments->omits_header, "Omit the header line");
  command.add_option("-o,--output", arguments->output_path,
                     "Output file, compressed if it ends in .gz; default: stdout");
  command.add_option("--stats", arguments->stats_path, "Write the bytes received to a JSON file");
}

const CommandRegistration kRegistration(add_count_command);

}  // namespace
}  // namespace fidelis
