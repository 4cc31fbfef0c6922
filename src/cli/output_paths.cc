#include "cli/output_paths.h"

#include <fcntl.h>

#include <array>

namespace fidelis {
namespace {

/// Streams and devices such as /dev/null can be shared.
bool is_same_regular_file(const std::string& first_path, const std::string& second_path) {
  if (second_path.empty() || first_path == "-" || second_path == "-") return false;
  std::error_code error;
  if (std::filesystem::exists(first_path, error)) {
    return std::filesystem::is_regular_file(first_path, error) &&
           std::filesystem::equivalent(first_path, second_path, error);
  }
  const auto resolve_path = [&](const std::string& path) {
    return weakly_canonical(std::filesystem::absolute(path, error), error);
  };
  return resolve_path(first_path) == resolve_path(second_path) && !error;
}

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

Status check_output_path(const std::string& output_path, const std::string& stats_path,
                         const Selection& selection, const std::string& groups_path) {
  const std::array<std::pair<const char*, std::string>, 4> other_files = {
      {{"--stats", stats_path},
       {"--groups", groups_path},
       {"--samples-file", selection.samples_file.value_or("")},
       {"--regions-file", selection.regions_file.value_or("")}}};
  for (const auto& [option, path] : other_files) {
    if (!is_same_regular_file(output_path, path)) continue;
    return make_error(ErrorCode::kInvalidArgument, "--output={} and {}={} are the same file",
                      output_path, option, path);
  }
  return {};
}

Result<StatsFile> StatsFile::open_path(const std::string& path) {
  StatsFile stats_file;
  if (path.empty()) return stats_file;
  FIDELIS_TRY(check_stats_path(path));
  stats_file.file_ = FIDELIS_TRY(OutputFile::open_path(path));
  return stats_file;
}

Status StatsFile::write_json(std::string_view text) const {
  if (!file_) return {};
  FIDELIS_TRY(file_->write_text(text));
  return file_->finish_output();
}

}  // namespace fidelis
