#pragma once

#include <atomic>
#include <string>
#include <vector>

#include "proto/user_load.pb.h"

namespace fidelis {

/// Stands for all servers in the maintenance class. No certificate has this name.
inline constexpr const char* kMaintenanceUserName = "(maintenance)";

/// Totals of the process for one certificate name, as in proto::UserStats.
struct UserCounters {
  std::atomic<double> disk_seconds = 0;
  std::atomic<uint64_t> disk_bytes = 0;
  std::atomic<double> task_seconds = 0;
  std::atomic<uint64_t> sent_bytes = 0;
  std::atomic<uint64_t> request_count = 0;
  std::atomic<uint64_t> pending_request_count = 0;
};

/// The result is valid for the life of the process. Thread-safe.
UserCounters& get_user_counters(const std::string& user_name);
std::vector<proto::UserStats> list_user_stats();

}  // namespace fidelis
