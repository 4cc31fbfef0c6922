#include <utility>

#include "cli/command.h"
#include "cli/output_paths.h"
#include "cli/query_process.h"
#include "cli/selection_options.h"
#include "cli/table_arguments.h"
#include "formats/text_output.h"
#include "query/output/calls/call_format.h"
#include "query/output/query_estimate.h"
#include "query/selection/query_start.h"
#include "query/selection/shard_selection.h"

namespace fidelis {
namespace {

/// About the threads that wait for counts and calls, each with a heap of its own.
constexpr unsigned kWaitingThreadCount = 8;

struct CallsArguments : TableArguments {
  CallScanOptions options;
  bool is_dry_run = false;
};

Status run_calls(const CommandLine& command_line, const CallsArguments& arguments,
                 StatsFile& stats_file) {
  FIDELIS_TRY(check_output_path(arguments.output_path, arguments.stats_path, arguments.selection));
  const unsigned thread_count = arguments.choose_thread_count();
  configure_query_memory(arguments.memory_limit_bytes, thread_count + kWaitingThreadCount);
  TextOutput output = FIDELIS_TRY(TextOutput::create_output(arguments.output_path));
  stats_file = FIDELIS_TRY(StatsFile::open_path(arguments.stats_path));
  const auto session = FIDELIS_TRY(command_line.open_session(thread_count));
  ScanClient client(session, make_query_client_options(arguments.memory_limit_bytes, thread_count));
  if (arguments.is_dry_run) {
    return print_estimate(start_query(
        *session, arguments.selection, [&](ScanRequest request) -> Result<QueryEstimate> {
          FIDELIS_TRY(arguments.configure_request(request));
          return estimate_calls(client, std::move(request), arguments.options.matrix,
                                arguments.options.field_names);
        }));
  }
  const auto open_scan = [&](ScanRequest request) -> Result<CallScan> {
    FIDELIS_TRY(arguments.configure_request(request));
    return CallScan::open_scan(client, std::move(request), arguments.options);
  };
  CallScan scan = FIDELIS_TRY(start_query(*session, arguments.selection, open_scan));
  const std::string shard_header = format_shard_header(scan.get_plan().shard);
  // The header waits for the first calls, so that a refused --max-af leaves the file as it was.
  std::string header =
      arguments.omits_header ? "" : shard_header + format_calls_header(scan.get_columns());
  const auto write_header = [&] {
    return header.empty() ? Status() : output.write_text(std::exchange(header, ""));
  };
  CarrierNames names(scan.get_snapshot(), arguments.memory_limit_bytes);
  const auto format_block = [&](std::span<const CallRun> runs) -> Result<Scan::ConsumeFunction> {
    return Scan::ConsumeFunction([&, buffer = output.encode_text(format_calls(
                                         scan.get_columns(), runs, names))]() -> Status {
      FIDELIS_TRY(write_header());
      return output.write_buffer(buffer);
    });
  };
  const CallScanStats stats =
      FIDELIS_TRY(scan.run_scan(format_block, arguments.make_progress_callback("calls")));
  FIDELIS_TRY(write_header());
  FIDELIS_TRY(output.finish_output());
  print_count_warnings(stats.counts);
  FIDELIS_TRY(stats_file.write_json(format_calls_stats_json(stats)));
  if (!stats.counts.has_corrupt_reads) exit_without_teardown();
  return {};
}

void add_calls_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<CallsArguments>();
  CLI::App& command = command_line.add_command(
      "calls", "List each carrier of each allele with its fields, as TSV", [&, arguments] {
        return run_with_stats_file(
            [&](StatsFile& file) { return run_calls(command_line, *arguments, file); });
      });
  arguments->add_options(command, arguments->options.matrix);
  command.add_option_function<std::string>(
      "--fields",
      [arguments](const std::string& text) {
        arguments->options.field_names = split_name_list(text);
      },
      "Comma-separated FORMAT fields, such as GT,DP, and END; default: all FORMAT fields");
  add_dry_run_option(command, arguments->is_dry_run);
}

const CommandRegistration kRegistration(add_calls_command);

}  // namespace
}  // namespace fidelis
