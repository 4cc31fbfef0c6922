#include "storage/data_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/config_file.h"
#include "base/digest.h"
#include "base/log.h"
#include "base/random.h"

namespace fidelis {
namespace {

struct Identity {
  uint64_t format_version = DataDirectory::kFormatVersion;
  std::string cluster_id;
  uint64_t node_id = 0;
  uint64_t disk_id = 0;

  std::string format_keys() const {
    return fmt::format("format_version = {}\ncluster_id = \"{}\"\nnode_id = {}\ndisk_id = {}\n",
                       format_version, cluster_id, node_id, disk_id);
  }
  uint32_t compute_checksum() const { return compute_crc32c(view_as_bytes(format_keys())); }
};

/// Errors: kUnsupported for a newer format; any other means that the file is absent or damaged.
Result<Identity> load_identity(const std::filesystem::path& path) {
  const ConfigFile file = FIDELIS_TRY(ConfigFile::load_file(path));
  const uint64_t format_version = FIDELIS_TRY(file.get_unsigned("format_version"));
  if (format_version > DataDirectory::kFormatVersion) {
    return make_error(ErrorCode::kUnsupported,
                      "{} has a newer format: format_version={} supported={}", path.string(),
                      format_version, DataDirectory::kFormatVersion);
  }
  Identity identity;
  identity.cluster_id = FIDELIS_TRY(file.get_string("cluster_id"));
  identity.node_id = FIDELIS_TRY(file.get_unsigned("node_id"));
  identity.disk_id = FIDELIS_TRY(file.get_unsigned("disk_id"));
  // Without it, a flipped bit would make the directory look like another cluster's.
  const uint64_t checksum = identity.compute_checksum();
  if (FIDELIS_TRY(file.get_unsigned("checksum", checksum)) != checksum) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch: path={}", path.string());
  }
  return identity;
}

Result<Identity> load_or_create_identity(const std::filesystem::path& path,
                                         const std::string& cluster_id, uint32_t node_id) {
  Result<Identity> stored = load_identity(path);
  if (stored || stored.has_code(ErrorCode::kUnsupported)) return stored;
  // Each chunk names itself in its checksums, so adopting the directory cannot serve wrong data.
  if (std::error_code ignored; std::filesystem::exists(path, ignored)) {
    log_warning("replacing a damaged identity file: {}", stored.get_error().message);
  }
  // TOML integers are signed.
  Identity identity{
      .cluster_id = cluster_id, .node_id = node_id, .disk_id = generate_random_id() >> 1 | 1};
  FIDELIS_TRY(write_file_atomically(
      path, fmt::format("{}checksum = {}\n", identity.format_keys(), identity.compute_checksum())));
  return identity;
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
  const Identity identity =
      FIDELIS_TRY(load_or_create_identity(path / "identity.toml", cluster_id, node_id));
  if (identity.cluster_id != cluster_id) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "data_directory={} belongs to another cluster: cluster_id={} expected={}",
                      path.string(), identity.cluster_id, cluster_id);
  }
  if (identity.node_id != node_id) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "data_directory={} belongs to another node: node_id={} expected={}",
                      path.string(), identity.node_id, node_id);
  }
  return DataDirectory(std::move(lock), identity.disk_id);
}

}  // namespace fidelis
