#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace fidelis {

/// Bounds the bytes that one scan has requested and not yet received.
///
/// Hundreds of nodes can send far faster than one client receives. Without a bound, the excess
/// queues in the network: a lookup waits behind it, and connections starve until healthy nodes look
/// dead (journal/scale-runs.md). The scans that are waiting for bytes get equal shares.
///
/// Requests that share a bottleneck also finish together, so a short scan that sent all of its
/// requests at once would decode nothing until the end (journal/single-scan.md). A scan therefore
/// starts below its share, and takes more as it gets longer or when its nodes prove slow.
class LinkShare {
 public:
  /// Enough to keep a hundred disks busy with large reads.
  static constexpr uint64_t kProcessLimitBytes = uint64_t{128} << 20;
  static constexpr uint64_t kMinLimitBytes = uint64_t{2} << 20;
  /// The first limit of a scan. It doubles with each round trip, up to kShortScanLimitBytes.
  static constexpr uint64_t kInitialLimitBytes = uint64_t{4} << 20;
  static constexpr uint64_t kShortScanLimitBytes = uint64_t{16} << 20;

  LinkShare() = default;
  LinkShare(const LinkShare&) = delete;
  LinkShare& operator=(const LinkShare&) = delete;
  ~LinkShare() { set_active(false); }

  void set_active(bool is_active) {
    if (std::exchange(is_active_, is_active) != is_active) active_count_ += is_active ? 1 : -1;
  }

  void record_response(uint64_t size_bytes) { received_bytes_ += size_bytes; }

  /// `longest_wait` is the age of the scan's oldest pending request.
  uint64_t get_limit_bytes(Duration longest_wait) const {
    const int other_count = active_count_ - (is_active_ ? 1 : 0);
    const auto waiting_bytes =
        static_cast<uint64_t>(convert_to_seconds(longest_wait) * kMinBytesPerSecond);
    const uint64_t starting_bytes =
        std::min(kInitialLimitBytes + received_bytes_, kShortScanLimitBytes);
    return std::min(
        std::max(kMinLimitBytes, kProcessLimitBytes / (other_count + 1)),
        std::max({starting_bytes, received_bytes_ / kReceivedBytesDivisor, waiting_bytes}));
  }

 private:
  /// Starting below the share never holds a scan under this rate.
  static constexpr double kMinBytesPerSecond = 1e9;
  static constexpr uint64_t kReceivedBytesDivisor = 4;

  static inline std::atomic<int> active_count_ = 0;
  bool is_active_ = false;
  uint64_t received_bytes_ = 0;
};

}  // namespace fidelis
