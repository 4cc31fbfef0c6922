#pragma once

#include <set>
#include <span>
#include <string>

#include "proto/access.pb.h"
#include "rpc/rpc_client.h"

namespace fidelis {

struct AccessReports {
  /// The concatenation of the distinct responses.
  proto::AccessList revocations;
  bool has_majority = false;
  /// The lower median of the servers' clocks.
  int64_t unix_seconds = 0;
  std::set<std::string> root_fingerprints;
  std::set<std::string> replacement_fingerprints;
  /// Of the `machine` of the request.
  proto::AccessList machine_keys;
  std::set<std::string> reporter_addresses;
  /// The reports in which the end date of `user_key` has passed.
  size_t ended_user_count = 0;
};

/// Asks each server for its report, which needs no catalog. Blocks for at most a second.
AccessReports fetch_access_reports(RpcClient& rpc_client, std::span<const std::string> addresses,
                                   const std::string& machine = "",
                                   const std::string& user_key = "");

}  // namespace fidelis
