#include "node/node_runner.h"

#include "base/cluster_file.h"
#include "base/log.h"
#include "node/directory_merge.h"
#include "storage/mount_check.h"

namespace fidelis {

Status NodeRunner::start_node() {
  FIDELIS_TRY(check_mounts(config_.data_directory));
  FIDELIS_TRY(location_file_.reconcile_mounts());
  return open_node();
}

Status NodeRunner::open_node() {
  {
    // Before the node can store anything.
    const DataDirectory locked_directory = FIDELIS_TRY(
        DataDirectory::open_directory(config_.data_directory, config_.cluster_id, config_.node_id));
    location_file_.record_location();
  }
  directory_ = std::make_unique<DirectoryHandle>(
      FIDELIS_TRY(DirectoryHandle::open_directory(config_.data_directory)));
  node_ = FIDELIS_TRY(StorageNode::start_node(config_));
  if (auto identity = read_file(config_.data_directory / "identity.toml")) identity_ = *identity;
  return {};
}

bool NodeRunner::can_adopt_directory() const {
  const std::filesystem::path& path = config_.data_directory;
  // No chunk of a deleted directory can return.
  std::error_code ignored;
  if (directory_->is_deleted() && std::filesystem::is_empty(path, ignored)) return true;
  // An unmount may uncover a directory in which this node has run before its disk was mounted.
  if (directory_->is_unmounted()) {
    const Result<std::string> identity = read_file(path / "identity.toml");
    return identity && *identity == identity_;
  }
  // Any other directory may be a bare mount point or a temporary mount. The node stays down.
  const Result<std::string> owner = read_cluster_file(path / "owner", config_.cluster_id);
  return owner && *owner == std::to_string(config_.node_id);
}

Status NodeRunner::follow_directory() {
  const std::filesystem::path& path = config_.data_directory;
  if ((node_ && directory_->check_path()) || !can_adopt_directory()) return {};
  log_warning("restarting the node, because data_directory={} has been replaced", path.string());
  node_.reset();
  if (!directory_->is_hidden()) return start_node();
  FIDELIS_TRY(merge_hidden_directory(directory_->get_descriptor_path(), config_));
  return open_node();
}

}  // namespace fidelis
