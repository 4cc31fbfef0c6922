#pragma once

#include <functional>
#include <future>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/timeouts.h"
#include "etcd/peer_directory.h"
#include "proto/membership.pb.h"
#include "rpc/rpc_client.h"

namespace fidelis {

/// Finds out whether this machine could take part in revision votes, which use another port and
/// another root than etcd and the supervisors. Use it on the supervisor's thread.
class CoordinatorProbe {
 public:
  /// `client` has the certificate of `server`, which is this machine's coordinator.
  CoordinatorProbe(PeerDirectory& directory, const MonotonicClock& clock,
                   std::unique_ptr<RpcClient> client, const RpcServer& server)
      : directory_(directory),
        client_(std::move(client)),
        server_(server),
        port_monitor_(clock, kCoordinatorPortThresholds) {}

  /// Calls other coordinators without waiting, and sets `unreachable_coordinators` and
  /// `is_coordinator_isolated` in the own report from the previous calls and from `peer_reports`,
  /// which answer the latest probe. A slow coordinator does not count.
  void assess_round(const std::vector<proto::SupervisorReport>& peer_reports);

 private:
  struct Link {
    std::future<Result<Reply<proto::GetMembershipResponse>>> call;
    /// Of the supervisor's report that preceded `call`.
    TimePoint report_time;
    bool has_failed = false;
  };

  void update_link(const PeerState& peer, Link& link);

  PeerDirectory& directory_;
  const std::unique_ptr<RpcClient> client_;
  const RpcServer& server_;
  /// Both by supervisor address.
  FailureMonitor<std::string> port_monitor_;
  std::map<std::string, Link> links_;
  /// Until then, overload explains why peers cannot connect.
  TimePoint congestion_end_time_;
};

}  // namespace fidelis
