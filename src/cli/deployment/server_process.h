#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"

namespace fidelis {

/// A node or a coordinator of a local cluster.
struct ServerProcess {
  /// "node" or "coordinator".
  std::string command;
  std::string machine;
  std::string address;
  uint32_t port = 0;
  std::filesystem::path config_file;
  std::filesystem::path pid_file;
  std::filesystem::path log_file;
};

/// Returns the running nodes and coordinators of the cluster in `cluster_directory` by
/// configuration file, and its etcd members by data directory. It reads the command lines in
/// /proc, because a pid file may be stale, restored from a copy, or name a reused pid. After a
/// rename of the directory it finds them by their log files, and the keys are the former paths.
std::multimap<std::filesystem::path, pid_t> find_cluster_processes(
    const std::filesystem::path& cluster_directory);

/// Whether the process has been stopped by a signal.
bool is_process_paused(pid_t pid);

/// Starts `server` in a session of its own, with its output appended to its log file.
Result<pid_t> spawn_server(const ServerProcess& server);

/// Sends SIGTERM, later SIGKILL, and returns once the processes have released their files.
Status stop_processes(const std::vector<pid_t>& pids);

}  // namespace fidelis
