#include "storage/mount_check.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>

#include <array>
#include <memory>
#include <set>

namespace fidelis {
namespace {

/// Each ends with a slash. A table that does not exist has none.
std::set<std::string> list_mount_points(const std::filesystem::path& table_file) {
  std::set<std::string> mount_points;
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent(table_file.c_str(), "r"), endmntent);
  mntent entry{};
  std::array<char, 16384> buffer{};
  while (table && getmntent_r(table.get(), &entry, buffer.data(), buffer.size()) != nullptr) {
    if (entry.mnt_dir[0] == '/') mount_points.insert(std::filesystem::path(entry.mnt_dir) / "");
  }
  return mount_points;
}

/// /proc/self/mounts still lists a mount that a later one at a parent directory covers.
bool is_mount_covered(const std::string& mount_point) {
  struct statx status{};
  if (statx(AT_FDCWD, mount_point.c_str(), 0, 0, &status) != 0) return errno == ENOENT;
  return (status.stx_attributes_mask & ~status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

}  // namespace

std::string resolve_directory(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path canonical_path = weakly_canonical(absolute(path, error), error);
  return (error ? path : canonical_path) / "";
}

std::vector<std::string> list_enclosing_mounts(const std::filesystem::path& directory) {
  const std::string path = resolve_directory(directory);
  std::vector<std::string> mount_points = {"/"};
  for (const std::string& mount_point : list_mount_points("/proc/self/mounts")) {
    if (mount_point != "/" && path.starts_with(mount_point) && !is_mount_covered(mount_point)) {
      mount_points.push_back(mount_point);
    }
  }
  return mount_points;
}

Status check_mounts(const std::filesystem::path& directory,
                    const std::filesystem::path& fstab_file) {
  // The other entries are not resolved, since a lookup on a hung network mount would block.
  const std::array<std::string, 2> paths = {directory.lexically_normal() / "",
                                            resolve_directory(directory)};
  for (const std::string& mount_point : list_mount_points(fstab_file)) {
    if (mount_point == "/" ||
        (!paths[0].starts_with(mount_point) && !paths[1].starts_with(mount_point)) ||
        list_enclosing_mounts(mount_point).back() == resolve_directory(mount_point)) {
      continue;
    }
    return make_error(ErrorCode::kFailedPrecondition,
                      "data_directory={} is on {} of {}, which is not mounted", directory.string(),
                      mount_point, fstab_file.string());
  }
  return {};
}

}  // namespace fidelis
