#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "etcd/etcd_config.h"
#include "etcd/voter_set.h"

namespace fidelis {

class RpcServer;

/// Called on the supervisor's thread after the local member of `epoch` starts or ends.
using MemberStateListener = std::function<void(bool is_running, uint64_t epoch)>;

/// Runs this machine's etcd member as a child process, starts it only when an old or empty disk
/// cannot lose a key, and replaces dead or drained voters with standby machines. Supervisors talk
/// to each other on a port of their own. Thread-safe.
class EtcdSupervisor {
 public:
  /// Returns at once: etcd starts in the background. `is_serving` returns, without blocking,
  /// whether this coordinator serves the catalog. `coordinator_server` must outlive the supervisor.
  static Result<std::unique_ptr<EtcdSupervisor>> start_supervisor(
      EtcdConfig config, const RpcServer& coordinator_server, const TlsFiles& coordinator_tls,
      MemberStateListener report_member_state, std::function<bool()> is_serving);
  /// Ends etcd. It also ends when this process is killed.
  ~EtcdSupervisor();

  /// The `advertise_address` of each voter's coordinator.
  std::vector<std::string> get_coordinator_addresses() const;
  std::vector<std::string> get_voter_machines() const;
  VoterSet get_voter_set() const;
  /// The `advertise_address` of each voter and standby that this supervisor hears.
  std::vector<std::string> list_reachable_coordinators() const;
  /// As select_fallback_addresses(), of the coordinators that this one hears.
  std::vector<std::string> list_fallback_addresses(
      const std::set<std::string>& known_addresses) const;

  /// Changes when a member is started without a running quorum, the first start included; all
  /// supervisors converge on one value. The catalog may then lack acknowledged keys, and must be
  /// compared with the commit records.
  uint64_t get_cold_start_id() const;

  /// Whether so many voters are absent or empty that no quorum has formed for several seconds.
  /// When all of them are empty, and no standby is awaited, an empty cluster forms by itself. With
  /// the initial membership, that also needs each voter's first-start token.
  bool needs_reset() const;
  /// Asks every voter and standby, adopts the newest membership among them, and returns whether one
  /// of them follows an etcd leader. Blocks for up to a second.
  bool probe_for_leader();
  /// As probe_for_leader(), but returns PeerDirectory::list_awaited_standbys().
  std::vector<std::string> probe_awaited_standbys();
  /// Succeeds if this coordinator has a token, the latest report of each initial voter shows one,
  /// and a quorum of them are members and answer. Blocks for up to a second.
  Status check_first_start_token() const;
  /// Selects live machines, calls `claim_epoch`, and then starts an empty etcd cluster on them. The
  /// former data stays on disk. Returns before the cluster is ready.
  /// Errors: kUnavailable with too few live machines; those of `claim_epoch`.
  Status start_epoch(uint32_t epoch_number, const std::function<Status()>& claim_epoch);

  /// Returns the latest epoch number among the known voters and standbys if all but 3 answer. A
  /// recovery needs 4 of them. Blocks for up to a second.
  std::optional<uint32_t> probe_epoch_number();

  /// Returns how many members do not answer, if no member is revoked, and each that answers has
  /// started after all revocations that it knows, which are at least `revocation_count` and include
  /// the server keys with `fingerprints`. Blocks for up to a second.
  std::optional<int> confirm_revocations(uint32_t revocation_count,
                                         const std::set<std::string>& fingerprints);

  /// Has LocalMember::handle_fault() called. Does not block.
  void report_member_fault(MemberFault fault);

  /// Voters among `machines` are replaced, and standbys among them are not promoted.
  void set_drained_machines(std::set<std::string> machines);

  /// Succeeds when there are 7 voters, all healthy and not drained. Blocks for up to a second.
  /// Errors: kUnavailable, after which `expedites_replacements` shortens the replacement timeout
  /// for a few seconds; kFailedPrecondition without a standby.
  Status check_voters(bool expedites_replacements);

  /// The voters that follow a leader and reach the other coordinators, as far as this supervisor
  /// has heard.
  int count_healthy_voters() const;
  /// The machines of the other voters.
  std::set<std::string> list_unhealthy_voters() const;

 private:
  struct State;
  explicit EtcdSupervisor(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace fidelis
