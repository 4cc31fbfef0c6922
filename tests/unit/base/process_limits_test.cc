#include "base/process_limits.h"

#include <gtest/gtest.h>

#include <fstream>
#include <string>

#include "base/random.h"

namespace fidelis {
namespace {

class CgroupLimitsTest : public ::testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(root_directory_); }

  void write_file(const std::string& path, const std::string& text) const {
    std::filesystem::create_directories((root_directory_ / path).parent_path());
    std::ofstream(root_directory_ / path) << text << "\n";
  }

  const std::filesystem::path root_directory_ =
      std::filesystem::temp_directory_path() / ("cgroups-" + std::to_string(generate_random_id()));
};

TEST_F(CgroupLimitsTest, StrictestAncestorLimitsAVersion2Job) {
  write_file("proc/self/cgroup", "0::/slurm/job_7/step_0");
  write_file("proc/self/mountinfo", "30 24 0:26 / /sys/fs/cgroup rw shared:4 - cgroup2 cgroup2 rw");
  write_file("sys/fs/cgroup/slurm/memory.max", "9000");
  write_file("sys/fs/cgroup/slurm/memory.stat", "anon 8500\nfile 400\nanon_thp 0");
  write_file("sys/fs/cgroup/slurm/job_7/memory.max", "4000");
  write_file("sys/fs/cgroup/slurm/job_7/memory.stat", "anon 1000");
  write_file("sys/fs/cgroup/slurm/job_7/cpu.max", "250000 100000");
  write_file("sys/fs/cgroup/slurm/job_7/step_0/memory.max", "max");
  write_file("sys/fs/cgroup/slurm/job_7/step_0/cpu.max", "max 100000");
  write_file("sys/fs/cgroup/slurm/job_8/memory.max", "1");
  const CgroupLimits limits(root_directory_);
  EXPECT_EQ(limits.read_memory_limit(), 4000);
  EXPECT_EQ(limits.read_available_memory(), 500);
  EXPECT_EQ(limits.read_cpu_limit(), 3);
}

TEST_F(CgroupLimitsTest, Version1ContainerMountsItsOwnSubtree) {
  write_file("proc/self/cgroup", "5:cpuset:/\n4:memory:/pods/a/inner\n2:cpu,cpuacct:/pods/a\n0::/");
  write_file("proc/self/mountinfo",
             "40 36 0:36 /pods/a /sys/fs/cgroup/memory ro - cgroup cgroup rw,memory\n"
             "41 36 0:37 /pods/a /sys/fs/cgroup/cpu,cpuacct ro - cgroup cgroup rw,cpu,cpuacct\n"
             "42 36 0:36 /pods/b /other ro - cgroup cgroup rw,memory");
  write_file("other/memory.limit_in_bytes", "1");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
  write_file("sys/fs/cgroup/memory/inner/memory.limit_in_bytes", "4000");
  write_file("sys/fs/cgroup/memory/inner/memory.stat", "rss 10\ntotal_rss 1500\ntotal_rss_huge 0");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "50000");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000");
  const CgroupLimits limits(root_directory_);
  EXPECT_EQ(limits.read_memory_limit(), 4000);
  EXPECT_EQ(limits.read_available_memory(), 2500);
  EXPECT_EQ(limits.read_cpu_limit(), 1);
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1");
  EXPECT_EQ(limits.read_cpu_limit(), UINT64_MAX);
}

TEST_F(CgroupLimitsTest, SystemWithoutCgroupsHasNoLimit) {
  const CgroupLimits limits(root_directory_);
  EXPECT_EQ(limits.read_memory_limit(), UINT64_MAX);
  EXPECT_EQ(limits.read_available_memory(), UINT64_MAX);
  EXPECT_EQ(limits.read_cpu_limit(), UINT64_MAX);
}

}  // namespace
}  // namespace fidelis
