#pragma once

#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "base/mutex.h"
#include "etcd/peer_table.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace fidelis {

/// Exchanges reports with the other supervisors, and keeps the newest membership among them in
/// memory and on disk. Thread-safe.
class PeerDirectory : public PeerTable {
 public:
  /// `config` and `clock` must outlive the directory.
  static Result<std::unique_ptr<PeerDirectory>> start_directory(const EtcdConfig& config,
                                                                const MonotonicClock& clock);
  ~PeerDirectory();

  /// Sends the own report to the members, or to every known candidate, and returns the answers
  /// that arrive within a second. Saves a changed membership. Peers are answered from the first
  /// call on.
  std::vector<proto::SupervisorReport> probe_peers(bool includes_standbys);
  /// On a member, sends the own report to the initial voters that have left, and ignores their
  /// answers. With erased disks they would form a second cluster, since they are refused if they
  /// are revoked, and their configuration may name no present member. Does not block.
  void notify_former_voters();
  /// Of the supervisors that probe_peers() calls.
  std::set<std::string> list_addresses(bool includes_standbys) const;
  /// Whether the membership is still the initial one, although a saved one that could not be
  /// verified names other members. Those are probed too.
  bool awaits_membership() const;

  /// Returns the configured standbys that have not answered with one of `reports`, unless a first
  /// start may go on without them: they are at most 3, and the initial voters are not one rack.
  std::vector<std::string> list_awaited_standbys(
      const std::vector<proto::SupervisorReport>& reports) const;

 private:
  PeerDirectory(const EtcdConfig& config, const MonotonicClock& clock);
  void answer_probe(const proto::SupervisorReport& report, ServerCall& call);
  void save_membership();

  const EtcdConfig& config_;
  /// Constant after the constructor.
  std::set<std::string> unconfirmed_addresses_;
  std::once_flag serving_flag_;
  Mutex file_mutex_;
  std::string saved_membership_ FIDELIS_GUARDED_BY(file_mutex_);
  std::unique_ptr<RpcClient> client_;
  std::unique_ptr<RpcClient> notification_client_;
  std::unique_ptr<RpcServer> server_;
};

}  // namespace fidelis
