#pragma once

#include <functional>
#include <optional>
#include <string>

#include "formats/output_file.h"
#include "query/selection/output_path_check.h"

namespace fidelis {

/// The file of --stats. It is opened before the work, so that a wrong path fails at once.
class StatsFile {
 public:
  /// An empty `path` discards the statistics. Refuses an existing file that is not a JSON object:
  /// `--stats chr*.bcf`, with the file name forgotten, would truncate an input.
  static Result<StatsFile> open_path(const std::string& path);

  /// Only the first call writes.
  Status write_json(std::string_view text);

 private:
  std::optional<OutputFile> file_;
};

/// Runs a query that opens its StatsFile. If it fails without statistics, the file gets the error.
/// If the reader has closed its output, the process then ends silently, by SIGPIPE.
Status run_with_stats_file(const std::function<Status(StatsFile&)>& run_query);

}  // namespace fidelis
