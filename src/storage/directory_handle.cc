#include "storage/directory_handle.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/file_operation_monitor.h"

namespace fidelis {

DirectoryHandle::DirectoryHandle(std::filesystem::path path, File file)
    : path_(std::move(path)), file_(std::move(file)), canonical_path_(read_canonical_path()) {}

Result<DirectoryHandle> DirectoryHandle::open_directory(const std::filesystem::path& path) {
  return DirectoryHandle(path, FIDELIS_TRY(File::open_path(path, O_RDONLY | O_DIRECTORY)));
}

Status DirectoryHandle::check_path() const {
  if (is_reachable_at(path_)) return {};
  return make_error(ErrorCode::kUnavailable,
                    "data_directory={} is no longer the directory that the node opened: {}",
                    path_.string(),
                    is_hidden() ? "a later mount hides the node's files"
                                : "it was unmounted, renamed or deleted");
}

bool DirectoryHandle::is_hidden() const {
  return !is_reachable_at(canonical_path_) && read_canonical_path() == canonical_path_;
}

bool DirectoryHandle::is_deleted() const {
  const FileOperationScope operation(FileOperationKind::kStatus, path_);
  struct stat opened{};
  return fstat(file_.get_descriptor(), &opened) == 0 && opened.st_nlink == 0;
}

bool DirectoryHandle::is_unmounted() const {
  return !is_reachable_at(read_canonical_path()) && !is_hidden() && !is_deleted();
}

std::filesystem::path DirectoryHandle::get_descriptor_path() const {
  return fmt::format("/proc/self/fd/{}", file_.get_descriptor());
}

bool DirectoryHandle::is_reachable_at(const std::filesystem::path& path) const {
  const FileOperationScope operation(FileOperationKind::kStatus, path);
  struct stat opened{};
  struct stat current{};
  return fstat(file_.get_descriptor(), &opened) == 0 && stat(path.c_str(), &current) == 0 &&
         opened.st_dev == current.st_dev && opened.st_ino == current.st_ino;
}

std::filesystem::path DirectoryHandle::read_canonical_path() const {
  std::error_code ignored;
  return read_symlink(get_descriptor_path(), ignored);
}

}  // namespace fidelis
