#include "storage/data_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/cluster_file.h"
#include "base/config_file.h"
#include "base/digest.h"
#include "base/log.h"
#include "base/random.h"
#include "model/format_version.h"
#include "storage/record_store.h"

namespace fidelis {
namespace {

struct Identity {
  uint64_t format_version = 0;
  std::string cluster_id;
  uint64_t node_id = 0;
  uint64_t disk_id = 0;
};

std::string append_checksum_line(std::string_view lines) {
  return fmt::format("{}checksum = {}\n", lines, compute_crc32c(view_as_bytes(lines)));
}

/// Errors: kUnsupported for a later format; any other means that the file is absent or damaged.
Result<Identity> load_identity(const std::filesystem::path& path) {
  const std::string content = FIDELIS_TRY(read_file(path));
  if (content != append_checksum_line(content.substr(0, content.rfind("checksum = ")))) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch: path={}", path.string());
  }
  const ConfigFile file = FIDELIS_TRY(ConfigFile::load_file(path));
  Identity identity;
  identity.format_version = FIDELIS_TRY(file.get_unsigned("format_version"));
  FIDELIS_TRY(check_format_version(kDataDirectoryFormat, identity.format_version));
  identity.cluster_id = FIDELIS_TRY(file.get_string("cluster_id"));
  identity.node_id = FIDELIS_TRY(file.get_unsigned("node_id"));
  identity.disk_id = FIDELIS_TRY(file.get_unsigned("disk_id"));
  return identity;
}

/// Returns the disk ID, after rewriting the identity and owner files where they are not current.
Result<uint64_t> establish_identity(const std::filesystem::path& directory,
                                    const std::string& cluster_id, uint32_t node_id) {
  const std::filesystem::path path = directory / "identity.toml";
  const Result<Identity> stored = load_identity(path);
  if (stored.has_code(ErrorCode::kUnsupported))
    return stored.get_error().add_context(path.string());
  const bool has_own_identity =
      stored && stored->cluster_id == cluster_id && stored->node_id == node_id;
  // The second file tells a misplaced disk, which must stay unchanged, from one foreign file.
  const Result<std::string> owner = read_cluster_file(directory / "owner", cluster_id);
  const bool is_owner = owner && *owner == std::to_string(node_id);
  if (stored && !has_own_identity && !is_owner) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "data_directory={} belongs to another {}: cluster_id={} node_id={}, expected {} and {}",
        directory.string(), stored->cluster_id != cluster_id ? "cluster" : "node",
        stored->cluster_id, stored->node_id, cluster_id, node_id);
  }
  // Each chunk names itself in its checksums, so adopting the directory cannot serve wrong data.
  if (!has_own_identity && !stored.has_code(ErrorCode::kNotFound)) {
    log_warning("replacing a damaged or foreign identity file: path={}", path.string());
  }
  // A backup of release 0.1.0 may have been copied over a directory that was migrated.
  if (has_own_identity && stored->format_version == 1) {
    FIDELIS_TRY(RecordStore::reset_migration(directory / "records"));
  }
  // TOML integers are signed.
  const uint64_t disk_id = has_own_identity ? stored->disk_id : generate_random_id() >> 1 | 1;
  if (!has_own_identity || stored->format_version != kDataDirectoryFormat.version) {
    const std::string lines =
        fmt::format("format_version = {}\ncluster_id = \"{}\"\nnode_id = {}\ndisk_id = {}\n",
                    kDataDirectoryFormat.version, cluster_id, node_id, disk_id);
    if (const Status status = write_file_atomically(path, append_checksum_line(lines)); !status) {
      if (!has_own_identity || stored->format_version == 1) return status.get_error();
      // Only version 1 is migrated, so a full or read-only disk can serve until a later start.
      log_warning("cannot raise the directory's format_version: {}", status.get_error().message);
    }
  }
  if (!is_owner) {
    FIDELIS_TRY(write_cluster_file(directory / "owner", cluster_id, std::to_string(node_id)));
  }
  return disk_id;
}

}  // namespace

Result<DataDirectory> DataDirectory::open_directory(const std::filesystem::path& path,
                                                    const std::string& cluster_id,
                                                    uint32_t node_id) {
  FIDELIS_TRY(fidelis::create_directories(path));
  File lock = FIDELIS_TRY(File::open_path(path, O_RDONLY | O_DIRECTORY));
  if (flock(lock.get_descriptor(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_errno_error("flock", path);
    return make_error(ErrorCode::kFailedPrecondition,
                      "data_directory={} is in use by another process", path.string());
  }
  const uint64_t disk_id = FIDELIS_TRY(establish_identity(path, cluster_id, node_id));
  return DataDirectory(std::move(lock), disk_id, fmt::format("{} {}", cluster_id, node_id));
}

}  // namespace fidelis
