#include "coordinator/planning/endpoint_cache.h"

#include "proto/coordinator.pb.h"

namespace fidelis {
namespace {

/// Bounds the age of `is_live`, which is derived from one heartbeat a second.
constexpr Duration kMaxAge = 50ms;

}  // namespace

std::string EndpointCache::serialize_nodes(int64_t min_revision) {
  const MutexLock lock(mutex_);
  if (const TimePoint now = Clock::now(); min_revision != revision_ || now >= expiry_time_) {
    proto::PlanScanResponse response;
    registry_.add_endpoints(*response.mutable_nodes());
    serialized_nodes_ = response.SerializeAsString();
    revision_ = min_revision;
    expiry_time_ = now + kMaxAge;
  }
  return serialized_nodes_;
}

}  // namespace fidelis
