#pragma once

#include <string>
#include <vector>

#include "executor/session.h"

namespace fidelis {

/// The rates of proto::UserStats, summed over the nodes.
struct UserLoad {
  std::string user_name;
  double busy_disk_count = 0;
  double disk_bytes_per_second = 0;
  double busy_thread_count = 0;
  double sent_bytes_per_second = 0;
  double requests_per_second = 0;
  uint64_t pending_request_count = 0;
};

struct ClusterLoad {
  Duration interval{};
  size_t node_count = 0;
  /// Those that answered twice without a restart in between.
  size_t measured_node_count = 0;
  /// Only users with any load, the highest first.
  std::vector<UserLoad> users;
};

/// Compares the nodes' counters before and after `interval`. Errors: kPermissionDenied without the
/// admin role; kUnavailable if no node answers.
Result<ClusterLoad> measure_cluster_load(Session& session, Duration interval);

std::string format_load_text(const ClusterLoad& load);
std::string format_load_json(const ClusterLoad& load);

}  // namespace fidelis
