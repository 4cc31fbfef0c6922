#include "storage/directory_listing.h"

#include <unistd.h>

#include <algorithm>

#include "base/file_operation_monitor.h"
#include "base/files.h"

namespace fidelis {

Result<std::vector<std::filesystem::path>> list_directory(const std::filesystem::path& directory) {
  const FileOperationScope operation(FileOperationKind::kLookup, directory);
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    paths.push_back(entry->path());
  }
  if (error) {
    errno = error.value();
    return make_errno_error("list", directory);
  }
  std::ranges::sort(paths);
  return paths;
}

Status remove_file(const std::filesystem::path& path) {
  const FileOperationScope operation(FileOperationKind::kDirectoryChange, path);
  if (unlink(path.c_str()) != 0 && errno != ENOENT) return make_errno_error("unlink", path);
  return {};
}

Result<struct stat> read_file_status(const std::filesystem::path& path) {
  const FileOperationScope operation(FileOperationKind::kStatus, path);
  struct stat file_status{};
  if (stat(path.c_str(), &file_status) != 0) return make_errno_error("stat", path);
  return file_status;
}

}  // namespace fidelis
