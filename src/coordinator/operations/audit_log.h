#pragma once

#include <google/protobuf/message.h>

#include <filesystem>
#include <mutex>

#include "base/metrics.h"
#include "rpc/identity.h"

namespace fidelis {

/// Appends one JSON line per request to `directory`/YYYY-MM-DD.jsonl (UTC): the time, the user and
/// the request's fields. Thread-safe.
class AuditLog {
 public:
  explicit AuditLog(std::filesystem::path directory);

  /// The line is written but not synced on return. A failure is logged and counted in
  /// fidelis_audit_failures_total; it does not refuse the request.
  void record_request(const PeerIdentity& peer, const google::protobuf::Message& request);

 private:
  const std::filesystem::path directory_;
  Metric& failure_count_;
  std::mutex mutex_;
};

}  // namespace fidelis
