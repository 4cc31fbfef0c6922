#include "query/selection/output_path_check.h"

#include <array>
#include <filesystem>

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

}  // namespace

Status check_output_path(const std::string& output_path, const std::string& stats_path,
                         const Selection& selection, const std::string& groups_path) {
  const auto resolve_input_path = [](const std::string& path) -> std::string {
    return path == "-" ? "/dev/stdin" : path;
  };
  const std::array<std::pair<const char*, std::string>, 5> other_files = {
      {{"--stats", stats_path},
       {"--groups", resolve_input_path(groups_path)},
       {"--samples-file", resolve_input_path(selection.samples_file.value_or(""))},
       {"--variants-file", resolve_input_path(selection.variants_file.value_or(""))},
       {"--regions-file", resolve_input_path(selection.regions_file.value_or(""))}}};
  for (const auto& [option, path] : other_files) {
    if (!is_same_regular_file(output_path, path)) continue;
    return make_error(ErrorCode::kInvalidArgument, "--output={} and {}={} are the same file",
                      output_path, option, path);
  }
  return {};
}

}  // namespace fidelis
