#include "etcd/etcd_process.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <thread>

#include "base/files.h"
#include "base/thread_pool.h"
#include "etcd/revocation_file.h"
#include "etcd/revoked_hosts.h"
#include "rpc/host_port.h"

namespace fidelis {
namespace {

constexpr Duration kHandoverTimeout = 200ms;
constexpr unsigned kMaxThreadCount = 4;

std::string format_listen_url(const EtcdConfig& config, const std::string& address) {
  return "https://" + HostPort{config.listen_host, parse_host_port(address)->port}.format_address();
}

std::string format_initial_cluster(const std::vector<proto::Candidate>& members) {
  std::vector<std::string> entries;
  entries.reserve(members.size());
  for (const proto::Candidate& member : members) {
    entries.push_back(fmt::format("{}=https://{}", member.machine(), member.peer_address()));
  }
  return fmt::to_string(fmt::join(entries, ","));
}

std::vector<std::string> build_arguments(const EtcdConfig& config, uint64_t epoch,
                                         const std::vector<proto::Candidate>& initial_members,
                                         const std::filesystem::path& root_file) {
  const auto election_milliseconds = config.election_timeout / 1ms;
  std::vector<std::string> arguments = {
      config.program.string(),
      "--name=" + config.machine,
      "--data-dir=" + get_etcd_directory(config, epoch).string(),
      "--listen-client-urls=" + format_listen_url(config, config.client_address),
      "--listen-peer-urls=" + format_listen_url(config, config.peer_address),
      "--advertise-client-urls=https://" + config.client_address,
      "--initial-advertise-peer-urls=https://" + config.peer_address,
      "--initial-cluster=" + format_initial_cluster(initial_members),
      fmt::format("--initial-cluster-state={}", initial_members.empty() ? "existing" : "new"),
      fmt::format("--initial-cluster-token={}-{}", config.cluster_id, epoch),
      fmt::format("--election-timeout={}", election_milliseconds),
      fmt::format("--heartbeat-interval={}", election_milliseconds / 10),
      fmt::format("--quota-backend-bytes={}", config.quota_bytes),
      "--client-crl-file=" + get_revocation_file_path(config).string(),
      "--peer-crl-file=" + get_revocation_file_path(config).string(),
      // Withdrawing a batch takes 16 bytes for each name that was withdrawn from it.
      "--max-request-bytes=10485760",
      "--pre-vote",
      // The check refuses to add a learner while any member is down, which is when one is needed.
      "--strict-reconfig-check=false",
      // A host's source address need not be the one in its certificate.
      "--experimental-peer-skip-client-san-verification",
      "--auto-compaction-mode=periodic",
      fmt::format("--auto-compaction-retention={}s", config.history_duration / 1s),
      "--snapshot-count=10000",
      "--logger=zap",
      "--log-level=error",
  };
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "client-cert-auth");
    arguments.push_back(prefix + "trusted-ca-file=" + root_file.string());
    arguments.push_back(prefix + "cert-file=" + config.tls.certificate_file.string());
    arguments.push_back(prefix + "key-file=" + config.tls.key_file.string());
  }
  return arguments;
}

/// Runs between fork and exec, where only async-signal-safe calls are allowed.
[[noreturn]] void execute_child(pid_t parent_pid, const std::vector<char*>& arguments,
                                const std::string& thread_limit) {
  // etcd refuses to start when an inherited ETCD_* variable contradicts a flag.
  const std::array<const char*, 2> environment = {thread_limit.c_str(), nullptr};
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() == parent_pid) {
    closefrom(STDERR_FILENO + 1);
    execve(arguments[0], arguments.data(), const_cast<char* const*>(environment.data()));
  }
  _exit(127);
}

}  // namespace

std::filesystem::path get_etcd_directory(const EtcdConfig& config, uint64_t epoch) {
  const auto directory = config.data_directory / "etcd";
  return epoch == 0 ? directory : directory / fmt::format("epoch-{:016x}", epoch);
}

Result<std::unique_ptr<EtcdProcess>> EtcdProcess::start_process(
    const EtcdConfig& config, uint64_t epoch, const std::vector<proto::Candidate>& initial_members,
    const RootConstraints& root_constraints) {
  if (access(config.program.c_str(), X_OK) != 0) return make_errno_error("run", config.program);
  FIDELIS_TRY(update_revocation_file(config));
  const std::filesystem::path root_file = FIDELIS_TRY(prepare_root_file(config, root_constraints));
  std::vector<std::string> arguments = build_arguments(config, epoch, initial_members, root_file);
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](auto& text) { return text.data(); });
  const std::string thread_limit =
      fmt::format("GOMAXPROCS={}", std::min(get_cpu_count(), kMaxThreadCount));
  const pid_t parent_pid = getpid();
  const pid_t pid = fork();
  if (pid < 0) return make_errno_error("fork", config.program);
  if (pid == 0) execute_child(parent_pid, pointers, thread_limit);
  std::unique_ptr<EtcdProcess> process(new EtcdProcess(pid, config.data_directory / "etcd.pid"));
  FIDELIS_TRY(write_file_atomically(process->pid_file_, fmt::format("{}\n", pid), 0644));
  return process;
}

EtcdProcess::~EtcdProcess() {
  if (!has_exited()) kill(pid_, SIGTERM);
  const TimePoint deadline = Clock::now() + kHandoverTimeout;
  while (!has_exited() && Clock::now() < deadline) std::this_thread::sleep_for(10ms);
  if (!has_exited()) {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }
  unlink(pid_file_.c_str());
}

bool EtcdProcess::has_exited() {
  has_exited_ = has_exited_ || waitpid(pid_, nullptr, WNOHANG) != 0;
  return has_exited_;
}

}  // namespace fidelis
