#pragma once

#include <functional>
#include <set>

#include "base/shared_request.h"
#include "base/thread_pool.h"
#include "catalog/catalog.h"
#include "etcd/voter_set.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace fidelis {

struct VerifiedLoad {
  uint64_t load_id = 0;
  /// Has every change that etcd committed before the check.
  SnapshotPointer snapshot;
  /// The cold starts after which a voter with the same content has been admitted.
  std::set<uint64_t> admitted_cold_start_ids;
};

/// Compares the content of the local etcd member with that of the other voters' members, each after
/// a linearizable read. etcd itself never does. Thread-safe.
class VoterCheck {
 public:
  /// Adds its method to `server`. `get_voters` and `report_fault` must not block.
  VoterCheck(Catalog& catalog, RpcServer& server, RpcClient& rpc_client,
             std::function<VoterSet()> get_voters, std::function<void(MemberFault)> report_fault);

  /// Marks the catalog's load as verified, or reports the member's fault. Concurrent callers
  /// share a check. Errors: kCorruption when no content can be verified; kUnavailable.
  Result<VerifiedLoad> verify_load() { return check_.get_result(); }

  VoterSet get_voters() const { return get_voters_(); }

 private:
  Result<VerifiedLoad> run_check();

  Catalog& catalog_;
  RpcClient& rpc_client_;
  const std::function<VoterSet()> get_voters_;
  const std::function<void(MemberFault)> report_fault_;
  /// Consecutive checks in which the other members answered and the local one did not.
  int unanswered_count_ = 0;
  SharedRequest<VerifiedLoad> check_{[this] { return run_check(); }};
  /// Its own, since the handlers of the coordinator's pool may all be waiting for a check.
  ThreadPool pool_;
};

}  // namespace fidelis
