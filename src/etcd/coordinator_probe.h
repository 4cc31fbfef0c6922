#pragma once

#include <future>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "proto/membership.pb.h"
#include "rpc/rpc_client.h"

namespace fidelis {

/// Finds out whether this machine could take part in revision votes, which use another port and
/// another root than etcd and the supervisors. Use it on the supervisor's thread.
class CoordinatorProbe {
 public:
  /// `client` has the coordinator's server certificate.
  explicit CoordinatorProbe(std::unique_ptr<RpcClient> client) : client_(std::move(client)) {}

  /// Calls the coordinators of the members in `peer_reports`, without waiting. Returns whether the
  /// previous connections to 4 of them have failed. A slow coordinator does not count.
  bool detect_isolation(const proto::Membership& membership,
                        const std::vector<proto::SupervisorReport>& peer_reports);

 private:
  struct Link {
    std::future<Result<Reply<proto::GetMembershipResponse>>> call;
    bool has_failed = false;
  };

  const std::unique_ptr<RpcClient> client_;
  /// By coordinator address.
  std::map<std::string, Link> links_;
};

}  // namespace fidelis
