#pragma once

#include <map>
#include <memory>

#include "base/mutex.h"
#include "base/result.h"

namespace fidelis {

/// Limits the bytes that each connection holds at once. Thread-safe. Create it with make_shared.
class ConnectionQuota : public std::enable_shared_from_this<ConnectionQuota> {
 public:
  explicit ConnectionQuota(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  /// The bytes are held until the result is released. Errors: kUnavailable past the limit.
  Result<std::shared_ptr<void>> reserve_bytes(uint64_t connection_id, uint64_t size_bytes);

 private:
  void release_bytes(uint64_t connection_id, uint64_t size_bytes);

  const uint64_t limit_bytes_;
  Mutex mutex_;
  std::map<uint64_t, uint64_t> reserved_bytes_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
