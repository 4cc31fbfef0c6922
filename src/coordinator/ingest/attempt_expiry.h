#pragma once

#include <map>
#include <string>

#include "base/periodic_task.h"
#include "catalog/coordinator_context.h"
#include "catalog/part_set.h"

namespace fidelis {

/// Aborts attempts, and fences part writers, whose lease key is unchanged for `ingest_timeout`.
/// An attempt with a finished part lasts for `part_retention` after its last writer. Every
/// coordinator runs one and measures on its own monotonic clock; time without a catalog quorum does
/// not count. It cancels a restripe in the same way, and also once a withdrawal has outdated it.
class AttemptExpiry {
 public:
  explicit AttemptExpiry(const CoordinatorContext& context);

 private:
  struct Observation {
    int64_t mod_revision = 0;
    Duration unchanged_duration{};
  };

  void expire_attempts();
  void expire_parts(const CatalogSnapshot& snapshot, const Batch& batch, PartSet parts);
  void expire_restripe(const CatalogSnapshot& snapshot, const Batch& batch);
  void abort_attempt(const CatalogSnapshot& snapshot, const Batch& batch, const std::string& reason,
                     Transaction guards);
  /// Returns for how long `key` has been observed without a change. Call it once in each interval.
  Duration observe_key(const CatalogSnapshot& snapshot, const std::string& key);
  Duration observe_revision(const std::string& key, int64_t mod_revision);

  const CoordinatorContext& context_;
  Catalog& catalog_;
  const Duration timeout_;
  const Duration part_retention_;
  const Duration interval_;
  std::map<std::string, Observation> previous_observations_;
  std::map<std::string, Observation> observations_;
  PeriodicTask task_;
};

}  // namespace fidelis
