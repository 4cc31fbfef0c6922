#pragma once

#include "node/node_config.h"

namespace fidelis {

/// Remembers, outside the data directory, on which mount the node ran last. That distinguishes a
/// replaced disk from a bare mount point, and shows when a later mount hides the node's files.
class LocationFile {
 public:
  /// `config` must outlive this object.
  LocationFile(const std::filesystem::path& state_directory, const NodeConfig& config);

  /// Call it before the node starts. If a mount hides the former directory, its files move onto
  /// that mount. Errors: kFailedPrecondition when the former mount is absent, or the move fails, as
  /// it does without CAP_SYS_ADMIN.
  Status reconcile_mounts() const;

  /// Records the present directory, which must exist. A failure is only logged,
  /// since a node must also start on a host whose system disk is full.
  void record_location() const;

 private:
  Status merge_directory_below(const std::filesystem::path& mount_point) const;

  const std::filesystem::path path_;
  const NodeConfig& config_;
};

}  // namespace fidelis
