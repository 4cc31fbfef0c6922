#include "cli/table_arguments.h"

#include <unistd.h>

#include "base/thread_pool.h"
#include "cli/progress_bar.h"
#include "cli/selection_options.h"
#include "cli/standard_streams.h"
#include "fidelis/scan_stats.h"

namespace fidelis {

void TableArguments::add_options(CLI::App& command, MatrixOptions& matrix) {
  add_selection_options(command, selection);
  add_matrix_options(command, matrix);
  command.option_defaults()->group("Execution");
  command.add_option("--layout", layout, "auto, position or sample: the chunks to read");
  command.add_option("--threads", thread_count, "Worker threads; default: one per CPU")
      ->check(CLI::Range(0, 4096));
  add_memory_limit_option(command, memory_limit_bytes);
  command.option_defaults()->group("Output");
  command.add_flag("-H,--no-header", omits_header, "Omit the header line");
  command.add_option("-o,--output", output_path,
                     "Output file, compressed if it ends in .gz; default: stdout");
  command.add_option("--stats", stats_path, "Write the bytes received to a JSON file");
}

unsigned TableArguments::choose_thread_count() const {
  return limit_thread_count(thread_count > 0 ? thread_count : get_cpu_count(), memory_limit_bytes);
}

Status TableArguments::configure_request(ScanRequest& request) const {
  request.layout = FIDELIS_TRY(parse_layout(layout));
  request.memory_limit_bytes = memory_limit_bytes;
  return {};
}

ProgressCallback TableArguments::make_progress_callback(const char* command_name) const {
  if (output_path == "-" && isatty(STDOUT_FILENO) != 0) return {};
  return make_progress_bar(command_name, "sites");
}

void print_count_warnings(const CountStats& stats) {
  if (stats.has_undeclared_cells) {
    print_diagnostic("fidelis: warning: {}\n", kUndeclaredBatchWarning);
  }
}

}  // namespace fidelis
