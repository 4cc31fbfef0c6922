#include "catalog/coordinator_context.h"

#include "rpc/config_address.h"

namespace fidelis {
namespace {

Status read_timeout(const ConfigFile& file, std::string_view key, Duration& timeout) {
  constexpr double kMaxSeconds = 1e8;
  const double seconds = FIDELIS_TRY(file.get_number(key, convert_to_seconds(timeout)));
  if (!(seconds > 0 && seconds <= kMaxSeconds)) {
    return make_error(ErrorCode::kInvalidArgument, "{}={} must be above 0 and at most {}", key,
                      seconds, kMaxSeconds);
  }
  timeout = convert_from_seconds(seconds);
  return {};
}

}  // namespace

Result<CoordinatorConfig> CoordinatorConfig::parse_config(const ConfigFile& file) {
  CoordinatorConfig config;
  config.session = FIDELIS_TRY(SessionConfig::parse_config(file));
  config.cluster_id = FIDELIS_TRY(file.get_string("cluster_id"));
  config.machine = FIDELIS_TRY(file.get_string("machine"));
  config.listen_address = FIDELIS_TRY(get_address(file, "listen_address"));
  config.advertise_address =
      FIDELIS_TRY(get_address(file, "advertise_address", config.listen_address));
  config.data_directory = FIDELIS_TRY(file.get_path("data_directory"));
  config.metrics_address = FIDELIS_TRY(get_address(file, "metrics_address", ""));
  FIDELIS_TRY(read_timeout(file, "node_timeout_seconds", config.node_timeout));
  FIDELIS_TRY(read_timeout(file, "ingest_timeout_seconds", config.ingest_timeout));
  FIDELIS_TRY(read_timeout(file, "part_retention_seconds", config.part_retention));
  FIDELIS_TRY(read_timeout(file, "grant_key_seconds", config.grant_key_interval));
  return config;
}

}  // namespace fidelis
