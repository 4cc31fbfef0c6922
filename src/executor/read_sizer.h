#pragma once

#include <algorithm>
#include <atomic>

#include "model/page_format.h"

namespace fidelis {

/// Sizes a client's reads from what the nodes report about their disks. Short reads let decoding
/// start early, and long ones amortize a seek. Thread-safe.
class ReadSizer {
 public:
  /// `cost_bytes` is what a node's disk transfers in the time that starting a request takes. The
  /// highest value counts, because the slowest disk decides a scan's time.
  void record_request_cost(uint64_t cost_bytes) {
    cost_bytes = std::min(cost_bytes, kMaxReadPageCount * kPageBytes);
    uint64_t current_bytes = cost_bytes_;
    while (current_bytes < cost_bytes &&
           !cost_bytes_.compare_exchange_weak(current_bytes, cost_bytes)) {
    }
  }

  uint64_t get_request_cost_bytes() const { return cost_bytes_; }

  /// Returns the shortest read of a tile that loses little to the seeks between its fields.
  uint64_t get_min_tile_read_bytes() const {
    const uint64_t cost_bytes = std::max<uint64_t>(cost_bytes_, kOverlappedCostBytes);
    return kMinTileReadBytes + (kTileReadCostFactor * (cost_bytes - kOverlappedCostBytes));
  }

  /// Returns the size into which longer reads are split, so that a node's disk, its TLS and the
  /// client's overlap.
  uint64_t get_request_page_count() const {
    return std::min(kMaxReadPageCount, get_min_tile_read_bytes() / kPageBytes);
  }

 private:
  static constexpr uint64_t kMinTileReadBytes = 1 << 20;
  /// An SSD's cost, which it overlaps with its other requests.
  static constexpr uint64_t kOverlappedCostBytes = 16 << 10;
  /// A read of 5 fields then loses 2% to 4%.
  static constexpr uint64_t kTileReadCostFactor = 256;

  std::atomic<uint64_t> cost_bytes_ = 0;
};

}  // namespace fidelis
