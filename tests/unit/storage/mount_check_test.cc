#include "storage/mount_check.h"

#include "tests/unit/storage/test_support.h"

namespace fidelis {
namespace {

TEST(MountCheck, RefusesOnlyDirectoriesOnAnUnmountedEntry) {
  const ScratchDirectory directory;
  const std::filesystem::path root = canonical(directory.get_path());
  create_directories(root / "disk 1");
  create_directory_symlink(root / "disk 1", root / "link");
  std::ofstream(root / "fstab")
      << "# comment\n/dev/a / ext4 defaults 0 1\n/dev/b none swap sw 0 0\n"
      << "proc /proc proc defaults 0 0\n/dev/c " << root.string() << "/disk\\0401 xfs nofail 0 2\n";
  for (const char* path : {"disk 1", "disk 1/fidelis", "link/fidelis"}) {
    EXPECT_TRUE(check_mounts(root / path, root / "fstab").has_code(ErrorCode::kFailedPrecondition))
        << path;
  }
  EXPECT_TRUE(check_mounts(root / "disk 10", root / "fstab"));
  EXPECT_TRUE(check_mounts("/proc/fidelis", root / "fstab"));
  EXPECT_TRUE(check_mounts(root / "disk 1", root / "absent"));
}

}  // namespace
}  // namespace fidelis
