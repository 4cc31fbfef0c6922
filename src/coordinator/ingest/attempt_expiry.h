#pragma once

#include <map>

#include "base/periodic_task.h"
#include "catalog/catalog.h"

namespace fidelis {

/// Aborts attempts whose lease key has not been rewritten for `timeout`. Every coordinator runs
/// one and measures on its own monotonic clock; time without a catalog quorum does not count.
class AttemptExpiry {
 public:
  AttemptExpiry(Catalog& catalog, Duration timeout);

 private:
  struct Observation {
    int64_t lease_revision = 0;
    Duration unchanged_duration{};
  };

  void abort_expired_attempts();

  Catalog& catalog_;
  const Duration timeout_;
  const Duration interval_;
  std::map<uint64_t, Observation> observations_;
  PeriodicTask task_;
};

}  // namespace fidelis
