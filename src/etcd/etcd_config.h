#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/config_file.h"
#include "base/rack_label.h"
#include "base/time.h"
#include "rpc/identity.h"

namespace fidelis {

/// Any 3 lost machines leave a majority of this many voters.
inline constexpr int kVoterCount = 7;
inline constexpr int kQuorumCount = kVoterCount / 2 + 1;

/// The `[etcd]` table of coordinator.toml, and the top-level keys that the supervisor needs.
/// docs/reference/configuration.md describes each key.
struct EtcdConfig {
  std::string cluster_id;
  std::string machine;
  RackLabel rack;
  std::string coordinator_address;
  /// Holds etcd/, etcd.pid and the last known membership.
  std::filesystem::path data_directory;
  std::filesystem::path first_start_token_file;

  /// Advertised as "host:port", and bound on `listen_host`.
  std::string client_address;
  std::string peer_address;
  std::string supervisor_address;
  std::string listen_host;
  /// Supervisor addresses.
  std::vector<std::string> initial_voters;
  std::vector<std::string> standbys;
  /// Signed by a CA that signs nothing but the coordinators' etcd certificates.
  TlsFiles tls;

  std::filesystem::path program;
  Duration election_timeout{};
  /// A voter that is unresponsive for this long is replaced by a standby.
  Duration replacement_timeout{};
  /// How long etcd keeps deleted and replaced values.
  Duration history_duration{};
  uint64_t quota_bytes = 0;

  static Result<EtcdConfig> parse_config(const ConfigFile& file);
};

/// Looks in ../libexec beside this executable, where the bundle has it, and then on $PATH.
Result<std::filesystem::path> find_etcd_program();

}  // namespace fidelis
