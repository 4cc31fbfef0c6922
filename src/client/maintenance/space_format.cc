#include "client/maintenance/space_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <vector>

#include "base/text.h"
#include "model/disk_space.h"

namespace fidelis {
namespace {

constexpr const char* kNoReport = "not reported yet";

struct DiskSpace {
  std::string_view machine;
  uint64_t available_bytes;
  uint64_t capacity_bytes;
};

std::string format_names(std::string_view label, const std::set<std::string_view>& names) {
  return names.empty() ? "" : fmt::format("; {}: {}", label, fmt::join(names, " "));
}

std::string format_disks(const std::vector<DiskSpace>& disks) {
  if (disks.empty()) return kNoReport;
  std::set<std::string_view> full_machines;
  std::set<std::string_view> low_machines;
  for (const DiskSpace& disk : disks) {
    if (is_disk_full(disk.available_bytes)) {
      full_machines.insert(disk.machine);
    } else if (is_disk_space_low(disk.available_bytes, disk.capacity_bytes)) {
      low_machines.insert(disk.machine);
    }
  }
  const DiskSpace fullest = std::ranges::min(disks, {}, &DiskSpace::available_bytes);
  return fmt::format("at least {} free on each{}{}", format_byte_count(fullest.available_bytes),
                     format_names("FULL", full_machines),
                     format_names("under 15% free", low_machines));
}

}  // namespace

std::string format_node_disks(const proto::ClusterStatus& status) {
  std::vector<DiskSpace> disks;
  for (const proto::MachineStatus& machine : status.machines()) {
    for (const proto::NodeStatus& node : machine.nodes()) {
      if (!node.is_live()) continue;
      disks.push_back(
          {machine.name(), node.available_bytes(), node.available_bytes() + node.used_bytes()});
    }
  }
  return format_disks(disks);
}

std::string format_catalog_disks(const proto::ClusterStatus& status) {
  std::vector<DiskSpace> disks;
  for (const proto::CatalogSpace& space : status.catalog_spaces()) {
    disks.push_back({space.machine(), space.disk_available_bytes(), space.disk_capacity_bytes()});
  }
  return format_disks(disks);
}

std::string format_catalog_quota(const proto::ClusterStatus& status) {
  if (status.catalog_spaces().empty()) return kNoReport;
  std::set<std::string_view> alarms;
  for (const proto::CatalogSpace& space : status.catalog_spaces()) {
    alarms.insert(space.alarms().begin(), space.alarms().end());
  }
  const auto get_percentage = [](const proto::CatalogSpace& space) {
    return 100 * space.database_bytes() / std::max<uint64_t>(space.quota_bytes(), 1);
  };
  const auto fullest = std::ranges::max(status.catalog_spaces(), {}, [&](const auto& space) {
    return std::pair(get_percentage(space), space.database_bytes());
  });
  return fmt::format("{}, {}% of the quota of {}{}", format_byte_count(fullest.database_bytes()),
                     get_percentage(fullest), format_byte_count(fullest.quota_bytes()),
                     format_names("WRITES ARE REFUSED under alarm", alarms));
}

}  // namespace fidelis
