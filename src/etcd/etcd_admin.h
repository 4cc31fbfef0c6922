#pragma once

#include <map>
#include <string>
#include <vector>

#include "etcd/etcd_client.h"
#include "etcd/https_client.h"

namespace fidelis {

struct MemberStatus {
  uint64_t member_id = 0;
  /// Zero during an election and without a quorum, except that a learner keeps its last leader.
  uint64_t leader_id = 0;
  uint64_t database_bytes = 0;
  /// A JSON list of texts, which name the raised alarms.
  std::string errors;
  bool is_learner = false;
  uint64_t term = 0;
  uint64_t commit_index = 0;
};

/// Totals since the start of the etcd process.
struct MemberMetrics {
  /// Of the completed fsyncs of the write-ahead log.
  double fsync_count = 0;
  double fsync_seconds = 0;
  /// Of Raft messages, by the sender's member ID.
  std::map<uint64_t, double> received_bytes;
};

struct Barrier {
  uint64_t cluster_id = 0;
  uint64_t term = 0;
};

struct ListedMember {
  uint64_t member_id = 0;
  std::string peer_address;
  bool is_learner = false;
};

/// etcd's cluster and maintenance calls. Each goes to the member at the client address `address`.
/// Not thread-safe.
class EtcdAdmin {
 public:
  explicit EtcdAdmin(TlsFiles tls) : tls_(std::move(tls)) {}

  Result<MemberStatus> get_status(const std::string& address);
  /// Commits a log entry that changes no key. The member has applied all earlier ones on return.
  Result<Barrier> commit_barrier(const std::string& address);
  /// Appends the entry of commit_barrier(), and waits only briefly for its commit.
  void propose_barrier(const std::string& address);
  Result<MemberMetrics> read_metrics(const std::string& address);
  /// Linearizable only after commit_barrier() on the same member.
  Result<std::vector<ListedMember>> list_members(const std::string& address);

  /// `address` must be the leader's.
  Status move_leader(const std::string& address, uint64_t member_id);
  Status add_learner(const std::string& address, const std::string& peer_address);
  /// Fails until the learner has caught up.
  Status promote_learner(const std::string& address, uint64_t member_id);
  Status remove_member(const std::string& address, uint64_t member_id);

 private:
  Result<nlohmann::json> post_request(const std::string& address, std::string_view path,
                                      const nlohmann::json& request);
  Result<std::string> post_probe(const std::string& address, std::string_view path,
                                 std::string body);

  const TlsFiles tls_;
  std::map<std::string, EtcdClient> clients_;
  std::map<std::string, HttpsClient> probe_clients_;
};

}  // namespace fidelis
