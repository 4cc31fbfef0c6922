#include "coordinator/operations/audit_log.h"

#include <fcntl.h>

#include <algorithm>
#include <map>
#include <regex>

#include "base/compression.h"
#include "base/file_operation_monitor.h"
#include "base/files.h"
#include "base/log.h"

namespace fidelis {
namespace {

constexpr uint64_t kMaxRetentionDays = 36500;
constexpr std::time_t kSecondsPerDay = 86400;
constexpr size_t kMaxRefusalsPerMinute = 1000;
/// On a slow disk, the queue of appends would otherwise outlast the clients' timeouts.
constexpr Duration kAppendQueueTimeout = 3s;

Status append_line(const std::filesystem::path& path, std::string_view line) {
  File file = FIDELIS_TRY(File::open_path(path, O_WRONLY | O_CREAT));
  const uint64_t size_bytes = FIDELIS_TRY(file.get_size());
  Status status = file.write_at(size_bytes, view_as_bytes(line));
  if (status) status = file.close_file();
  // A partial line would make the next one unreadable.
  std::error_code ignored;
  if (!status) resize_file(path, size_bytes, ignored);
  return status;
}

}  // namespace

Result<AuditConfig> AuditConfig::parse_config(const ConfigFile& file) {
  AuditConfig config;
  const std::filesystem::path data_directory = FIDELIS_TRY(file.get_string("data_directory"));
  config.directory =
      FIDELIS_TRY(file.get_path("audit.directory", (data_directory / "audit").string()));
  config.retention_days =
      FIDELIS_TRY(file.get_unsigned("audit.retention_days", config.retention_days));
  if (config.retention_days == 0 || config.retention_days > kMaxRetentionDays) {
    return make_error(ErrorCode::kInvalidArgument,
                      "audit.retention_days={} must be between 1 and {}", config.retention_days,
                      kMaxRetentionDays);
  }
  config.max_request_file_bytes =
      FIDELIS_TRY(file.get_unsigned("audit.max_request_file_bytes", config.max_request_file_bytes));
  return config;
}

AuditLog::AuditLog(AuditConfig config)
    : config_(std::move(config)),
      failure_count_(get_counter("fidelis_audit_failures_total",
                                 "Requests that the audit log could not record.")) {}

Status AuditLog::record_request(const PeerIdentity& peer, const google::protobuf::Message& request,
                                std::optional<std::time_t> voter_time) {
  // A byte may become an escape of 6 characters, in a string that doubles its capacity.
  const uint64_t json_bytes = (4 * request.SpaceUsedLong()) + (12 * request.ByteSizeLong());
  constexpr uint64_t kMinChargedBytes = 2 << 20;
  ByteBudget::Reservation reservation;
  if (json_bytes >= kMinChargedBytes) {
    reservation = json_budget_.try_reserve_bytes(json_bytes);
    if (!reservation) {
      return make_error(ErrorCode::kBusy,
                        "other requests hold the audit log's memory for json_bytes={}", json_bytes);
    }
  }
  const std::time_t time = std::time(nullptr);
  if (voter_time) {
    retention_start_time_ = std::min(time, *voter_time) -
                            (static_cast<std::time_t>(config_.retention_days) * kSecondsPerDay);
  }
  return record_entry(time, format_request_entry(time, peer, request),
                      Clock::now() + kAppendQueueTimeout);
}

void AuditLog::record_refusal(const PeerIdentity& peer, std::string_view method_name,
                              const Error& error) {
  const MutexLock lock(refusal_mutex_);
  const std::time_t time = std::time(nullptr);
  if (std::exchange(refusal_minute_, time / 60) != time / 60) recorded_refusals_.clear();
  if (recorded_refusals_.size() >= kMaxRefusalsPerMinute ||
      !recorded_refusals_.emplace(peer.key_fingerprint, method_name).second) {
    return;
  }
  refusal_pool_.submit_task(
      [this, time, entry = format_refusal_entry(time, peer, method_name, error)] {
        static_cast<void>(record_entry(time, entry, TimePoint::max()));
      });
}

Status AuditLog::record_entry(std::time_t time, const AuditEntry& entry, TimePoint queue_deadline) {
  Status status = write_entry(time, entry, queue_deadline);
  if (status || status.has_code(ErrorCode::kBusy)) return status;
  Error error = make_error(ErrorCode::kUnavailable, "cannot write the audit log: {}",
                           status.get_error().message);
  failure_count_.add_value();
  log_error("{}", error.message);
  return error;
}

Status AuditLog::write_entry(std::time_t time, const AuditEntry& entry, TimePoint queue_deadline) {
  const FileOperationScope operation(FileOperationKind::kLogAppend, config_.directory);
  FIDELIS_TRY(fidelis::create_directories(config_.directory));
  const auto request_file = config_.directory / entry.request_file_name;
  std::error_code error;
  const bool adds_file = !entry.request_json.empty() && !exists(request_file, error);
  if (adds_file) {
    const Bytes frame = compress_zstd(view_as_bytes(entry.request_json));
    FIDELIS_TRY(write_file_atomically(request_file, view_as_text(frame)));
  }
  const std::string date = format_audit_date(time);
  const MutexLock lock(file_mutex_);
  if (!file_condition_.wait_until(file_mutex_, queue_deadline,
                                  [this]()
                                      FIDELIS_REQUIRES(file_mutex_) { return !is_appending_; })) {
    return make_error(ErrorCode::kBusy, "the audit log is slow: directory={}",
                      config_.directory.string());
  }
  is_appending_ = true;
  const std::string first_date = format_audit_date(retention_start_time_);
  const bool is_new_date = std::exchange(retention_date_, first_date) != first_date;
  Status status;
  {
    const MutexUnlock unlock(file_mutex_);
    if (is_new_date || adds_file) delete_old_files(first_date);
    status = append_line(config_.directory / (date + ".jsonl"), entry.line);
  }
  is_appending_ = false;
  file_condition_.notify_one();
  return status;
}

void AuditLog::delete_old_files(const std::string& first_date) const {
  static const std::regex kNamePattern(R"(\d{4}-\d\d-\d\d\.(jsonl|\w+\.json\.zst))");
  std::multimap<std::filesystem::file_time_type, std::filesystem::path, std::greater<>>
      request_files;
  std::error_code error;
  for (const auto& file : std::filesystem::directory_iterator(config_.directory, error)) {
    const std::string name = file.path().filename();
    if (!std::regex_match(name, kNamePattern)) continue;
    if (name < first_date) {
      remove(file.path(), error);
    } else if (name.ends_with(".zst")) {
      request_files.emplace(file.last_write_time(error), file.path());
    }
  }
  uint64_t total_bytes = 0;
  for (const auto& [write_time, path] : request_files) {
    const uint64_t size_bytes = file_size(path, error);
    total_bytes += error ? 0 : size_bytes;
    if (total_bytes <= config_.max_request_file_bytes) continue;
    log_warning("deleting {}: audit.max_request_file_bytes={}", path.string(),
                config_.max_request_file_bytes);
    remove(path, error);
  }
}

}  // namespace fidelis
