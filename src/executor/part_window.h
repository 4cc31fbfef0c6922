#pragma once

#include <cstddef>

#include "model/page_format.h"
#include "proto/stripe.pb.h"

namespace fidelis {

/// No call of this size occupies a disk or a network link for long.
constexpr size_t kTransferPartBytes = size_t{2} << 20;

/// Chooses the size and the number of the pending parts of one chunk transfer.
///
/// Bytes in flight pass the node's network stack and I/O thread ahead of any later request, and the
/// node cannot reorder them. So ingest and maintenance keep one small part in flight, unless the
/// node's latest response says that it serves no scans (journal/ingest-interference.md).
class PartWindow {
 public:
  static constexpr size_t kMaintenancePartBytes = size_t{256} << 10;
  /// Larger, because the write window limits how many machines an ingest's bytes can use.
  static constexpr size_t kIngestPartBytes = size_t{512} << 10;

  PartWindow(proto::TrafficClass traffic_class, size_t max_part_count)
      : is_background_(traffic_class != proto::TRAFFIC_CLASS_SCAN),
        small_part_bytes_(traffic_class == proto::TRAFFIC_CLASS_INGEST ? kIngestPartBytes
                                                                       : kMaintenancePartBytes),
        max_part_count_(max_part_count) {}

  void record_load(const proto::NodeLoad& load) {
    is_yielding_ = is_background_ && load.active_user_count() >= kMinActiveUserCount;
    request_cost_bytes_ = load.disk_request_cost_bytes();
  }

  uint64_t get_page_count() const {
    const size_t yielding_part_bytes =
        std::clamp(kPartCostFactor * request_cost_bytes_, small_part_bytes_, kTransferPartBytes);
    return (is_yielding_ ? yielding_part_bytes : kTransferPartBytes) / kPageBytes;
  }
  size_t get_part_count() const { return is_yielding_ ? 1 : max_part_count_; }

 private:
  /// The mean stays above this for about 2 s after one cached lookup.
  static constexpr float kMinActiveUserCount = 1e-5F;
  /// In a shorter part, a rotating disk would spend most of the class's share on seeks.
  static constexpr size_t kPartCostFactor = 4;

  const bool is_background_;
  const size_t small_part_bytes_;
  const size_t max_part_count_;
  bool is_yielding_ = is_background_;
  size_t request_cost_bytes_ = 0;
};

}  // namespace fidelis
