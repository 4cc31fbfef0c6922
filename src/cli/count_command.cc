#include <set>

#include "cli/command.h"
#include "cli/output_paths.h"
#include "cli/progress_bar.h"
#include "cli/query_process.h"
#include "cli/sample_table_output.h"
#include "cli/selection_options.h"
#include "cli/table_arguments.h"
#include "formats/text_output.h"
#include "query/output/count/count.h"
#include "query/output/count/count_format.h"
#include "query/output/query_estimate.h"
#include "query/output/samples/sample_counts.h"
#include "query/selection/query_start.h"
#include "query/selection/shard_selection.h"

namespace fidelis {
namespace {

struct CountArguments : TableArguments {
  CountOptions options;
  std::optional<std::string> groups_path;
  std::string group_column;
  bool counts_per_sample = false;
  bool is_dry_run = false;
};

Result<CountStats> write_sample_counts(ScanClient& client, const CountArguments& arguments,
                                       TextOutput& output) {
  const auto sum_counts = [&](ScanRequest request) -> Result<SampleSumTable> {
    FIDELIS_TRY(arguments.configure_request(request));
    return sum_samples(
        client, std::move(request),
        {.matrix = arguments.options.matrix, .progress = make_progress_bar("count", "sites")});
  };
  const SampleSumTable table =
      FIDELIS_TRY(start_query(client.get_session(), arguments.selection, sum_counts));
  FIDELIS_TRY(write_sample_table(arguments, table, format_sample_count_header(),
                                 std::bind_front(append_sample_count_row, std::cref(table)),
                                 output));
  return table.stats;
}

Status run_count(const CommandLine& command_line, const CountArguments& arguments,
                 StatsFile& stats_file) {
  FIDELIS_TRY(check_output_path(arguments.output_path, arguments.stats_path, arguments.selection,
                                arguments.groups_path.value_or("")));
  TextOutput output = FIDELIS_TRY(TextOutput::create_output(arguments.output_path));
  stats_file = FIDELIS_TRY(StatsFile::open_path(arguments.stats_path));
  const unsigned thread_count = arguments.choose_thread_count();
  limit_freed_memory(arguments.memory_limit_bytes);
  const std::shared_ptr<Session> session = FIDELIS_TRY(command_line.open_session(thread_count));
  CountOptions options = arguments.options;
  if (arguments.groups_path) {
    options.groups = std::make_shared<SampleList>(FIDELIS_TRY(
        load_sample_table(*session, *arguments.groups_path, SampleColumns::kNameAndGroup,
                          arguments.selection.freeze_name.value_or(""), arguments.group_column)));
  }
  const auto configure_request = [&](ScanRequest& request) -> Status {
    FIDELIS_TRY(
        select_grouped_samples(*session, arguments.selection, options.groups.get(), request));
    return arguments.configure_request(request);
  };
  ScanClient client(session, make_query_client_options(arguments.memory_limit_bytes, thread_count));
  if (arguments.is_dry_run) {
    const size_t group_count =
        options.groups
            ? std::set(options.groups->groups.begin(), options.groups->groups.end()).size()
            : 1;
    return print_estimate(start_query(
        *session, arguments.selection, [&](ScanRequest request) -> Result<QueryEstimate> {
          FIDELIS_TRY(configure_request(request));
          return estimate_count(client, std::move(request), options.matrix, group_count);
        }));
  }
  if (arguments.counts_per_sample) {
    return stats_file.write_json(
        format_count_stats_json(FIDELIS_TRY(write_sample_counts(client, arguments, output))));
  }
  const auto open_scan = [&](ScanRequest request) -> Result<CountScan> {
    FIDELIS_TRY(configure_request(request));
    return CountScan::open_scan(client, std::move(request), options);
  };
  CountScan scan = FIDELIS_TRY(start_query(*session, arguments.selection, open_scan));
  const bool lists_carriers = arguments.options.lists_carriers;
  std::string text = arguments.omits_header
                         ? ""
                         : format_shard_header(scan.get_plan().shard) +
                               format_count_header(lists_carriers, options.groups != nullptr);
  const auto write_alleles = [&](std::span<const AlleleCount> alleles) -> Status {
    for (const AlleleCount& allele : alleles) append_count_row(allele, lists_carriers, text);
    FIDELIS_TRY(output.write_text(text));
    text.clear();
    return {};
  };
  const CountStats stats =
      FIDELIS_TRY(scan.run_scan(write_alleles, arguments.make_progress_callback("count")));
  FIDELIS_TRY(output.finish_output());
  print_count_warnings(stats);
  return stats_file.write_json(format_count_stats_json(stats));
}

void add_count_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<CountArguments>();
  CLI::App& command = command_line.add_command(
      "count", "Count alleles and genotypes on the nodes, as TSV", [&, arguments] {
        return run_with_stats_file(
            [&](StatsFile& file) { return run_count(command_line, *arguments, file); });
      });
  arguments->add_options(command, arguments->options.matrix);
  command
      .add_option_function<std::string>(
          "--groups", [arguments](const std::string& path) { arguments->groups_path = path; },
          "Table of samples and groups; gives each allele a row per group")
      ->type_name("FILE");
  command
      .add_option("--group-column", arguments->group_column,
                  "The column of --groups that has the groups")
      ->type_name("NAME")
      ->check(refuse_empty_value)
      ->needs("--groups");
  command.add_flag("--carriers", arguments->options.lists_carriers,
                   "Add a column with the samples that carry the allele");
  command.add_flag("--non-reference", arguments->options.is_non_reference_only,
                   "Keep the alleles that a selected sample carries");
  command
      .add_flag("--per-sample", arguments->counts_per_sample,
                "Count each sample's genotypes over the alleles, in place of each allele's")
      ->excludes("--groups", "--carriers", "--non-reference");
  add_dry_run_option(command, arguments->is_dry_run)->excludes("--per-sample");
}

const CommandRegistration kRegistration(add_count_command);

}  // namespace
}  // namespace fidelis
