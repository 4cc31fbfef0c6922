#include "etcd/etcd_config.h"

#include <unistd.h>

#include <cstdlib>

#include "base/text.h"
#include "etcd/first_start_token.h"
#include "rpc/config_address.h"

namespace fidelis {
namespace {

Result<Duration> get_timeout(const ConfigFile& file, std::string_view key, double default_seconds,
                             double min_seconds, double max_seconds) {
  const double seconds = FIDELIS_TRY(file.get_number(key, default_seconds));
  if (seconds >= min_seconds && seconds <= max_seconds) return convert_from_seconds(seconds);
  return make_error(ErrorCode::kInvalidArgument, "{}={} must be between {} and {}", key, seconds,
                    min_seconds, max_seconds);
}

}  // namespace

Result<std::filesystem::path> find_etcd_program() {
  std::error_code error;
  const auto executable = std::filesystem::read_symlink("/proc/self/exe", error);
  std::vector directories = {executable.parent_path().parent_path() / "libexec"};
  const char* search_path = std::getenv("PATH");
  for (const auto directory : split_text(search_path != nullptr ? search_path : "/usr/bin", ':')) {
    if (!directory.empty()) directories.emplace_back(directory);
  }
  for (const auto& directory : directories) {
    std::filesystem::path program = directory / "etcd";
    if (is_regular_file(program, error) && access(program.c_str(), X_OK) == 0) return program;
  }
  return make_error(ErrorCode::kNotFound,
                    "etcd is neither in {} nor on $PATH; install the package etcd-server",
                    directories.front().string());
}

Result<EtcdConfig> EtcdConfig::parse_config(const ConfigFile& file) {
  EtcdConfig config;
  config.cluster_id = FIDELIS_TRY(file.get_string("cluster_id"));
  config.machine = FIDELIS_TRY(file.get_string("machine"));
  config.rack = FIDELIS_TRY(RackLabel::parse_config(file));
  config.coordinator_address = FIDELIS_TRY(get_address(file, "advertise_address"));
  config.data_directory = FIDELIS_TRY(file.get_path("data_directory")).lexically_normal();
  config.first_start_token_file = file.get_file_path().parent_path() / kFirstStartTokenFileName;
  config.client_address = FIDELIS_TRY(get_address(file, "etcd.client_address"));
  config.peer_address = FIDELIS_TRY(get_address(file, "etcd.peer_address"));
  config.supervisor_address = FIDELIS_TRY(get_address(file, "etcd.supervisor_address"));
  config.listen_host = FIDELIS_TRY(file.get_string("etcd.listen_host"));
  config.initial_voters = FIDELIS_TRY(file.get_strings("etcd.initial_voters"));
  if (config.initial_voters.size() != kVoterCount) {
    return make_error(ErrorCode::kInvalidArgument, "etcd.initial_voters: expected={} actual={}",
                      kVoterCount, config.initial_voters.size());
  }
  config.standbys = FIDELIS_TRY(file.get_strings("etcd.standbys"));
  config.tls = {FIDELIS_TRY(file.get_path("etcd.ca_file")),
                FIDELIS_TRY(file.get_path("etcd.certificate_file")),
                FIDELIS_TRY(file.get_path("etcd.key_file"))};
  const bool has_program = !FIDELIS_TRY(file.get_string("etcd.program", "")).empty();
  config.program = FIDELIS_TRY(has_program ? file.get_path("etcd.program") : find_etcd_program());
  config.election_timeout =
      FIDELIS_TRY(get_timeout(file, "etcd.election_timeout_seconds", 0.5, 0.1, 50));
  config.replacement_timeout =
      FIDELIS_TRY(get_timeout(file, "etcd.replacement_timeout_seconds", 60, 1, 1e9));
  config.history_duration = FIDELIS_TRY(get_timeout(file, "etcd.history_seconds", 600, 1, 86400));
  config.quota_bytes = FIDELIS_TRY(file.get_unsigned("etcd.quota_bytes", uint64_t{8} << 30));
  constexpr uint64_t kMinQuotaBytes = 64 << 10;
  if (config.quota_bytes < kMinQuotaBytes) {
    return make_error(ErrorCode::kInvalidArgument, "etcd.quota_bytes={} must be at least {}",
                      config.quota_bytes, kMinQuotaBytes);
  }
  return config;
}

}  // namespace fidelis
