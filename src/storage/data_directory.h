#pragma once

#include <filesystem>
#include <string>

#include "base/files.h"

namespace fidelis {

/// A node's directory, locked for the lifetime of this object.
class DataDirectory {
 public:
  /// Creates the directory and its identity where they are absent, and replaces a bad identity
  /// file. Errors: kFailedPrecondition when it belongs to another cluster or node, or another
  /// process has it open; kUnsupported for a newer format.
  static Result<DataDirectory> open_directory(const std::filesystem::path& path,
                                              const std::string& cluster_id, uint32_t node_id);

  /// Random; changes when the directory is created.
  uint64_t get_disk_id() const { return disk_id_; }
  /// Returns "CLUSTER_ID NODE_ID".
  const std::string& get_owner() const { return owner_; }

 private:
  DataDirectory(File lock, uint64_t disk_id, std::string owner)
      : lock_(std::move(lock)), disk_id_(disk_id), owner_(std::move(owner)) {}

  File lock_;
  uint64_t disk_id_;
  std::string owner_;
};

}  // namespace fidelis
