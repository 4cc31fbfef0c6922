#include "node/location_file.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/cluster_file.h"
#include "base/log.h"
#include "base/text.h"
#include "node/directory_merge.h"
#include "storage/mount_check.h"

namespace fidelis {
namespace {

/// Unlike the identity file, this distinguishes a directory from its copy. Empty for an absent one.
std::string format_inode(const std::filesystem::path& directory) {
  struct stat status{};
  if (stat(directory.c_str(), &status) != 0) return "";
  return fmt::format("{}:{}", status.st_dev, status.st_ino);
}

}  // namespace

LocationFile::LocationFile(const std::filesystem::path& state_directory, const NodeConfig& config)
    : path_(state_directory / fmt::format("node-id-{}.location", config.node_id)),
      config_(config) {}

Status LocationFile::reconcile_mounts() const {
  const Result<std::string> content = read_cluster_file(path_, config_.cluster_id);
  if (!content) {
    if (!content.has_code(ErrorCode::kNotFound)) log_warning("{}", content.get_error().message);
    return {};
  }
  const auto lines = split_text(*content, '\n');
  const std::string directory = resolve_directory(config_.data_directory);
  // With another path, an operator has moved the directory. With the same inode, nothing is hidden.
  if (lines.size() != 3 || lines[0] != directory || lines[2] == format_inode(directory)) {
    return {};
  }
  const std::vector<std::string> mount_points = list_enclosing_mounts(directory);
  const auto former_mount = std::ranges::find(mount_points, lines[1]);
  if (former_mount == mount_points.end()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "data_directory={} was on {}, which is not mounted. Mount that disk or its "
                      "replacement; to run without one, delete {}",
                      directory, lines[1], path_.string());
  }
  const auto later_mount = std::next(former_mount);
  if (later_mount == mount_points.end()) return {};
  log_warning("moving the node's files from below the mount at {}", *later_mount);
  const Status status = merge_directory_below(*later_mount);
  if (status) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the mount at {} hides the files that the node wrote to data_directory={}. "
                    "Unless it is temporary, move the hidden *.chunk files that it lacks onto it, "
                    "and delete the others. "
                    "Then delete {}: {}",
                    *later_mount, directory, path_.string(), status.get_error().message);
}

Status LocationFile::merge_directory_below(const std::filesystem::path& mount_point) const {
  if (resolve_directory(path_).starts_with(mount_point.native())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the mount has a copy of the location file, so it may be a backup");
  }
  const std::filesystem::path parent = (mount_point / "..").lexically_normal();
  // A private copy of the parent's mount, without the mounts on it.
  const int descriptor = open_tree(AT_FDCWD, parent.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC);
  if (descriptor < 0) return make_errno_error("look below", mount_point);
  Status status = merge_hidden_directory(
      fmt::format("/proc/self/fd/{}/{}", descriptor,
                  resolve_directory(config_.data_directory).substr(parent.native().size())),
      config_);
  close(descriptor);
  return status;
}

void LocationFile::record_location() const {
  const std::string directory = resolve_directory(config_.data_directory);
  const std::string inode = format_inode(directory);
  if (inode.empty()) return;
  const std::string content =
      fmt::format("{}\n{}\n{}", directory, list_enclosing_mounts(directory).back(), inode);
  const Result<std::string> stored = read_cluster_file(path_, config_.cluster_id);
  if (stored && *stored == content) return;
  if (const Status status = write_cluster_file(path_, config_.cluster_id, content); !status) {
    log_warning("the next start cannot detect a missing or late mount; check --state-directory: {}",
                status.get_error().message);
  }
}

}  // namespace fidelis
