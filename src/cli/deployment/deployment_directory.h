#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/files.h"
#include "proto/deployment.pb.h"

namespace fidelis {

/// The machines after the 7 initial voters, up to this many in all, run standby coordinators.
inline constexpr int kDefaultCoordinatorCount = 28;

/// Writing the files is mostly waiting for fsync.
inline constexpr unsigned kFileWriterThreadCount = 16;

/// Missing certificates are issued in any case, and so are those of another set of roots.
enum class CredentialChange : uint8_t { kNone, kRenew, kRotateRoot, kRemoveFormerRoots };

/// The options that `cluster up` and `cluster configure` share, each as KEY=VALUE.
struct ConfigOverrides {
  std::vector<std::string> node_options;
  std::vector<std::string> coordinator_options;
};

/// The directory from which a cluster is set up: deployment.json, the authorities in ca/, the
/// administrator's client.toml, and in config/NAME/ all that machine NAME needs.
class DeploymentDirectory {
 public:
  /// Waits for other commands that have `path` open. Errors: kNotFound unless `path` holds a
  /// deployment or `creates_directory`.
  static Result<DeploymentDirectory> open_directory(const std::filesystem::path& path,
                                                    bool creates_directory);

  /// Canonical.
  const std::filesystem::path& get_path() const { return path_; }
  /// It has no machines in a new directory.
  proto::Deployment& get_deployment() { return deployment_; }
  const proto::Deployment& get_deployment() const { return deployment_; }

  std::filesystem::path get_node_config_path(const std::string& machine, int node_index) const;
  std::filesystem::path get_coordinator_config_path(const std::string& machine) const;

  Status apply_overrides(const ConfigOverrides& overrides);

  /// Saves the deployment and writes the missing files. When the deployment has changed, it also
  /// rewrites the configuration files.
  Status write_files(CredentialChange change = CredentialChange::kNone);
  /// Lets the initial voters form a cluster from empty disks. Call it after write_files(), which
  /// does it for a new deployment.
  Status issue_first_start_tokens() const;

 private:
  DeploymentDirectory(std::filesystem::path path, File lock_file)
      : path_(std::move(path)), lock_file_(std::move(lock_file)) {}

  std::filesystem::path path_;
  File lock_file_;
  proto::Deployment deployment_;
  proto::Deployment saved_deployment_;
};

/// Appends a node with the next node ID.
proto::NodeLayout& add_node_layout(proto::Deployment& deployment, proto::MachineLayout& machine);

std::string format_machine_address(const proto::MachineLayout& machine, uint32_t port);

/// Errors: kInvalidArgument for fewer than 7.
Status check_machine_count(size_t machine_count);

}  // namespace fidelis
