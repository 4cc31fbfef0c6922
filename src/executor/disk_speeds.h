#pragma once

#include <span>

#include "proto/stripe.pb.h"

namespace fidelis {

/// The medians of several nodes' load reports. Clients and maintenance compare one report with
/// them to decide whether its disk is slow (journal/slow-disks.md). No I/O.
class DiskSpeeds {
 public:
  DiskSpeeds() = default;
  explicit DiskSpeeds(std::span<const proto::NodeLoad* const> loads);

  /// Has the mean of `active_user_count`.
  const proto::NodeLoad& get_median_load() const { return median_load_; }

  /// Whether the disk serves a request several times more slowly than it used to, or than other
  /// disks of its kind. Its queue does not count, nor does a slowdown that most disks share.
  bool is_slow(const proto::NodeLoad& load) const;

 private:
  proto::NodeLoad median_load_;
};

}  // namespace fidelis
