#include "cli/output_paths.h"

#include <fcntl.h>

#include <array>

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

Status StatsFile::write_json(std::string_view text) const {
  if (!file_) return {};
  FIDELIS_TRY(file_->write_text(text));
  return file_->finish_output();
}

}  // namespace fidelis
