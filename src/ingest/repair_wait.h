#pragma once

#include <optional>

#include "executor/session.h"
#include "proto/maintenance.pb.h"
#include "proto/stripe.pb.h"

namespace fidelis {

/// Tells a slow repair from one that cannot end, by successive statuses of the cluster.
class RepairMonitor {
 public:
  /// Whether a repair has ended since the previous status, or one runs and no transfer has failed.
  bool detect_progress(const proto::ClusterStatus& status);
  /// Fetches the status. False if the maintenance leader does not answer.
  bool detect_progress(Session& session);

 private:
  std::optional<proto::RepairStatus> previous_repair_;
};

/// Sends a request that coordinators refuse until the batch's lost chunks are repaired. It ends
/// with the first `timeout` after which the repair shows no progress.
template <typename Request>
Status call_until_repaired(Session& session, const Request& request, Duration timeout) {
  for (RepairMonitor monitor;;) {
    const TimePoint start_time = Clock::now();
    const auto response = session.call_coordinator<proto::Empty>(request, timeout);
    if (response) return {};
    // A call ends before its timeout if the next backoff delay would pass it.
    const bool has_timed_out =
        response.get_error().is_retryable() && Clock::now() - start_time > timeout / 2;
    if (!has_timed_out || !monitor.detect_progress(session)) return response.get_error();
  }
}

}  // namespace fidelis
