#include "cli/deployment/server_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <functional>
#include <thread>

#include "base/files.h"
#include "base/text.h"
#include "base/time.h"

namespace fidelis {
namespace {

constexpr Duration kTerminationTimeout = 10s;
constexpr Duration kKillTimeout = 60s;

/// Returns the argument that ties a server or an etcd member to its cluster, or "".
std::string_view get_identifying_path(const std::vector<std::string_view>& arguments) {
  constexpr std::string_view kEtcdOption = "--data-dir=";
  if (arguments.size() < 4) return "";
  if ((arguments[1] == "node" || arguments[1] == "coordinator") && arguments[2] == "--config") {
    return arguments[3];
  }
  return arguments[2].starts_with(kEtcdOption) ? arguments[2].substr(kEtcdOption.size()) : "";
}

/// Returns "" once the process has ended. A zombie has ended once its other threads have; in a
/// container nothing may ever reap it.
std::string read_start_time(pid_t pid) {
  // The indexes count from the field after the command name, which may contain spaces.
  constexpr size_t kThreadCountIndex = 17;
  constexpr size_t kStartTimeIndex = 19;
  const auto content = read_file(fmt::format("/proc/{}/stat", pid));
  if (!content || content->empty()) return "";
  const auto fields = split_text(std::string_view(*content).substr(content->rfind(')') + 2), ' ');
  const bool has_ended = fields.at(0) == "Z" && fields.at(kThreadCountIndex) == "1";
  return has_ended ? "" : std::string(fields.at(kStartTimeIndex));
}

/// On a busy machine another process or thread may get the pid between two polls.
struct ProcessIdentity {
  pid_t pid = 0;
  std::string start_time;

  bool has_ended() const { return start_time.empty() || read_start_time(pid) != start_time; }
};

void signal_and_wait(std::vector<ProcessIdentity>& processes, int signal_number, Duration timeout) {
  std::erase_if(processes, std::mem_fn(&ProcessIdentity::has_ended));
  for (const ProcessIdentity& process : processes) {
    kill(process.pid, signal_number);
    kill(process.pid, SIGCONT);
  }
  for (const TimePoint deadline = Clock::now() + timeout;
       !processes.empty() && Clock::now() < deadline;) {
    std::this_thread::sleep_for(20ms);
    std::erase_if(processes, std::mem_fn(&ProcessIdentity::has_ended));
  }
}

}  // namespace

std::multimap<std::filesystem::path, pid_t> find_cluster_processes(
    const std::filesystem::path& cluster_directory) {
  const std::string config_prefix = cluster_directory / "config/";
  const std::string data_prefix = cluster_directory / "machines/";
  std::multimap<std::filesystem::path, pid_t> processes;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", error)) {
    const auto pid = static_cast<pid_t>(std::strtol(entry.path().filename().c_str(), nullptr, 10));
    if (pid <= 0) continue;
    const auto command_line = read_file(entry.path() / "cmdline");
    if (!command_line) continue;
    const std::string_view path = get_identifying_path(split_text(*command_line, '\0'));
    if (path.empty()) continue;
    if (path.starts_with(config_prefix) || path.starts_with(data_prefix) ||
        read_symlink(entry.path() / "fd" / "2", error).parent_path() ==
            cluster_directory / "logs") {
      processes.emplace(path, pid);
    }
  }
  return processes;
}

bool is_process_paused(pid_t pid) {
  const auto status = read_file(fmt::format("/proc/{}/status", pid));
  return status && status->find("\nState:\tT") != std::string::npos;
}

Result<pid_t> spawn_server(const ServerProcess& server) {
  FIDELIS_TRY(fidelis::create_directories(server.log_file.parent_path()));
  std::error_code error;
  const auto program = std::filesystem::read_symlink("/proc/self/exe", error);
  const std::array<const char*, 5> arguments = {program.c_str(), server.command.c_str(), "--config",
                                                server.config_file.c_str(), nullptr};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, server.log_file.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t pid = 0;
  const int error_number = posix_spawn(&pid, program.c_str(), &actions, &attributes,
                                       const_cast<char* const*>(arguments.data()), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  errno = error_number;
  if (error_number != 0) return make_errno_error("start a server with", server.config_file);
  return pid;
}

Status stop_processes(const std::vector<pid_t>& pids) {
  std::vector<ProcessIdentity> processes;
  processes.reserve(pids.size());
  for (const pid_t pid : pids) processes.push_back({pid, read_start_time(pid)});
  signal_and_wait(processes, SIGTERM, kTerminationTimeout);
  signal_and_wait(processes, SIGKILL, kKillTimeout);
  if (processes.empty()) return {};
  return make_error(ErrorCode::kTimeout, "a process did not end after SIGKILL: pid={}",
                    processes.front().pid);
}

}  // namespace fidelis
