#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

namespace fidelis {

/// The limits of a process's own cgroup and of its ancestors, with cgroup v1 or v2. Slurm,
/// Kubernetes and systemd set them. A limit that cannot be read counts as absent. Thread-safe.
class CgroupLimits {
 public:
  /// Resolves the cgroups through proc/self under `root_directory`.
  explicit CgroupLimits(const std::filesystem::path& root_directory = "/");

  /// These return UINT64_MAX without a limit. A CPU quota is rounded up.
  uint64_t read_cpu_limit() const;
  uint64_t read_memory_limit() const;
  /// What the anonymous memory of all the cgroup's processes leaves of its limit.
  uint64_t read_available_memory() const;

 private:
  std::vector<std::filesystem::path> directories_;
};

const CgroupLimits& get_cgroup_limits();

/// Returns the most memory that this process may use: the least of the machine's, its cgroup's
/// limit at the first call, and `ulimit -v` and `-d`.
uint64_t get_memory_limit();

/// Returns what remains of `ulimit -v` and `-d`, or UINT64_MAX if neither is set.
uint64_t read_available_address_space();

/// Returns how much more memory the process can use now, within the same limits. Reads files.
uint64_t read_available_memory();

/// Returns the largest resident set of this program. Unlike ru_maxrss, it excludes that of the
/// process that started it.
uint64_t read_peak_resident_bytes();

}  // namespace fidelis
