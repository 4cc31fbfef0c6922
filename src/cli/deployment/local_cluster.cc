#include "cli/deployment/local_cluster.h"

#include <algorithm>
#include <fstream>
#include <thread>

#include "base/running_clock.h"
#include "base/text.h"
#include "cli/deployment/cluster_readiness.h"
#include "cli/deployment/local_layout.h"
#include "cli/deployment/port_allocator.h"
#include "cli/standard_streams.h"
#include "etcd/etcd_config.h"

namespace fidelis {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kRespawnInterval = 500ms;
/// A start can fail because a process that was just killed still holds its port or its lock.
constexpr int kMaxSpawnCount = 4;
constexpr Duration kPortReleaseTimeout = 5s;
/// A coordinator that kept running needs a moment to notice the members that were just started.
constexpr Duration kRecoveryWarningDelay = 2500ms;

Result<std::vector<ServerProcess>> list_servers(const DeploymentDirectory& directory,
                                                const std::vector<std::string>& selected_machines) {
  std::vector<ServerProcess> servers;
  std::vector<std::string> names;
  for (const auto& machine : directory.get_deployment().machines()) {
    const std::string& name = names.emplace_back(machine.name());
    if (!selected_machines.empty() && std::ranges::count(selected_machines, name) == 0) continue;
    const auto add_server = [&](const char* command, const std::filesystem::path& config_file,
                                uint32_t port) {
      const std::string stem = config_file.stem();
      servers.push_back({command, name, format_machine_address(machine, port), port, config_file,
                         directory.get_path() / "machines" / name / (stem + ".pid"),
                         directory.get_path() / "logs" / fmt::format("{}.{}.log", name, stem)});
    };
    if (machine.has_coordinator()) {
      add_server("coordinator", directory.get_coordinator_config_path(name),
                 machine.coordinator().port());
    }
    for (int index = 0; index < machine.nodes_size(); ++index) {
      add_server("node", directory.get_node_config_path(name, index), machine.nodes(index).port());
    }
  }
  for (const std::string& name : selected_machines) {
    if (std::ranges::count(names, name) != 0) continue;
    return make_error(ErrorCode::kNotFound, "unknown machine \"{}\"{}", name,
                      suggest_near_match(name, names));
  }
  std::ranges::partition(servers, [](const auto& server) { return server.command != "node"; });
  return servers;
}

std::string read_last_log_line(const std::filesystem::path& log_file) {
  const auto content = read_file(log_file);
  return content ? std::string(split_text(trim_whitespace(*content), '\n').back()) : "";
}

/// A pid file needs no fsync: it means nothing after a power cut.
Status write_pid_file(const ServerProcess& server, pid_t pid) {
  const std::string content = fmt::format("{}\n", pid);
  if (const auto former = read_file(server.pid_file); former && *former == content) return {};
  std::ofstream output(server.pid_file);
  return output << content << std::flush ? Status() : make_errno_error("write", server.pid_file);
}

/// A copy of a cluster has the original's ports and certificates. Its clients would use the
/// original's servers, and its servers would join them.
Status check_port_ownership(const std::filesystem::path& root,
                            const std::vector<ServerProcess>& servers) {
  const RunningClock clock;
  const TimePoint deadline = clock.get_time() + kPortReleaseTimeout;
  while (true) {
    const auto processes = find_cluster_processes(root);
    const auto server = std::ranges::find_if(servers, [&](const ServerProcess& candidate) {
      return !processes.contains(candidate.config_file) && !can_bind_port(candidate.port);
    });
    if (server == servers.end()) return {};
    if (clock.get_time() >= deadline) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the {} of {} does not start: address={} is in use by a process that does "
                        "not belong to {}. A cluster and its copies share their ports, and each "
                        "client.toml reaches whichever runs; stop the other with `cluster down`",
                        server->command, server->machine, server->address, root.string());
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

/// Keeps the selected servers running while `cluster up` waits for them.
class ServerLauncher {
 public:
  ServerLauncher(std::filesystem::path root, const std::vector<ServerProcess>& servers)
      : root_(std::move(root)), servers_(servers) {}

  /// A machine whose directory was deleted has lost its disk, and must not go on from memory.
  /// After a rename of the cluster's directory, no process finds its files.
  Status stop_servers_without_directory() const {
    const auto processes = find_cluster_processes(root_);
    std::vector<pid_t> pids;
    for (const auto& [path, pid] : processes) {
      if (!path.native().starts_with((root_ / "").native())) pids.push_back(pid);
    }
    std::error_code error;
    for (const ServerProcess& server : servers_) {
      const auto process = processes.find(server.config_file);
      if (process != processes.end() && !exists(server.pid_file, error)) {
        pids.push_back(process->second);
      }
    }
    return stop_processes(pids);
  }

  Status start_absent_servers() {
    const auto processes = find_cluster_processes(root_);
    for (const ServerProcess& server : servers_) {
      FIDELIS_TRY(fidelis::create_directories(server.pid_file.parent_path()));
      const auto process = processes.find(server.config_file);
      const bool is_running = process != processes.end();
      if (!is_running && ++spawn_counts_[server.config_file] > kMaxSpawnCount) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "the {} of {} does not start: {} (see {})", server.command,
                          server.machine, read_last_log_line(server.log_file),
                          server.log_file.string());
      }
      FIDELIS_TRY(
          write_pid_file(server, is_running ? process->second : FIDELIS_TRY(spawn_server(server))));
    }
    return {};
  }

  /// `all_servers` includes those that are not selected, which must also accept a new key.
  Status wait_until_ready(const std::string& cluster_id,
                          const std::vector<ServerProcess>& all_servers, double timeout_seconds) {
    // A coordinator with the former list would tell this process that a new key is revoked.
    wait_for_listed_keys(cluster_id, select_running_servers(all_servers));
    const auto session = FIDELIS_TRY(
        Session::create_session(FIDELIS_TRY(SessionConfig::load_file(root_ / "client.toml"))));
    const RunningClock clock;
    const TimePoint start_time = clock.get_time();
    TimePoint spawn_time = Clock::now();
    const std::vector<ServerProcess> awaited_servers =
        exclude_revoked_servers(root_, cluster_id, list_unpaused_servers());
    while (true) {
      const Duration elapsed_time = clock.get_time() - start_time;
      const Status status = check_cluster_readiness(*session, awaited_servers);
      if (status) {
        // A copy that was started at the same time may be the one that has answered.
        return check_port_ownership(root_, servers_);
      }
      if (status.has_code(ErrorCode::kFailedPrecondition) && elapsed_time > kRecoveryWarningDelay) {
        print_diagnostic("warning: the processes run, but the catalog does not serve: {}\n",
                         status.get_error().message);
        return check_port_ownership(root_, servers_);
      }
      if (convert_to_seconds(elapsed_time) > timeout_seconds) {
        return status.get_error().add_context(
            fmt::format("the cluster is not ready after {} s (see {})", timeout_seconds,
                        (root_ / "logs").string()));
      }
      std::this_thread::sleep_for(kPollInterval);
      if (Clock::now() - spawn_time < kRespawnInterval) continue;
      FIDELIS_TRY(check_port_ownership(root_, servers_));
      FIDELIS_TRY(start_absent_servers());
      spawn_time = Clock::now();
    }
  }

 private:
  std::vector<ServerProcess> list_unpaused_servers() const {
    const auto processes = find_cluster_processes(root_);
    std::vector<ServerProcess> servers = servers_;
    std::erase_if(servers, [&](const ServerProcess& server) {
      const auto process = processes.find(server.config_file);
      return process != processes.end() && is_process_paused(process->second);
    });
    return servers;
  }

  std::vector<ServerProcess> select_running_servers(std::vector<ServerProcess> servers) const {
    const auto processes = find_cluster_processes(root_);
    std::erase_if(servers, [&](const ServerProcess& server) {
      const auto process = processes.find(server.config_file);
      return process == processes.end() || is_process_paused(process->second);
    });
    return servers;
  }

  const std::filesystem::path root_;
  const std::vector<ServerProcess>& servers_;
  std::map<std::filesystem::path, int> spawn_counts_;
};

Status check_is_local(const DeploymentDirectory& directory) {
  const proto::Deployment& deployment = directory.get_deployment();
  if (deployment.is_local() || deployment.machines().empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} was made by `cluster configure`; its servers run on their own hosts",
                    directory.get_path().string());
}

/// Whether any node of the local cluster in `root` has stored a record.
bool has_node_records(const std::filesystem::path& root) {
  std::error_code error;
  for (const auto& machine : std::filesystem::directory_iterator(root / "machines", error)) {
    for (const auto& node : std::filesystem::directory_iterator(machine.path() / "chunks", error)) {
      if (!is_empty(node.path() / "records", error) && !error) return true;
    }
  }
  return false;
}

Status stop_cluster_processes(const std::filesystem::path& root) {
  // The second pass finds a member that a coordinator started as it was being stopped.
  for (int pass = 0; pass < 2; ++pass) {
    std::vector<pid_t> pids;
    for (const auto& [path, pid] : find_cluster_processes(root)) pids.push_back(pid);
    FIDELIS_TRY(stop_processes(pids));
  }
  std::error_code error;
  for (const auto& machine : std::filesystem::directory_iterator(root / "machines", error)) {
    for (const auto& file : std::filesystem::directory_iterator(machine, error)) {
      if (file.path().extension() == ".pid") std::filesystem::remove(file, error);
    }
  }
  return {};
}

}  // namespace

Status start_local_cluster(const std::filesystem::path& path, const LocalClusterOptions& options) {
  if (options.machine_count) FIDELIS_TRY(check_machine_count(*options.machine_count));
  FIDELIS_TRY(find_etcd_program());
  auto directory = FIDELIS_TRY(DeploymentDirectory::open_directory(path, true));
  FIDELIS_TRY(check_is_local(directory));
  const bool is_new = directory.get_deployment().machines().empty();
  FIDELIS_TRY(directory.apply_overrides(options.overrides));
  FIDELIS_TRY(grow_local_deployment(directory, options.machine_count, options.nodes_per_machine,
                                    options.rack_count));
  const auto servers = FIDELIS_TRY(list_servers(directory, options.selected_machines));
  FIDELIS_TRY(directory.write_files());

  ServerLauncher launcher(directory.get_path(), servers);
  FIDELIS_TRY(launcher.stop_servers_without_directory());
  const auto all_servers = FIDELIS_TRY(list_servers(directory, {}));
  FIDELIS_TRY(check_port_ownership(directory.get_path(), all_servers));
  // Unlike a server, this command sees every disk, also those of the machines that stay off.
  if (!is_new && !has_node_records(directory.get_path())) {
    FIDELIS_TRY(directory.issue_first_start_tokens());
  }
  Status status = launcher.start_absent_servers();
  if (status && options.waits_until_ready) {
    status = launcher.wait_until_ready(directory.get_deployment().cluster_id(), all_servers,
                                       options.timeout_seconds);
  }
  if (!status && is_new) FIDELIS_TRY(stop_cluster_processes(directory.get_path()));
  return status;
}

Status stop_local_cluster(const std::filesystem::path& path) {
  const auto directory = FIDELIS_TRY(DeploymentDirectory::open_directory(path, false));
  FIDELIS_TRY(check_is_local(directory));
  return stop_cluster_processes(directory.get_path());
}

}  // namespace fidelis
