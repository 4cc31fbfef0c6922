#pragma once

#include <algorithm>
#include <cstdint>

#include "proto/stripe.pb.h"

namespace fidelis {

/// A disk on which a request takes `seek_seconds` + its size / `bytes_per_second`.
struct DiskSpeed {
  /// A flash disk overlaps the latency of its requests, so that one costs no more than this.
  static constexpr uint64_t kMaxFlashCostBytes = 16 << 10;
  static constexpr uint64_t kMaxCostBytes = 4 << 20;

  double seek_seconds = 0;
  /// 0 if the disk has not been measured.
  double bytes_per_second = 0;

  static DiskSpeed parse_load(const proto::NodeLoad& load) {
    return {load.disk_seek_seconds(), load.disk_bytes_per_second()};
  }

  /// Half a turn of the fastest rotating disk takes 2 ms.
  bool is_rotating() const {
    return seek_seconds >= 2e-3 && seek_seconds * bytes_per_second >= 1e5;
  }

  /// Returns what the disk could transfer instead of starting one more request.
  uint64_t get_request_cost_bytes() const {
    if (bytes_per_second <= 0) return kMaxFlashCostBytes;
    return static_cast<uint64_t>(std::clamp<double>(
        seek_seconds * bytes_per_second, 0, is_rotating() ? kMaxCostBytes : kMaxFlashCostBytes));
  }

  double estimate_seconds(uint64_t size_bytes, bool needs_seek = true) const {
    if (bytes_per_second <= 0) return 0;
    return (needs_seek ? seek_seconds : 0) + (static_cast<double>(size_bytes) / bytes_per_second);
  }
};

/// Returns whether most of the measured disks rotate, so that no slow or noisy one decides it.
inline bool has_rotating_majority(const auto& endpoints) {
  int vote_sum = 0;
  for (const proto::NodeEndpoint& endpoint : endpoints) {
    const DiskSpeed speed = DiskSpeed::parse_load(endpoint.load());
    if (speed.bytes_per_second > 0) vote_sum += speed.is_rotating() ? 1 : -1;
  }
  return vote_sum > 0;
}

}  // namespace fidelis
