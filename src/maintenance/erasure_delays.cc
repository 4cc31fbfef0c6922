#include "maintenance/erasure_delays.h"

#include <utility>

namespace fidelis {

void ErasureDelays::add_withdrawals(const CatalogSnapshot& snapshot, TimePoint end_time) {
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    const ErasureLimit counts{static_cast<uint32_t>(batch->record.withdrawn_sample_indexes_size()),
                              static_cast<uint32_t>(batch->record.erased_info_keys_size())};
    if (std::exchange(withdrawn_counts_[attempt_id], counts) != counts) {
      delays_.push_back({end_time, attempt_id, counts});
    }
  }
}

std::map<uint64_t, ErasureLimit> ErasureDelays::update_limits(TimePoint now) {
  for (; !delays_.empty() && delays_.front().end_time <= now; delays_.pop_front()) {
    due_limits_[delays_.front().attempt_id] = delays_.front().limit;
  }
  return due_limits_;
}

}  // namespace fidelis
