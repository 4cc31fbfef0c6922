#include <unistd.h>

#include "cli/command.h"
#include "cli/output_paths.h"
#include "cli/progress_bar.h"
#include "cli/query_process.h"
#include "cli/selection_options.h"
#include "cli/standard_streams.h"
#include "query/output/query_estimate.h"
#include "query/output/view/pgen_output.h"
#include "query/output/view/stats_json.h"
#include "query/output/view/view.h"
#include "query/selection/query_start.h"

namespace fidelis {
namespace {

struct ViewArguments {
  Selection selection;
  ViewOptions view;
  OutputOptions output;
  bool drops_genotypes = false;
  bool omits_version = false;
  bool is_dry_run = false;
  std::string output_type;
  std::string half_call = "error";
  std::string layout = "auto";
  /// Zero for one per CPU.
  unsigned thread_count = 0;
  size_t memory_limit_bytes = ScanRequest().memory_limit_bytes;
  std::string stats_path;
};

Status complete_arguments(ViewArguments& arguments) {
  if (arguments.view.field_names && arguments.view.field_names->empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the field list is empty; -G omits all fields");
  }
  if (arguments.view.info_key_names && arguments.view.info_key_names->empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the INFO key list is empty; --no-info omits INFO");
  }
  if (arguments.drops_genotypes) arguments.view.field_names.emplace();
  arguments.view.reads_records = arguments.output.includes_records;
  if (arguments.thread_count == 0) arguments.thread_count = get_cpu_count();
  arguments.thread_count = limit_thread_count(arguments.thread_count, arguments.memory_limit_bytes);
  arguments.output.format =
      FIDELIS_TRY(choose_output_format(arguments.output_type, arguments.output.path));
  arguments.view.field_names =
      FIDELIS_TRY(choose_output_fields(arguments.output.format, arguments.view.field_names));
  arguments.view.writes_pgen = arguments.output.format.is_pgen;
  arguments.selection.loads_pedigrees = arguments.output.format.is_pgen;
  if (arguments.output.format.is_pgen) arguments.selection.contig_order = list_chromosome_names();
  arguments.view.compresses_records = arguments.output.format.compression_level.has_value();
  arguments.view.half_call_mode = FIDELIS_TRY(pgen::parse_half_call_mode(arguments.half_call));
  for (const auto& path : list_output_paths(arguments.output.format, arguments.output.path)) {
    FIDELIS_TRY(check_output_path(path, arguments.stats_path, arguments.selection));
  }
  return {};
}

/// Whether `request` selects no more positions than a few exons have.
bool is_lookup(const ScanRequest& request) {
  if (!request.regions) return false;
  int64_t remaining_count = 10'000;
  for (const auto& [contig, ranges] : request.regions->get_contigs()) {
    for (const PositionRange& range : ranges) {
      if (range.end - remaining_count > range.start) return false;
      remaining_count -= range.end - range.start;
    }
  }
  return true;
}

/// Omits the options that do not change the records, so that equal queries give equal files.
std::string format_command(const CLI::App& command) {
  std::string text = "view";
  for (const CLI::Option* option : command.get_options()) {
    if (option->count() == 0 ||
        (option->get_group() != "Selection" && option->get_group() != "Content"))
      continue;
    text += " " + option->get_name();
    if (option->get_expected_max() > 0) text += "=" + option->results().back();
  }
  return text;
}

Status run_view(const CommandLine& command_line, ViewArguments& arguments, StatsFile& stats_file) {
  FIDELIS_TRY(complete_arguments(arguments));
  stats_file = FIDELIS_TRY(StatsFile::open_path(arguments.stats_path));
  const auto session = FIDELIS_TRY(command_line.open_session(arguments.thread_count));
  std::optional<ScanClient> client;
  const auto configure_request = [&](ScanRequest& request) -> Status {
    if (!client) {
      configure_query_memory(arguments.memory_limit_bytes, arguments.thread_count,
                             is_lookup(request));
      client.emplace(
          session, make_query_client_options(arguments.memory_limit_bytes, arguments.thread_count));
    }
    request.layout = FIDELIS_TRY(parse_layout(arguments.layout));
    request.memory_limit_bytes = arguments.memory_limit_bytes;
    request.loads_sample_names = arguments.output.includes_header;
    return {};
  };
  if (arguments.is_dry_run) {
    return print_estimate(start_query(
        *session, arguments.selection, [&](ScanRequest request) -> Result<QueryEstimate> {
          FIDELIS_TRY(configure_request(request));
          return estimate_view(*client, std::move(request), arguments.view,
                               arguments.output.format);
        }));
  }
  const auto open_request = [&](ScanRequest request) -> Result<View> {
    FIDELIS_TRY(configure_request(request));
    return open_view(*client, std::move(request), arguments.view);
  };
  const View view = FIDELIS_TRY(start_query(*session, arguments.selection, open_request));
  const bool writes_to_terminal = arguments.output.path == "-" && isatty(STDOUT_FILENO) != 0;
  const Status status =
      write_view(view, arguments.output,
                 writes_to_terminal ? ProgressCallback() : make_progress_bar("view", "sites"));
  const ScanStats stats = view.scan->get_stats();
  const Status stats_status =
      arguments.stats_path.empty() ? Status() : stats_file.write_json(format_stats_json(stats));
  FIDELIS_TRY(status);
  FIDELIS_TRY(stats_status);
  for (const std::string& warning : view.list_warnings())
    print_diagnostic("fidelis: warning: {}\n", warning);
  if (stats.corrupt_read_count == 0) exit_without_teardown();
  return {};
}

void add_content_options(CLI::App& command, ViewArguments& arguments) {
  command.option_defaults()->group("Content");
  ViewOptions& view = arguments.view;
  CLI::Option* const fields = command.add_option_function<std::string>(
      "--fields", [&](const std::string& text) { view.field_names = split_name_list(text); },
      "Comma-separated FORMAT fields, such as GT,DP; default: all, or GT for PGEN");
  command.add_flag("-G,--drop-genotypes", arguments.drops_genotypes, "Omit the sample columns")
      ->excludes(fields);
  CLI::Option* const info = command.add_option_function<std::string>(
      "--info", [&](const std::string& text) { view.info_key_names = split_name_list(text); },
      "Comma-separated INFO keys, such as AF,DP; END, SVLEN and SVTYPE are always kept");
  command
      .add_flag_callback(
          "--no-info", [&] { view.includes_info = false; },
          "Omit INFO, except END, SVLEN and SVTYPE")
      ->excludes(info);
  command.add_flag("--non-reference", view.is_non_reference_only,
                   "Keep the rows in which a selected sample carries an ALT allele");
  command
      .add_option_function<std::string>(
          "--set-id", [&](const std::string& text) { view.id_format = text; },
          "Replace each ID, as in %CHROM:%POS:%REF:%ALT; with a leading +, each missing one")
      ->type_name("FORMAT");
  CLI::Option* const merge_alleles = command.add_flag_callback(
      "--merge-alleles", [&] { view.row_form = RowForm::kMerged; },
      "Join rows whose ALT lists differ between batches, as bcftools merge does");
  command
      .add_flag_callback(
          "--split-alleles", [&] { view.row_form = RowForm::kSplit; },
          "Write one row per normalized ALT allele, as `fidelis count` does")
      ->excludes(merge_alleles);
}

void add_output_options(CLI::App& command, ViewArguments& arguments) {
  command.option_defaults()->group("Output");
  OutputOptions& output = arguments.output;
  CLI::Option* const header_only = command.add_flag_callback(
      "-h,--header-only", [&] { output.includes_records = false; }, "Write only the header");
  command
      .add_flag_callback(
          "-H,--no-header", [&] { output.includes_header = false; }, "Omit the header")
      ->excludes(header_only);
  command.add_option(
      "-O,--output-type", arguments.output_type,
      "v: VCF, z: compressed VCF, b: BCF, u: uncompressed BCF; z1 or b1 sets a level");
  command.add_option_function<std::string>(
      "-o,--output", [&](const std::string& text) { output.path = text; },
      "Output file, whose suffix (.vcf, .vcf.gz, .bcf, .pgen) selects the type; default: stdout");
  const auto set_index_format = [&](const std::string& text) {
    const Result<IndexFormat> format = parse_index_format(text);
    if (!format) throw CLI::ValidationError(format.get_error().message);
    output.index_format = *format;
  };
  command.add_flag("-W{csi},--write-index{csi}")
      ->description("Index the compressed output; --write-index=tbi selects TBI")
      ->each(set_index_format);
  command.add_flag("--no-version", arguments.omits_version,
                   "Omit the version, the command and the freeze from the header");
  command
      .add_option("--half-call", arguments.half_call,
                  "What a call such as 0/. becomes in PGEN; default: error")
      ->type_name("error|haploid|missing|reference");
  command.add_flag("--allow-ploidy-conflicts", output.allows_ploidy_conflicts,
                   "Write PGEN even if plink2 counts some calls with another ploidy");
  command.add_option("--stats", arguments.stats_path, "Write times and bytes read to a JSON file");
  add_dry_run_option(command, arguments.is_dry_run);
}

void add_view_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<ViewArguments>();
  CLI::App& command = command_line.add_command(
      "view", "Write regions and samples as VCF, BCF or PGEN", [&, arguments] {
        return run_with_stats_file(
            [&](StatsFile& file) { return run_view(command_line, *arguments, file); });
      });
  command.parse_complete_callback([&command, arguments] {
    if (arguments->omits_version) return;
    arguments->view.command = format_command(command);
    arguments->view.version = FIDELIS_VERSION;
  });
  command.set_help_flag("--help", "Print this help message and exit");
  add_selection_options(command, arguments->selection);
  add_matrix_options(command, arguments->view.matrix);
  add_content_options(command, *arguments);
  add_output_options(command, *arguments);
  command.option_defaults()->group("Execution");
  command.add_option("--layout", arguments->layout, "auto, position or sample: the chunks to read");
  command.add_option("--threads", arguments->thread_count, "Worker threads; default: one per CPU")
      ->check(CLI::Range(0, 4096));
  add_memory_limit_option(command, arguments->memory_limit_bytes);
}

const CommandRegistration kRegistration(add_view_command);

}  // namespace
}  // namespace fidelis
