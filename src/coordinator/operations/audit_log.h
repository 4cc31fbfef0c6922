#pragma once

#include <atomic>
#include <ctime>
#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "base/byte_budget.h"
#include "base/config_file.h"
#include "base/metrics.h"
#include "base/mutex.h"
#include "base/thread_pool.h"
#include "coordinator/operations/audit_entry.h"

namespace fidelis {

/// The `[audit]` table of coordinator.toml; docs/reference/configuration.md describes each key.
struct AuditConfig {
  std::filesystem::path directory;
  uint64_t retention_days = 730;
  uint64_t max_request_file_bytes = uint64_t{1} << 30;

  static Result<AuditConfig> parse_config(const ConfigFile& file);
};

/// Appends one JSON line per request to YYYY-MM-DD.jsonl (UTC). A request that does not fit in a
/// line is stored once a day, compressed, in a file beside it. Thread-safe.
class AuditLog {
 public:
  explicit AuditLog(AuditConfig config);

  /// The line is written but not synced on return. Errors: kUnavailable, or kBusy behind slow
  /// writes, so that the client turns to a coordinator that can record the request. A file
  /// expires only if it is old by `voter_time` too, so that one fast clock deletes none.
  Status record_request(const PeerIdentity& peer, const google::protobuf::Message& request,
                        std::optional<std::time_t> voter_time = std::time(nullptr));

  /// Does not block. It records each key and method once a minute, so that a refused peer cannot
  /// fill the disk.
  void record_refusal(const PeerIdentity& peer, std::string_view method_name, const Error& error);

 private:
  Status record_entry(std::time_t time, const AuditEntry& entry, TimePoint queue_deadline);
  Status write_entry(std::time_t time, const AuditEntry& entry, TimePoint queue_deadline);
  void delete_old_files(const std::string& first_date) const;

  const AuditConfig config_;
  /// For the JSON of large requests.
  ByteBudget json_budget_{uint64_t{512} << 20};
  Metric& failure_count_;
  /// The files of earlier dates have expired.
  std::atomic<std::time_t> retention_start_time_ = 0;
  Mutex file_mutex_;
  ConditionVariable file_condition_;
  bool is_appending_ FIDELIS_GUARDED_BY(file_mutex_) = false;
  std::string retention_date_ FIDELIS_GUARDED_BY(file_mutex_);
  Mutex refusal_mutex_;
  std::time_t refusal_minute_ FIDELIS_GUARDED_BY(refusal_mutex_) = 0;
  std::set<std::pair<std::string, std::string>> recorded_refusals_
      FIDELIS_GUARDED_BY(refusal_mutex_);
  ThreadPool refusal_pool_{1};
};

}  // namespace fidelis
