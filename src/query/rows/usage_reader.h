#pragma once

#include <array>
#include <memory>
#include <vector>

#include "base/mutex.h"
#include "matrix/private_records.h"
#include "operators/usage_operator.h"
#include "query/plan/scan_client.h"

namespace fidelis {

struct SiteUsage {
  /// In the site group.
  uint32_t site_index = 0;
  /// Identifies the site to the caller.
  uint32_t output_index = 0;
  /// No further tile is read once `value` has reached it.
  uint32_t max_value = 1;
  /// The greatest result of run_usage_operator(), and at least its initial value.
  uint32_t value = 0;
};

/// Samples that need a record's row, as 1 plus their index among the stored samples, and then 0.
/// If it is not full, no other sample that remained when it was read needs the row.
using SiteCarriers = std::array<uint32_t, kListedCarrierCount>;

enum class UsageKind : uint8_t { kValues, kBlockLengths, kCarriers };

struct UsageQuery {
  FieldId field_id = 0;
  uint32_t site_group_index = 0;
  /// Strictly ascending by `site_index`.
  std::vector<SiteUsage> sites;
  /// Set for FORMAT/LEN in records where a carrier's value is no block.
  const CallFields* call_fields = nullptr;
  /// Set for UsageKind::kCarriers, in place of `field_id`.
  const CarrierFields* carrier_fields = nullptr;
  /// Whether a later withdrawal cannot be why a site stays below its `max_value`.
  bool is_decided = false;
  /// If not empty, it receives the carriers by `output_index`. `value` then counts them, and
  /// `max_value` is kListedCarrierCount.
  std::span<SiteCarriers> carriers = {};
};

/// Appends `site` to the last of `queries`, or to a new one if one task cannot select both.
void add_usage_site(FieldId field_id, uint32_t site_group_index, SiteUsage site,
                    std::vector<UsageQuery>& queries);

/// Runs Usage tasks on all remaining samples of a scan's batches. Thread-safe.
class UsageReader {
 public:
  /// `snapshot` is the scan's ScanSnapshot::usage_snapshot.
  UsageReader(const ScanResources& resources, const ScanRequest& request,
              std::shared_ptr<const ScanSnapshot> snapshot);

  /// Removes the sites that reach their `max_value`, and sets the `value` of the others. Blocks.
  /// Errors: those of Scan::run_scan(); kConflict only if the result depends on a sample that has
  /// been withdrawn since the snapshot of `batch`, or without `tolerates_withdrawals` if it may.
  Status read_usage(const ScanBatch& batch, UsageKind kind, std::vector<UsageQuery>& queries,
                    bool tolerates_withdrawals = true);

  /// Makes running and later calls of read_usage() fail with kCancelled.
  void cancel_reads();

 private:
  struct TaskSource;

  std::shared_ptr<TaskSource> get_source();
  /// Returns the source that tolerates further withdrawals, and uses it from then on.
  Result<std::shared_ptr<TaskSource>> switch_source();

  /// It has its own threads, because all of the scan's may be waiting for tasks.
  ScanClient client_;
  /// Without the scan's forced layout, which other tiles may lack.
  const ScanRequest request_;
  Mutex mutex_;
  std::shared_ptr<TaskSource> source_ FIDELIS_GUARDED_BY(mutex_);
  bool is_cancelled_ FIDELIS_GUARDED_BY(mutex_) = false;
};

}  // namespace fidelis
