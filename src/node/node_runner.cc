#include "node/node_runner.h"

#include <fcntl.h>

#include <map>

#include "base/cluster_file.h"
#include "base/log.h"
#include "storage/directory_listing.h"
#include "storage/mount_check.h"

namespace fidelis {
namespace {

Status copy_chunk_file(const std::filesystem::path& source, const std::filesystem::path& target) {
  const auto partial_path =
      std::filesystem::path(target).replace_extension(ChunkFileWriter::kExtension);
  std::error_code error;
  if (!copy_file(source, partial_path, std::filesystem::copy_options::overwrite_existing, error)) {
    errno = error.value();
    return make_errno_error("copy a chunk to", partial_path);
  }
  FIDELIS_TRY(FIDELIS_TRY(File::open_path(partial_path, O_RDONLY)).sync_to_disk());
  if (rename(partial_path.c_str(), target.c_str()) != 0) return make_errno_error("rename", target);
  return sync_directory(target.parent_path());
}

/// Durable, also across file systems. Unfinished files are deleted.
Status move_chunk_files(const std::filesystem::path& source_directory,
                        const std::filesystem::path& target_directory) {
  std::error_code ignored;
  if (equivalent(source_directory, target_directory, ignored)) return {};
  std::map<ChunkKey, ChunkFileName> target_names;
  for (const auto& path : FIDELIS_TRY(list_directory(target_directory))) {
    if (const auto name = parse_chunk_file_name(path.filename())) target_names[name->key] = *name;
  }
  for (const auto& path : FIDELIS_TRY(list_directory(source_directory))) {
    const auto name = parse_chunk_file_name(path.filename());
    // The stem of a health marker is the name of its chunk's file.
    const bool is_moved = name || parse_chunk_file_name(path.stem());
    if (is_moved) FIDELIS_TRY(copy_chunk_file(path, target_directory / path.filename()));
    // The store keeps only the later generation, and the disk may lack space for both.
    if (const auto other = name ? target_names.find(name->key) : target_names.end();
        name && other != target_names.end() && other->second.generation != name->generation) {
      const uint64_t generation = std::min(name->generation, other->second.generation);
      FIDELIS_TRY(remove_file(target_directory / format_chunk_file_name({name->key, generation})));
    }
    if (is_moved || path.extension() == ChunkFileWriter::kExtension) FIDELIS_TRY(remove_file(path));
  }
  return sync_directory(source_directory);
}

}  // namespace

Status NodeRunner::start_node() {
  FIDELIS_TRY(check_mounts(config_.data_directory));
  FIDELIS_TRY(fidelis::create_directories(config_.data_directory));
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
  if (directory_->is_hidden()) {
    // The handle keeps an unmount from making the source its own target.
    const DirectoryHandle target = FIDELIS_TRY(DirectoryHandle::open_directory(path));
    FIDELIS_TRY(move_chunk_files(directory_->get_descriptor_path(), target.get_descriptor_path()));
  }
  return start_node();
}

}  // namespace fidelis
