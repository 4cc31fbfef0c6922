#pragma once

#include <optional>
#include <string>

#include "formats/output_file.h"
#include "query/selection/selection.h"

namespace fidelis {

/// Refuses an --output that is also the command's --stats, or its samples, regions or groups file.
Status check_output_path(const std::string& output_path, const std::string& stats_path,
                         const Selection& selection, const std::string& groups_path = "");

/// The file of --stats. It is opened before the work, so that a wrong path fails at once.
class StatsFile {
 public:
  /// An empty `path` discards the statistics. Refuses an existing file that is not a JSON object:
  /// `--stats chr*.bcf`, with the file name forgotten, would truncate an input.
  static Result<StatsFile> open_path(const std::string& path);

  Status write_json(std::string_view text) const;

 private:
  std::optional<OutputFile> file_;
};

}  // namespace fidelis
