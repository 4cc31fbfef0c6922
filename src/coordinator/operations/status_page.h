#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "proto/maintenance.pb.h"

namespace fidelis {

/// Renders the cluster's status as an HTML page without scripts, which reloads itself. Rates are
/// differences from an earlier rendering, so nothing runs while nobody looks. Not thread-safe.
class StatusPage {
 public:
  std::string render_page(const Result<proto::ClusterStatus>& status,
                          const std::vector<std::string>& voter_machines,
                          TimePoint now = Clock::now());

 private:
  struct Sample {
    TimePoint time;
    std::map<uint32_t, proto::NodeStatus> nodes;
  };

  /// Records `status`, and returns the sample to compare it with; it has no nodes at first.
  Sample exchange_sample(const proto::ClusterStatus& status, TimePoint now);

  std::deque<Sample> samples_;
};

}  // namespace fidelis
