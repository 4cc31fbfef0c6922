#include "node/node_config.h"

#include <limits>

#include "base/process_limits.h"
#include "rpc/config_address.h"

namespace fidelis {
namespace {

/// Replaces the default in `value` when the file has `key`.
template <typename Number>
  requires std::is_arithmetic_v<Number>
Status read_number(const ConfigFile& file, std::string_view key, Number& value,
                   std::type_identity_t<Number> minimum,
                   std::type_identity_t<Number> maximum = std::numeric_limits<Number>::max()) {
  if constexpr (std::is_floating_point_v<Number>) {
    value = FIDELIS_TRY(file.get_number(key, value));
  } else {
    value = FIDELIS_TRY(file.get_unsigned(key, value));
  }
  if (value >= minimum && value <= maximum) return {};
  return make_error(ErrorCode::kInvalidArgument, "{}={} is out of range: minimum={} maximum={}",
                    key, value, minimum, maximum);
}

Status read_number(const ConfigFile& file, std::string_view key, std::optional<uint64_t>& value,
                   uint64_t minimum, uint64_t maximum) {
  // No TOML integer is that large.
  if (FIDELIS_TRY(file.get_unsigned(key, UINT64_MAX)) == UINT64_MAX) return {};
  return read_number(file, key, value.emplace(), minimum, maximum);
}

Status read_interval(const ConfigFile& file, std::string_view key, Duration& interval) {
  double seconds = convert_to_seconds(interval);
  FIDELIS_TRY(read_number(file, key, seconds, 0.01, 86400));
  interval = convert_from_seconds(seconds);
  return {};
}

/// Divides a quarter of the memory between the machine's nodes, whose generated files are in one
/// directory. Returns nothing for another file name, since the number of nodes is then unknown.
std::optional<uint64_t> choose_cache_size(const std::filesystem::path& config_path) {
  const auto is_node_config = [](const std::filesystem::path& path) {
    return path.filename().string().starts_with("node-") && path.extension() == ".toml";
  };
  if (!is_node_config(config_path)) return std::nullopt;
  std::error_code error;
  uint64_t node_count = 0;
  for (std::filesystem::directory_iterator entry(absolute(config_path, error).parent_path(), error);
       entry != end(entry); entry.increment(error)) {
    node_count += is_node_config(entry->path()) ? 1 : 0;
  }
  if (error || node_count == 0) return std::nullopt;
  return get_memory_limit() / 4 / node_count;
}

Status read_store_options(const ConfigFile& file, ChunkStoreOptions& options) {
  DiskSchedulerOptions& scheduler = options.disk.scheduler;
  FIDELIS_TRY(read_number(file, "disk_queue_depth", scheduler.queue_depth, 1, 256));
  FIDELIS_TRY(read_number(file, "disk_request_size_bytes", scheduler.request_size_bytes, kPageBytes,
                          kMaxReadPageCount * kPageBytes));
  FIDELIS_TRY(read_number(file, "disk_request_cost_bytes", scheduler.request_cost_bytes, 0,
                          kMaxReadPageCount * kPageBytes));
  FIDELIS_TRY(read_number(file, "background_share", scheduler.background_share, 0.01, 0.9));
  FIDELIS_TRY(
      read_number(file, "disk_bytes_per_second", options.disk.emulated_bytes_per_second, 0));
  FIDELIS_TRY(
      read_number(file, "disk_requests_per_second", options.disk.emulated_requests_per_second, 0));
  FIDELIS_TRY(read_number(file, "reserved_bytes", options.reserved_bytes, 0));
  if (const auto size_bytes = choose_cache_size(file.get_file_path())) {
    options.reader.cache_size_bytes = *size_bytes;
  }
  FIDELIS_TRY(read_number(file, "cache_size_bytes", options.reader.cache_size_bytes, 0));
  options.reader.shares_reads =
      FIDELIS_TRY(file.get_boolean("share_reads", options.reader.shares_reads));
  return {};
}

}  // namespace

Result<NodeConfig> NodeConfig::load_file(const std::filesystem::path& path) {
  if (path.empty()) return make_error(ErrorCode::kInvalidArgument, "--config is required");
  const ConfigFile file = FIDELIS_TRY(ConfigFile::load_file(path));
  NodeConfig config;
  config.session = FIDELIS_TRY(SessionConfig::parse_config(file));
  config.cluster_id = FIDELIS_TRY(file.get_string("cluster_id"));
  uint64_t node_id = FIDELIS_TRY(file.get_unsigned("node_id"));
  FIDELIS_TRY(read_number(file, "node_id", node_id, 1, std::numeric_limits<uint32_t>::max()));
  config.node_id = static_cast<uint32_t>(node_id);
  config.machine = FIDELIS_TRY(file.get_string("machine"));
  config.rack = FIDELIS_TRY(RackLabel::parse_config(file));
  config.listen_address = FIDELIS_TRY(get_address(file, "listen_address"));
  config.advertise_address =
      FIDELIS_TRY(get_address(file, "advertise_address", config.listen_address));
  config.metrics_address = FIDELIS_TRY(get_address(file, "metrics_address", ""));
  config.data_directory = FIDELIS_TRY(file.get_path("data_directory"));

  FIDELIS_TRY(read_store_options(file, config.store));
  FIDELIS_TRY(read_number(file, "io_thread_count", config.io_thread_count, 1, 256));
  FIDELIS_TRY(read_number(file, "build_thread_count", config.build_thread_count, 1, 256));
  FIDELIS_TRY(read_number(file, "build_memory_bytes", config.build_memory_bytes, 0));
  FIDELIS_TRY(read_interval(file, "heartbeat_interval_seconds", config.heartbeat_interval));
  FIDELIS_TRY(read_interval(file, "file_check_interval_seconds", config.file_check_interval));
  FIDELIS_TRY(file.check_unknown_keys());
  return config;
}

}  // namespace fidelis
