#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "base/progress.h"
#include "query/output/count/allele_count.h"
#include "query/selection/selection.h"

namespace fidelis {

/// The arguments that `count`, `calls` and `score` share.
struct TableArguments {
  Selection selection;
  bool omits_header = false;
  std::string output_path = "-";
  std::string stats_path;
  std::string layout = "auto";
  /// 0 for one per CPU.
  unsigned thread_count = 0;
  size_t memory_limit_bytes = ScanRequest().memory_limit_bytes;

  /// Both this and `matrix` must outlive the parsing. Later options join the group "Output".
  void add_options(CLI::App& command, MatrixOptions& matrix);
  /// Returns the number of worker threads that fit the memory limit.
  unsigned choose_thread_count() const;
  /// Sets the layout and the memory limit.
  Status configure_request(ScanRequest& request) const;
  /// There is none when the table goes to the terminal.
  ProgressCallback make_progress_callback(const char* command_name) const;
};

void print_count_warnings(const CountStats& stats);

}  // namespace fidelis
