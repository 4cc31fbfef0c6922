#pragma once

#include <filesystem>
#include <string_view>

#include "base/result.h"
#include "etcd/etcd_config.h"

// Hosts that have lost their disks have the files of new ones. Only this token tells them apart:
// set-up issues it to the initial voters, and they consume it once the cluster exists.

namespace fidelis {

/// Beside coordinator.toml.
inline constexpr std::string_view kFirstStartTokenFileName = "first_start_token";

Status issue_first_start_token(const std::filesystem::path& config_directory,
                               std::string_view cluster_id);

/// Fails unless the token is that of this cluster, and this process can consume it.
Status check_first_start_token(const EtcdConfig& config);

/// Truncates the file, which needs no write access to its directory. Succeeds without a token.
Status consume_first_start_token(const EtcdConfig& config);

}  // namespace fidelis
