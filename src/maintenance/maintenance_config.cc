#include "maintenance/maintenance_config.h"

namespace fidelis {
namespace {

Status parse_duration(const ConfigFile& file, std::string_view key, Duration& duration) {
  constexpr double kMaxSeconds = 1e9;
  const double seconds = FIDELIS_TRY(file.get_number(key, convert_to_seconds(duration)));
  if (!(seconds >= 0 && seconds <= kMaxSeconds)) {
    return make_error(ErrorCode::kInvalidArgument, "{}={} must be from 0 to {}", key, seconds,
                      kMaxSeconds);
  }
  duration = convert_from_seconds(seconds);
  return {};
}

Status parse_fraction(const ConfigFile& file, std::string_view key, double& fraction) {
  fraction = FIDELIS_TRY(file.get_number(key, fraction));
  if (fraction >= 0 && fraction <= 1) return {};
  return make_error(ErrorCode::kInvalidArgument, "{}={} must be from 0 to 1", key, fraction);
}

Status parse_limit(const ConfigFile& file, std::string_view key, uint32_t& limit) {
  const uint64_t value = FIDELIS_TRY(file.get_unsigned(key, limit));
  if (value > kMaxTransferCount && value != limit) {
    return make_error(ErrorCode::kInvalidArgument, "{}={} exceeds {}", key, value,
                      kMaxTransferCount);
  }
  limit = value;
  return {};
}

}  // namespace

Result<MaintenanceConfig> MaintenanceConfig::parse_config(const ConfigFile& file) {
  MaintenanceConfig config;
  SchedulerOptions& scheduler = config.scheduler;
  uint32_t max_transfer_count = UINT32_MAX;
  FIDELIS_TRY(parse_limit(file, "maintenance.max_transfers", max_transfer_count));
  if (max_transfer_count != UINT32_MAX) scheduler.limits.max_transfer_count = max_transfer_count;
  FIDELIS_TRY(parse_limit(file, "maintenance.max_transfers_per_node",
                          scheduler.limits.max_node_transfer_count));
  FIDELIS_TRY(parse_duration(file, "maintenance.grace_period_seconds", scheduler.grace_period));
  FIDELIS_TRY(parse_duration(file, "maintenance.secondary_grace_period_seconds",
                             scheduler.secondary_grace_period));
  FIDELIS_TRY(parse_duration(file, "maintenance.rack_grace_period_seconds",
                             scheduler.rack_outage.grace_period));
  FIDELIS_TRY(parse_fraction(file, "maintenance.rack_demand_fraction",
                             scheduler.rack_outage.demand_fraction));
  FIDELIS_TRY(parse_duration(file, "maintenance.erasure_delay_seconds", config.erasure_delay));
  FIDELIS_TRY(parse_duration(file, "maintenance.scrub_interval_seconds", config.scrub_interval));
  scheduler.spreads_across_batches = FIDELIS_TRY(
      file.get_boolean("maintenance.spread_across_batches", scheduler.spreads_across_batches));
  config.etcd = FIDELIS_TRY(EtcdConfig::parse_config(file));
  return config;
}

}  // namespace fidelis
