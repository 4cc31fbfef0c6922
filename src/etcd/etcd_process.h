#pragma once

#include <sys/types.h>

#include <memory>

#include "etcd/etcd_config.h"
#include "etcd/revoked_hosts.h"
#include "proto/membership.pb.h"

namespace fidelis {

/// Returns the data directory of the local member. Each epoch has its own, so a reset deletes
/// nothing.
std::filesystem::path get_etcd_directory(const EtcdConfig& config, uint64_t epoch);

/// A running etcd member. The kernel kills it when the thread that started it ends, so that no
/// member outlives its supervisor.
class EtcdProcess {
 public:
  /// With `initial_members` the member may form a new cluster; without, it must have a log.
  static Result<std::unique_ptr<EtcdProcess>> start_process(
      const EtcdConfig& config, uint64_t epoch,
      const std::vector<proto::Candidate>& initial_members,
      const RootConstraints& root_constraints);
  /// Gives a leader a moment to hand over, then kills the process.
  ~EtcdProcess();

  bool has_exited();

 private:
  EtcdProcess(pid_t pid, std::filesystem::path pid_file)
      : pid_(pid), pid_file_(std::move(pid_file)) {}

  const pid_t pid_;
  const std::filesystem::path pid_file_;
  bool has_exited_ = false;
};

}  // namespace fidelis
