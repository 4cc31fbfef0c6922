#pragma once

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "base/random.h"
#include "etcd/etcd_client.h"
#include "rpc/certificate_authority.h"

namespace fidelis {

template <typename Condition>
bool wait_until(Condition condition, Duration timeout = 60s) {
  for (const TimePoint deadline = Clock::now() + timeout; Clock::now() < deadline;) {
    if (condition()) return true;
    std::this_thread::sleep_for(10ms);
  }
  return false;
}

/// One real etcd member on loopback with mutual TLS, in a temporary directory. Failures abort.
class LocalEtcd {
 public:
  explicit LocalEtcd(uint64_t quota_bytes = uint64_t{8} << 30) : quota_bytes_(quota_bytes) {
    CertificateAuthority::open_directory(directory_ / "ca")
        ->issue_certificate({.name = "etcd", .role = Role::kServer, .hosts = {"127.0.0.1"}}, tls_)
        .take_value();
    start_member();
  }
  ~LocalEtcd() {
    kill_member();
    std::filesystem::remove_all(directory_);
  }

  /// Returns once the member answers.
  void start_member() {
    std::vector<std::string> arguments = {"etcd",
                                          "--data-dir=" + get_data_directory().string(),
                                          "--listen-client-urls=https://" + address_,
                                          "--advertise-client-urls=https://" + address_,
                                          "--listen-peer-urls=http://127.0.0.1:0",
                                          "--initial-advertise-peer-urls=http://127.0.0.1:0",
                                          "--initial-cluster=default=http://127.0.0.1:0",
                                          "--client-cert-auth",
                                          "--trusted-ca-file=" + tls_.ca_file.string(),
                                          "--cert-file=" + tls_.certificate_file.string(),
                                          "--key-file=" + tls_.key_file.string(),
                                          "--heartbeat-interval=10",
                                          "--election-timeout=100",
                                          fmt::format("--quota-backend-bytes={}", quota_bytes_)};
    std::vector<char*> pointers(arguments.size() + 1);
    std::ranges::transform(arguments, pointers.begin(), [](auto& text) { return text.data(); });
    const std::string log_path = directory_ / "etcd.log";
    process_id_ = fork();
    if (process_id_ == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      dup2(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600), STDERR_FILENO);
      execvp(pointers[0], pointers.data());
      _exit(1);
    }
    EtcdClient client(address_, tls_);
    FIDELIS_CHECK(wait_until([&] { return client.read_range({.key = "head"}).is_ok(); }));
  }

  void signal_member(int signal_number) const { kill(process_id_, signal_number); }
  void kill_member() const {
    signal_member(SIGKILL);
    waitpid(process_id_, nullptr, 0);
  }

  const std::string& get_address() const { return address_; }
  const TlsFiles& get_tls() const { return tls_; }
  pid_t get_process_id() const { return process_id_; }
  std::filesystem::path get_data_directory() const { return directory_ / "data"; }

 private:
  static uint16_t find_free_port() {
    const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    FIDELIS_CHECK(bind(descriptor, reinterpret_cast<sockaddr*>(&address), size) == 0);
    getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size);
    close(descriptor);
    return ntohs(address.sin_port);
  }

  const uint64_t quota_bytes_;
  const std::filesystem::path directory_ = std::filesystem::temp_directory_path() /
                                           fmt::format("fidelis-etcd-{:x}", generate_random_id());
  const TlsFiles tls_{directory_ / "ca.crt", directory_ / "tls.crt", directory_ / "tls.key"};
  const std::string address_ = fmt::format("127.0.0.1:{}", find_free_port());
  pid_t process_id_ = 0;
};

}  // namespace fidelis
