#pragma once

#include <condition_variable>
#include <mutex>

#include "catalog/etcd_client.h"

namespace fidelis {

/// Reads etcd's revision linearizably, one request at a time. The callers that arrive during a
/// request share the next one. Thread-safe.
class RevisionReader {
 public:
  explicit RevisionReader(EtcdClient& etcd) : etcd_(etcd) {}

  /// Returns a revision no older than any write that completed before the call.
  /// Errors: kUnavailable.
  Result<int64_t> read_revision();

 private:
  EtcdClient& etcd_;
  std::mutex mutex_;
  std::condition_variable condition_;
  uint64_t started_count_ = 0;
  uint64_t completed_count_ = 0;
  Result<int64_t> latest_result_ = 0;
};

}  // namespace fidelis
