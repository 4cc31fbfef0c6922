#pragma once

#include <filesystem>

#include "base/files.h"

namespace fidelis {

/// An open directory and the path that led to it. After a mount, an unmount or a rename, that path
/// leads elsewhere. Thread-safe.
class DirectoryHandle {
 public:
  static Result<DirectoryHandle> open_directory(const std::filesystem::path& path);

  /// Errors: kUnavailable unless the path still leads to the open directory.
  Status check_path() const;
  /// Whether the directory keeps its name, but a file system has been mounted over it.
  bool is_hidden() const;
  bool is_deleted() const;
  /// Whether the directory's file system has been detached from every path.
  bool is_unmounted() const;
  /// Returns a path that leads to the open directory, whether or not it is hidden.
  std::filesystem::path get_descriptor_path() const;

 private:
  DirectoryHandle(std::filesystem::path path, File file);
  bool is_reachable_at(const std::filesystem::path& path) const;
  std::filesystem::path read_canonical_path() const;

  std::filesystem::path path_;
  File file_;
  /// As it was when the directory was opened.
  std::filesystem::path canonical_path_;
};

}  // namespace fidelis
