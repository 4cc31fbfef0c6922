#pragma once

#include <filesystem>
#include <string>

#include "base/files.h"

namespace fidelis {

/// A node's directory, locked for the lifetime of this object.
class DataDirectory {
 public:
  static constexpr uint64_t kFormatVersion = 1;

  /// Creates the directory and its identity file where they are absent.
  /// Errors: kFailedPrecondition when it belongs to another cluster or node, or another process
  /// has it open; kUnsupported for a newer format.
  static Result<DataDirectory> open_directory(const std::filesystem::path& path,
                                              const std::string& cluster_id, uint32_t node_id);

  /// Random; changes when the directory is created.
  uint64_t get_disk_id() const { return disk_id_; }

 private:
  DataDirectory(File lock, uint64_t disk_id) : lock_(std::move(lock)), disk_id_(disk_id) {}

  File lock_;
  uint64_t disk_id_;
};

}  // namespace fidelis
