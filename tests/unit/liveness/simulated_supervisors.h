#pragma once

#include <deque>

#include "etcd/voter_replacer.h"
#include "tests/unit/liveness/seeded_test.h"

namespace fidelis {

inline constexpr Duration kSimulatedReplacementTimeout = 20s;

/// A real PeerTable and VoterReplacer. All addresses of machine I are the text of I.
struct SimulatedSupervisor {
  SimulatedSupervisor(int index, const MonotonicClock& clock);

  EtcdConfig config;
  PeerTable peers;
  VoterReplacer replacer{config, peers};
  TimePoint round_time;

  bool is_down = false;
  /// Its etcd member keeps running.
  bool is_supervisor_paused = false;
  bool refuses_probes = false;
  bool loses_large_packets = false;
  float fsync_seconds = 0.001F;
  std::string rack;
};

/// Supervisors on a simulated clock, and the etcd cluster that they control. Its model is a member
/// list and a leader, which a majority of live voters elects at random. Machines 0 to 6 are the
/// initial voters.
class SimulatedSupervisors final : private EtcdAdmin {
 public:
  SimulatedSupervisors(SeededRandom& random, int machine_count);

  /// Returns the number of new terms.
  uint64_t run_for(Duration duration);

  std::deque<SimulatedSupervisor> machines;
  /// Whether each member is a learner, by machine index.
  std::map<int, bool> members;
  int leader_index;
  int removal_count = 0;

 private:
  void run_round(int index);
  std::vector<int> list_live_voters() const;

  Result<MemberStatus> get_status(const std::string& address) override;
  Result<Barrier> commit_barrier(const std::string&) override { return Barrier{.term = term_}; }
  bool propose_barrier(const std::string&) override { return true; }
  Result<MemberMetrics> read_metrics(const std::string& address) override;
  Result<std::vector<ListedMember>> list_members(const std::string& address) override;
  Status move_leader(const std::string& address, uint64_t member_id) override;
  Status add_learner(const std::string& address, const std::string& peer_address) override;
  Status promote_learner(const std::string& address, uint64_t member_id) override;
  Status remove_member(const std::string& address, uint64_t member_id) override;

  SeededRandom& random_;
  SimulatedClock clock_;
  uint64_t term_ = 2;
};

}  // namespace fidelis
