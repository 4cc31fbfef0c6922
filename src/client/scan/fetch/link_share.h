#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <utility>

namespace fidelis {

/// One scan's share of the bytes that this process may have requested and not yet received.
///
/// Hundreds of nodes can send far faster than one client receives. Without a bound, the excess
/// queues in the network: a lookup waits behind it, and connections starve until healthy nodes look
/// dead (journal/scale-runs.md). The scans that are waiting for bytes get equal shares.
class LinkShare {
 public:
  /// Enough to keep a hundred disks busy with large reads.
  static constexpr uint64_t kProcessLimitBytes = uint64_t{128} << 20;
  static constexpr uint64_t kMinLimitBytes = uint64_t{2} << 20;

  LinkShare() = default;
  LinkShare(const LinkShare&) = delete;
  LinkShare& operator=(const LinkShare&) = delete;
  ~LinkShare() { set_active(false); }

  void set_active(bool is_active) {
    if (std::exchange(is_active_, is_active) != is_active) active_count_ += is_active ? 1 : -1;
  }

  uint64_t get_limit_bytes() const {
    const int other_count = active_count_ - (is_active_ ? 1 : 0);
    return std::max(kMinLimitBytes, kProcessLimitBytes / (other_count + 1));
  }

 private:
  static inline std::atomic<int> active_count_ = 0;
  bool is_active_ = false;
};

}  // namespace fidelis
