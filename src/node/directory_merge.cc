#include "node/directory_merge.h"

#include <fcntl.h>
#include <unistd.h>

#include <map>

#include "rpc/access_store.h"
#include "storage/data_directory.h"
#include "storage/directory_listing.h"
#include "storage/record_store.h"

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

Status merge_record_stores(const std::filesystem::path& source, const std::filesystem::path& target,
                           const std::string& cluster_id) {
  RecordStore source_store(source / "records", cluster_id);
  RecordStore target_store(target / "records", cluster_id);
  FIDELIS_TRY(source_store.load_records());
  FIDELIS_TRY(target_store.load_records());
  return target_store.merge_records(source_store);
}

Status merge_tombstone_logs(const std::filesystem::path& source,
                            const std::filesystem::path& target, std::string_view owner) {
  TombstoneLog log = FIDELIS_TRY(TombstoneLog::load_log(target / TombstoneLog::kFileName, owner));
  log.add_entries(FIDELIS_TRY(TombstoneLog::load_log(source / TombstoneLog::kFileName, owner)));
  return log.sync_entries();
}

void merge_revocations(const std::filesystem::path& source, const std::filesystem::path& target,
                       const NodeConfig& config) {
  const auto policy = AccessStore(config.cluster_id, source, config.session.tls).get_policy();
  AccessStore target_store(config.cluster_id, target, config.session.tls);
  target_store.update_state([&](proto::AccessState& state) {
    state.mutable_revocations()->MergeFrom(policy->get_state().revocations());
    state.mutable_reported_revocations()->MergeFrom(policy->get_state().reported_revocations());
  });
}

}  // namespace

Status merge_hidden_directory(const std::filesystem::path& hidden_directory,
                              const NodeConfig& config) {
  auto paths = list_directory(hidden_directory);
  if (paths.has_code(ErrorCode::kNotFound) || FIDELIS_TRY(paths).empty()) return {};
  FIDELIS_TRY(fidelis::create_directories(config.data_directory));
  // The handle keeps an unmount from making the source its own target.
  const auto handle = FIDELIS_TRY(DirectoryHandle::open_directory(config.data_directory));
  const std::filesystem::path target = handle.get_descriptor_path();
  if (std::error_code ignored; equivalent(hidden_directory, target, ignored)) return {};
  const DataDirectory locked_source = FIDELIS_TRY(
      DataDirectory::open_directory(hidden_directory, config.cluster_id, config.node_id));
  const DataDirectory locked_target =
      FIDELIS_TRY(DataDirectory::open_directory(target, config.cluster_id, config.node_id));
  FIDELIS_TRY(merge_record_stores(hidden_directory, target, config.cluster_id));
  FIDELIS_TRY(merge_tombstone_logs(hidden_directory, target, locked_target.get_owner()));
  merge_revocations(hidden_directory, target, config);
  return move_chunk_files(hidden_directory, target);
}

}  // namespace fidelis
