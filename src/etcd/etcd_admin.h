#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "etcd/etcd_client.h"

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
  virtual ~EtcdAdmin() = default;

  virtual Result<MemberStatus> get_status(const std::string& address) = 0;
  /// Commits a log entry that changes no key. The member has applied all earlier ones on return.
  virtual Result<Barrier> commit_barrier(const std::string& address) = 0;
  /// Appends the entry of commit_barrier(), and returns whether it commits within 250 ms.
  virtual bool propose_barrier(const std::string& address) = 0;
  virtual Result<MemberMetrics> read_metrics(const std::string& address) = 0;
  /// Linearizable only after commit_barrier() on the same member.
  virtual Result<std::vector<ListedMember>> list_members(const std::string& address) = 0;

  /// `address` must be the leader's.
  virtual Status move_leader(const std::string& address, uint64_t member_id) = 0;
  virtual Status add_learner(const std::string& address, const std::string& peer_address) = 0;
  /// Fails until the learner has caught up.
  virtual Status promote_learner(const std::string& address, uint64_t member_id) = 0;
  virtual Status remove_member(const std::string& address, uint64_t member_id) = 0;
};

/// Calls etcd's JSON gateway.
std::unique_ptr<EtcdAdmin> make_etcd_admin(TlsFiles tls);

}  // namespace fidelis
