#include "base/process_limits.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <optional>
#include <string>

#include "base/files.h"
#include "base/text.h"

namespace fidelis {
namespace {

using Path = std::filesystem::path;

std::string read_optional_file(const Path& path) {
  Result<std::string> text = read_file(path);
  return text ? text.take_value() : "";
}

/// Returns nothing for "max" and "-1", which mean no limit.
std::optional<uint64_t> parse_leading_number(std::string_view text) {
  text = trim_whitespace(text);
  uint64_t number = 0;
  if (std::from_chars(text.begin(), text.end(), number).ec != std::errc()) return std::nullopt;
  return number;
}

/// Returns the number after `prefix` in the first line that starts with it.
std::optional<uint64_t> find_number(std::string_view text, std::string_view prefix) {
  for (const std::string_view line : split_text(text, '\n')) {
    if (line.starts_with(prefix)) return parse_leading_number(line.substr(prefix.size()));
  }
  return std::nullopt;
}

bool has_item(std::string_view list, std::string_view item) {
  return std::ranges::count(split_text(list, ','), item) != 0;
}

/// Finds the line "ID:CONTROLLERS:PATH" of /proc/self/cgroup. `controller` is empty for cgroup v2.
std::optional<Path> find_cgroup_path(std::string_view cgroups, std::string_view controller) {
  for (const std::string_view line : split_text(cgroups, '\n')) {
    const std::vector<std::string_view> fields = split_text(line, ':');
    if (fields.size() < 3 || !has_item(fields[1], controller)) continue;
    return Path(fields[2].begin(), line.end());
  }
  return std::nullopt;
}

std::optional<uint64_t> read_directory_memory_limit(const Path& directory) {
  const auto limit = parse_leading_number(read_optional_file(directory / "memory.max"));
  return limit ? limit
               : parse_leading_number(read_optional_file(directory / "memory.limit_in_bytes"));
}

uint64_t get_resource_limit(int resource) {
  rlimit limit{};
  return getrlimit(resource, &limit) == 0 ? limit.rlim_cur : UINT64_MAX;
}

uint64_t subtract_usage(uint64_t limit_bytes, uint64_t used_bytes) {
  return limit_bytes - std::min(limit_bytes, used_bytes);
}

}  // namespace

CgroupLimits::CgroupLimits(const Path& root_directory) {
  const std::string cgroups = read_optional_file(root_directory / "proc/self/cgroup");
  const std::string mounts = read_optional_file(root_directory / "proc/self/mountinfo");
  for (const std::string_view line : split_text(mounts, '\n')) {
    // "ID PARENT DEVICE ROOT MOUNT_POINT OPTIONS [TAG...] - TYPE SOURCE SUPER_OPTIONS"
    const std::vector<std::string_view> fields = split_text(line, ' ');
    if (fields.size() < 10) continue;
    const std::string_view type = fields[fields.size() - 3];
    std::optional<Path> path = type == "cgroup2" ? find_cgroup_path(cgroups, "") : std::nullopt;
    for (const std::string_view controller : {"cpu", "memory"}) {
      if (type == "cgroup" && has_item(fields.back(), controller)) {
        path = find_cgroup_path(cgroups, controller);
      }
    }
    if (!path) continue;
    // A container mounts only its own part of the hierarchy.
    const Path relative_path = path->lexically_relative(fields[3]);
    if (relative_path.empty() || *relative_path.begin() == "..") continue;
    directories_.push_back(root_directory / Path(fields[4]).relative_path());
    for (const Path& name : relative_path) {
      if (name != ".") directories_.push_back(directories_.back() / name);
    }
  }
}

uint64_t CgroupLimits::read_cpu_limit() const {
  uint64_t cpu_count = UINT64_MAX;
  for (const Path& directory : directories_) {
    std::string text = read_optional_file(directory / "cpu.max");
    if (text.empty()) {
      text = read_optional_file(directory / "cpu.cfs_quota_us") + " " +
             read_optional_file(directory / "cpu.cfs_period_us");
    }
    const std::vector<std::string_view> fields = split_text(text, ' ');
    const uint64_t quota = parse_leading_number(fields.front()).value_or(0);
    const uint64_t period = parse_leading_number(fields.back()).value_or(0);
    if (quota != 0 && period != 0) cpu_count = std::min(cpu_count, (quota + period - 1) / period);
  }
  return cpu_count;
}

uint64_t CgroupLimits::read_memory_limit() const {
  uint64_t size_bytes = UINT64_MAX;
  for (const Path& directory : directories_) {
    size_bytes = std::min(size_bytes, read_directory_memory_limit(directory).value_or(UINT64_MAX));
  }
  return size_bytes;
}

uint64_t CgroupLimits::read_available_memory() const {
  uint64_t size_bytes = UINT64_MAX;
  for (const Path& directory : directories_) {
    const std::optional<uint64_t> limit_bytes = read_directory_memory_limit(directory);
    if (!limit_bytes) continue;
    const std::string usage = read_optional_file(directory / "memory.stat");
    const uint64_t used_bytes =
        find_number(usage, "anon ").value_or(find_number(usage, "total_rss ").value_or(0));
    size_bytes = std::min(size_bytes, subtract_usage(*limit_bytes, used_bytes));
  }
  return size_bytes;
}

const CgroupLimits& get_cgroup_limits() {
  // Never destroyed, because a thread may use it while the process exits.
  static const auto* const limits = new CgroupLimits;
  return *limits;
}

uint64_t get_memory_limit() {
  static const uint64_t size_bytes = std::min<uint64_t>(
      sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE), get_cgroup_limits().read_memory_limit());
  return std::min({size_bytes, get_resource_limit(RLIMIT_AS), get_resource_limit(RLIMIT_DATA)});
}

uint64_t read_available_address_space() {
  uint64_t size_bytes = UINT64_MAX;
  for (const auto& [resource, prefix] :
       {std::pair(RLIMIT_AS, "VmSize:"), std::pair(RLIMIT_DATA, "VmData:")}) {
    const uint64_t limit_bytes = get_resource_limit(resource);
    if (limit_bytes == RLIM_INFINITY) continue;
    const auto used_kibibytes = find_number(read_optional_file("/proc/self/status"), prefix);
    size_bytes =
        std::min(size_bytes, subtract_usage(limit_bytes, used_kibibytes.value_or(0) << 10));
  }
  return size_bytes;
}

uint64_t read_peak_resident_bytes() {
  return find_number(read_optional_file("/proc/self/status"), "VmHWM:").value_or(0) << 10;
}

uint64_t read_available_memory() {
  const auto machine_kibibytes = find_number(read_optional_file("/proc/meminfo"), "MemAvailable:");
  return std::min({machine_kibibytes ? *machine_kibibytes << 10 : get_memory_limit(),
                   get_cgroup_limits().read_available_memory(), read_available_address_space()});
}

}  // namespace fidelis
