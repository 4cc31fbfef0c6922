#pragma once

#include <cstdint>
#include <string>

#include "base/mutex.h"
#include "base/time.h"
#include "catalog/node_registry.h"

namespace fidelis {

/// Shares one serialized node list between plans: with hundreds of nodes, building it costs more
/// than the rest of a short plan. Thread-safe.
class EndpointCache {
 public:
  explicit EndpointCache(const NodeRegistry& registry) : registry_(registry) {}

  /// Returns a PlanScanResponse with only `nodes`. They are those of catalog revision
  /// `min_revision`, which this coordinator must have reached, or of a later one.
  std::string serialize_nodes(int64_t min_revision);

 private:
  const NodeRegistry& registry_;
  Mutex mutex_;
  int64_t revision_ FIDELIS_GUARDED_BY(mutex_) = 0;
  TimePoint expiry_time_ FIDELIS_GUARDED_BY(mutex_);
  std::string serialized_nodes_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
