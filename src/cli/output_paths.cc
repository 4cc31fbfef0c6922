#include "cli/output_paths.h"

#include <fcntl.h>

#include <array>
#include <csignal>
#include <nlohmann/json.hpp>

#include "base/allocation_failure.h"

namespace fidelis {
namespace {

Status check_stats_path(const std::string& path) {
  std::error_code error;
  if (path == "-" || !std::filesystem::is_regular_file(path, error)) return {};
  const File file = FIDELIS_TRY(File::open_path(path, O_RDONLY));
  if (FIDELIS_TRY(file.get_size()) == 0) return {};
  std::array<uint8_t, 1> first_byte{};
  FIDELIS_TRY(file.read_at(0, first_byte));
  if (first_byte[0] == '{') return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "--stats={} would overwrite a file that is not JSON", path);
}

}  // namespace

Result<StatsFile> StatsFile::open_path(const std::string& path) {
  StatsFile stats_file;
  if (path.empty()) return stats_file;
  FIDELIS_TRY(check_stats_path(path));
  stats_file.file_ = FIDELIS_TRY(OutputFile::open_path(path));
  return stats_file;
}

Status StatsFile::write_json(std::string_view text) {
  const std::optional<OutputFile> file = std::exchange(file_, std::nullopt);
  if (!file) return {};
  FIDELIS_TRY(file->write_text(text));
  return file->finish_output();
}

Status run_with_stats_file(const std::function<Status(StatsFile&)>& run_query) {
  std::signal(SIGPIPE, SIG_IGN);
  StatsFile stats_file;
  Status status = catch_allocation_failure([&] { return run_query(stats_file); });
  if (status) return status;
  const nlohmann::json failure = {{"error", status.get_error().message},
                                  {"has_withdrawn_samples", status.has_code(ErrorCode::kConflict)}};
  // The query's own error is the one to report.
  std::ignore = stats_file.write_json(
      failure.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
  if (status.has_code(ErrorCode::kCancelled)) {
    std::signal(SIGPIPE, SIG_DFL);
    std::raise(SIGPIPE);
  }
  return status;
}

}  // namespace fidelis
