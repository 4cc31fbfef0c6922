#include "catalog/epoch_policy.h"

#include <algorithm>

namespace fidelis {

bool has_coverage(size_t machine_count, size_t unresponsive_count) {
  return machine_count > kToleratedLossCount && unresponsive_count <= kToleratedLossCount;
}

CatalogVerdict judge_catalog(const CatalogSummary& catalog, const RecordSummary& records) {
  const CatalogPosition& position = catalog.position;
  if (records.highest_fence.epoch_number > position.epoch_number) return CatalogVerdict::kFenced;
  if (position.epoch_number != 0 && position.sequence == 0) {
    return records.highest_fence == EpochFence{position.epoch_number, false}
               ? CatalogVerdict::kUnrestored
               : CatalogVerdict::kBehind;
  }
  return position >= records.watermark &&
                 std::ranges::includes(catalog.record_names, records.event_record_names)
             ? CatalogVerdict::kCurrent
             : CatalogVerdict::kBehind;
}

RecoveryStep plan_recovery(uint32_t epoch_number, const CatalogSummary* catalog,
                           const RecordSummary& records) {
  using Kind = RecoveryStep::Kind;
  if (catalog != nullptr) {
    const CatalogVerdict verdict = judge_catalog(*catalog, records);
    if (verdict == CatalogVerdict::kCurrent && !catalog->is_refused) return {};
    if (verdict == CatalogVerdict::kUnrestored) {
      // A node's list is final only if the former epochs were fenced there before it.
      const bool is_final = records.lowest_fence == records.highest_fence;
      return {is_final ? Kind::kRestore : Kind::kExtendFence, epoch_number};
    }
  }
  return {Kind::kStartEpoch, 1 + std::max({epoch_number, records.highest_fence.epoch_number,
                                           records.watermark.epoch_number})};
}

bool is_lease_valid(const FenceProbe& probe, uint32_t epoch_number, TimePoint time) {
  return probe.machine_count > kToleratedLossCount && probe.highest_epoch_number <= epoch_number &&
         time < probe.start_time + kEpochLeaseDuration;
}

}  // namespace fidelis
