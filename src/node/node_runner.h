#pragma once

#include "node/location_file.h"
#include "node/storage_node.h"

namespace fidelis {

/// Runs a StorageNode, and restarts it when another directory of that node appears at the
/// configured path, as when its disk is mounted late. The chunks that such a mount hides move onto
/// the disk, since no later process could read or erase them. Not thread-safe.
class NodeRunner {
 public:
  /// `state_directory` is that of the LocationFile.
  NodeRunner(NodeConfig config, const std::filesystem::path& state_directory)
      : config_(std::move(config)), location_file_(state_directory, config_) {}

  Status start_node();
  /// Call it periodically after start_node(). After an error the node is stopped, and the next call
  /// tries again.
  Status follow_directory();

 private:
  Status open_node();
  /// Whether the node may restart on the directory that is now at the configured path.
  bool can_adopt_directory() const;

  const NodeConfig config_;
  const LocationFile location_file_;
  /// That of the latest node, and the content of its identity file.
  std::unique_ptr<DirectoryHandle> directory_;
  std::string identity_;
  std::unique_ptr<StorageNode> node_;
};

}  // namespace fidelis
