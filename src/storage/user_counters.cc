#include "storage/user_counters.h"

#include <map>

#include "base/mutex.h"

namespace fidelis {
namespace {

struct UserTable {
  Mutex mutex;
  std::map<std::string, UserCounters> counters FIDELIS_GUARDED_BY(mutex);
};

UserTable& get_user_table() {
  // It is never destroyed, since other threads may run during the exit.
  static auto* const kTable = new UserTable;
  return *kTable;
}

}  // namespace

UserCounters& get_user_counters(const std::string& user_name) {
  UserTable& table = get_user_table();
  const MutexLock lock(table.mutex);
  return table.counters[user_name];
}

std::vector<proto::UserStats> list_user_stats() {
  UserTable& table = get_user_table();
  const MutexLock lock(table.mutex);
  std::vector<proto::UserStats> users;
  for (const auto& [user_name, counters] : table.counters) {
    proto::UserStats& stats = users.emplace_back();
    stats.set_user_name(user_name);
    stats.set_disk_seconds(counters.disk_seconds);
    stats.set_disk_bytes(counters.disk_bytes);
    stats.set_task_seconds(counters.task_seconds);
    stats.set_sent_bytes(counters.sent_bytes);
    stats.set_request_count(counters.request_count);
    stats.set_pending_request_count(counters.pending_request_count);
  }
  return users;
}

}  // namespace fidelis
