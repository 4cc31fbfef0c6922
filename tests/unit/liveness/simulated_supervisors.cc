#include "tests/unit/liveness/simulated_supervisors.h"

namespace fidelis {
namespace {

uint64_t get_member_id(int index) { return index + 1; }
int get_machine_index(uint64_t member_id) { return static_cast<int>(member_id) - 1; }

EtcdConfig make_config(int index) {
  EtcdConfig config;
  config.machine = config.coordinator_address = config.client_address = config.peer_address =
      config.supervisor_address = std::to_string(index);
  for (int voter = 0; voter < kVoterCount; ++voter) {
    config.initial_voters.push_back(std::to_string(voter));
  }
  config.replacement_timeout = kSimulatedReplacementTimeout;
  return config;
}

}  // namespace

SimulatedSupervisor::SimulatedSupervisor(int index, const MonotonicClock& clock)
    : config(make_config(index)), peers(config, clock) {}

SimulatedSupervisors::SimulatedSupervisors(SeededRandom& random, int machine_count)
    : leader_index(random.draw_index(kVoterCount)), random_(random) {
  for (int index = 0; index < machine_count; ++index) machines.emplace_back(index, clock_);
  for (int index = 0; index < kVoterCount; ++index) members[index] = false;
  EXPECT_EQ(run_for(3s + random.draw_duration(1s)), 0U);
}

uint64_t SimulatedSupervisors::run_for(Duration duration) {
  const uint64_t first_term = term_;
  for (const TimePoint end = clock_.get_time() + duration; clock_.get_time() < end;) {
    clock_.advance_time(100ms);
    if (machines[leader_index].is_down) {
      const std::vector<int> voters = list_live_voters();
      leader_index = voters[random_.draw_index(static_cast<int>(voters.size()))];
      ++term_;
    }
    for (const int index : random_.draw_permutation(static_cast<int>(machines.size()))) {
      run_round(index);
    }
    EXPECT_GT(2 * std::ssize(list_live_voters()),
              std::ranges::count_if(members, [](const auto& member) { return !member.second; }));
  }
  return term_ - first_term;
}

void SimulatedSupervisors::run_round(int index) {
  SimulatedSupervisor& own = machines[index];
  if (own.is_down || own.is_supervisor_paused || clock_.get_time() < own.round_time) return;
  own.round_time = clock_.get_time() + 1s + random_.draw_duration(800ms);
  own.peers.update_own_report([&](proto::SupervisorReport& report) {
    report.mutable_candidate()->set_rack(own.rack);
    report.set_is_running(members.contains(index));
    report.set_has_leader(members.contains(index));
    report.set_is_leader(index == leader_index);
    report.clear_fsync_seconds();
    report.mutable_fsync_seconds()->Resize(kFsyncSampleCount, own.fsync_seconds);
  });
  const proto::SupervisorReport report = own.peers.get_own_report();
  for (const proto::EtcdMember& member : report.membership().members()) {
    const std::string& address = member.candidate().supervisor_address();
    SimulatedSupervisor& peer = machines[std::stoi(address)];
    if (&peer == &own) continue;
    if (peer.is_down || peer.is_supervisor_paused || peer.refuses_probes) {
      own.peers.record_failed_probe(address);
      continue;
    }
    peer.peers.record_request(report, {});
    own.peers.record_response(peer.peers.get_own_report());
  }
  std::ignore = own.replacer.reconcile_members(*this);
}

std::vector<int> SimulatedSupervisors::list_live_voters() const {
  std::vector<int> voters;
  for (const auto& [index, is_learner] : members) {
    if (!is_learner && !machines[index].is_down) voters.push_back(index);
  }
  return voters;
}

Result<MemberStatus> SimulatedSupervisors::get_status(const std::string& address) {
  return MemberStatus{get_member_id(std::stoi(address)), get_member_id(leader_index)};
}

Result<MemberMetrics> SimulatedSupervisors::read_metrics(const std::string& address) {
  const SimulatedSupervisor& machine = machines[std::stoi(address)];
  if (machine.is_down || machine.loses_large_packets) return Error{ErrorCode::kTimeout, "timeout"};
  return MemberMetrics();
}

Result<std::vector<ListedMember>> SimulatedSupervisors::list_members(const std::string&) {
  std::vector<ListedMember> listed_members;
  listed_members.reserve(members.size());
  for (const auto& [index, is_learner] : members) {
    listed_members.push_back({get_member_id(index), std::to_string(index), is_learner});
  }
  return listed_members;
}

Status SimulatedSupervisors::move_leader(const std::string& address, uint64_t member_id) {
  const int index = get_machine_index(member_id);
  if (std::stoi(address) != leader_index || std::ranges::count(list_live_voters(), index) == 0) {
    return Error{ErrorCode::kUnavailable, "the transfer has failed"};
  }
  term_ += std::exchange(leader_index, index) != index;
  return {};
}

Status SimulatedSupervisors::add_learner(const std::string&, const std::string& peer_address) {
  EXPECT_TRUE(members.emplace(std::stoi(peer_address), true).second);
  return {};
}

Status SimulatedSupervisors::promote_learner(const std::string&, uint64_t member_id) {
  EXPECT_TRUE(std::exchange(members.at(get_machine_index(member_id)), false));
  return {};
}

Status SimulatedSupervisors::remove_member(const std::string&, uint64_t member_id) {
  EXPECT_NE(get_machine_index(member_id), leader_index);
  EXPECT_EQ(members.erase(get_machine_index(member_id)), 1U);
  EXPECT_GE(std::ranges::count_if(members, [](const auto& member) { return !member.second; }),
            kVoterCount);
  ++removal_count;
  return {};
}

}  // namespace fidelis
