#include "node/directory_merge.h"

#include <fcntl.h>
#include <unistd.h>

#include <map>
#include <set>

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

/// Returns the latest generation of each chunk.
Result<std::map<ChunkKey, uint64_t>> list_generations(const std::filesystem::path& directory) {
  std::map<ChunkKey, uint64_t> generations;
  for (const auto& path : FIDELIS_TRY(list_directory(directory))) {
    if (const auto name = parse_chunk_file_name(path.filename())) {
      generations[name->key] = std::max(generations[name->key], name->generation);
    }
  }
  return generations;
}

/// Returns the digest of an intact chunk file.
Result<Digest> verify_chunk_file(Disk& disk, const std::filesystem::path& path,
                                 const ChunkKey& key) {
  const File file = FIDELIS_TRY(open_direct_file(path, O_RDONLY));
  const auto descriptor = FIDELIS_TRY(read_chunk_descriptor(disk, file, key));
  const Digest digest = FIDELIS_TRY(compute_chunk_file_digest(disk, file, descriptor, {}));
  if (digest == Digest::parse_bytes(get_described_chunk(descriptor).digest())) return digest;
  return make_error(ErrorCode::kCorruption, "digest mismatch: path={}", path.string());
}

/// Returns whether `source` replaces `target`, a file of the same chunk. Fails unless the file that
/// remains is intact, and the other one is earlier, damaged or equal.
Result<bool> is_source_preferred(Disk& disk, const std::filesystem::path& source,
                                 const ChunkFileName& name, const std::filesystem::path& target,
                                 uint64_t target_generation) {
  const Result<Digest> source_digest = verify_chunk_file(disk, source, name.key);
  const Result<Digest> target_digest = verify_chunk_file(disk, target, name.key);
  const bool is_same_generation = name.generation == target_generation;
  const bool is_preferred =
      is_same_generation ? !target_digest : name.generation > target_generation;
  if (is_preferred ? !source_digest : !target_digest) {
    return make_error(ErrorCode::kCorruption, "neither directory has an intact {}",
                      (is_preferred ? source : target).filename().string());
  }
  if (is_same_generation && source_digest && target_digest && *source_digest != *target_digest) {
    return make_error(ErrorCode::kCorruption, "the directories have different content in {}",
                      source.filename().string());
  }
  return is_preferred;
}

/// Durable, also across file systems. Unfinished files are deleted.
Status move_chunk_files(const std::filesystem::path& source_directory,
                        const std::filesystem::path& target_directory) {
  Disk disk(DiskOptions{});
  auto target_generations = FIDELIS_TRY(list_generations(target_directory));
  std::set<std::filesystem::path> redundant_names;
  for (const auto& path : FIDELIS_TRY(list_directory(source_directory))) {
    const auto name = parse_chunk_file_name(path.filename());
    // The stem of a health marker is the name of its chunk's file, which is listed before it.
    const bool is_marker = parse_chunk_file_name(path.stem()).has_value();
    if (!name && !is_marker && path.extension() != ChunkFileWriter::kExtension) continue;
    bool is_copied = name || (is_marker && !redundant_names.contains(path.stem()));
    std::filesystem::path replaced_path;
    if (name && target_generations.contains(name->key)) {
      const uint64_t generation = target_generations[name->key];
      const auto other_path = target_directory / format_chunk_file_name({name->key, generation});
      is_copied = FIDELIS_TRY(is_source_preferred(disk, path, *name, other_path, generation));
      if (!is_copied) redundant_names.insert(path.filename());
      if (generation < name->generation) replaced_path = other_path;
    }
    if (is_copied) FIDELIS_TRY(copy_chunk_file(path, target_directory / path.filename()));
    if (is_copied && name) target_generations[name->key] = name->generation;
    // The store keeps only the later generation, and the disk may lack space for both.
    if (!replaced_path.empty()) FIDELIS_TRY(remove_file(replaced_path));
    FIDELIS_TRY(remove_file(path));
  }
  return sync_directory(source_directory);
}

/// An outdated copy may be a backup that is mounted for a test, and discarded afterwards.
Status check_copy_is_current(const std::filesystem::path& original_directory,
                             const std::filesystem::path& copy_directory) {
  // A later batch need not have a chunk on this node.
  if (const auto paths = list_directory(original_directory / "records")) {
    for (const auto& path : *paths) {
      const std::string name = path.filename();
      if (std::error_code ignored;
          name.starts_with("event.") && !exists(copy_directory / "records" / name, ignored)) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "the mounted directory is a copy without records/{}", name);
      }
    }
  }
  const auto copied_generations = FIDELIS_TRY(list_generations(copy_directory));
  for (const auto& [key, generation] : FIDELIS_TRY(list_generations(original_directory))) {
    const auto copied = copied_generations.find(key);
    if (copied != copied_generations.end() && copied->second >= generation) continue;
    return make_error(ErrorCode::kFailedPrecondition, "the mounted directory is a copy without {}",
                      format_chunk_file_name({key, generation}));
  }
  return {};
}

Status check_no_intact_chunk(const std::filesystem::path& original_directory) {
  Disk disk(DiskOptions{});
  for (const auto& path : FIDELIS_TRY(list_directory(original_directory))) {
    const auto name = parse_chunk_file_name(path.filename());
    if (!name || !verify_chunk_file(disk, path, name->key)) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "the mounted directory is a copy, and may be a backup; if it replaces the "
                      "hidden one, delete that one's files instead");
  }
  return {};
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
  // Any other mount may be temporary.
  if (std::error_code ignored; !exists(config.data_directory / "identity.toml", ignored) &&
                               !FIDELIS_TRY(list_generations(hidden_directory)).empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "node_id={} has never run on the mounted disk", config.node_id);
  }
  FIDELIS_TRY(fidelis::create_directories(config.data_directory));
  // The handle keeps an unmount from making the source its own target.
  const auto handle = FIDELIS_TRY(DirectoryHandle::open_directory(config.data_directory));
  const std::filesystem::path target = handle.get_descriptor_path();
  if (std::error_code ignored; equivalent(hidden_directory, target, ignored)) return {};
  const DataDirectory locked_source = FIDELIS_TRY(
      DataDirectory::open_directory(hidden_directory, config.cluster_id, config.node_id));
  const DataDirectory locked_target =
      FIDELIS_TRY(DataDirectory::open_directory(target, config.cluster_id, config.node_id));
  if (locked_source.get_disk_id() == locked_target.get_disk_id()) {
    FIDELIS_TRY(check_copy_is_current(hidden_directory, target));
    FIDELIS_TRY(check_no_intact_chunk(hidden_directory));
  }
  // The files of a recent copy must be durable before their originals are deleted.
  if (syncfs(FIDELIS_TRY(File::open_path(target, O_RDONLY)).get_descriptor()) != 0) {
    return make_errno_error("syncfs", config.data_directory);
  }
  FIDELIS_TRY(merge_record_stores(hidden_directory, target, config.cluster_id));
  FIDELIS_TRY(merge_tombstone_logs(hidden_directory, target, locked_target.get_owner()));
  merge_revocations(hidden_directory, target, config);
  return move_chunk_files(hidden_directory, target);
}

}  // namespace fidelis
