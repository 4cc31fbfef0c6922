#include "node/connection_quota.h"

namespace fidelis {

Result<std::shared_ptr<void>> ConnectionQuota::reserve_bytes(uint64_t connection_id,
                                                             uint64_t size_bytes) {
  const MutexLock lock(mutex_);
  uint64_t& reserved_bytes = reserved_bytes_[connection_id];
  if (reserved_bytes + size_bytes > limit_bytes_) {
    return make_error(ErrorCode::kUnavailable,
                      "too much is pending on this connection: pending_bytes={} limit_bytes={}",
                      reserved_bytes, limit_bytes_);
  }
  reserved_bytes += size_bytes;
  const auto release = [self = shared_from_this(), connection_id, size_bytes](void*) {
    self->release_bytes(connection_id, size_bytes);
  };
  return std::shared_ptr<void>(nullptr, release);
}

void ConnectionQuota::release_bytes(uint64_t connection_id, uint64_t size_bytes) {
  const MutexLock lock(mutex_);
  reserved_bytes_[connection_id] -= size_bytes;
  if (reserved_bytes_[connection_id] == 0) reserved_bytes_.erase(connection_id);
}

}  // namespace fidelis
