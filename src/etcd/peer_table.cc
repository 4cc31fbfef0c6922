#include "etcd/peer_table.h"

#include "base/random.h"
#include "cluster/timeouts.h"
#include "etcd/membership_policy.h"
#include "rpc/server_trust.h"

namespace fidelis {
namespace {

using Report = proto::SupervisorReport;

}  // namespace

PeerTable::PeerTable(const EtcdConfig& config, const MonotonicClock& clock)
    : own_address_(config.supervisor_address),
      clock_(clock),
      monitor_(clock, kSupervisorThresholds) {
  proto::Candidate& candidate = *own_report_.mutable_candidate();
  candidate.set_supervisor_address(config.supervisor_address);
  candidate.set_machine(config.machine);
  candidate.set_coordinator_address(config.coordinator_address);
  candidate.set_client_address(config.client_address);
  candidate.set_peer_address(config.peer_address);
  proto::Membership& membership = *own_report_.mutable_membership();
  for (const std::string& address : config.initial_voters) {
    membership.add_members()->mutable_candidate()->set_supervisor_address(address);
  }
}

void PeerTable::record_response(const Report& report) {
  offer_membership(report.membership());
  const MutexLock lock(mutex_);
  store_report(report, /*is_request=*/false);
}

void PeerTable::record_request(const Report& report, const PeerIdentity& identity) {
  offer_membership(report.membership());
  const MutexLock lock(mutex_);
  PeerState& peer = store_report(report, /*is_request=*/true);
  peer.request_time = peer.report_time;
  peer.identity = identity;
}

PeerState& PeerTable::store_report(const Report& report, bool is_request) {
  merge_cold_start(report, own_report_);
  const std::string& address = report.candidate().supervisor_address();
  // A standby gets no regular probes, which could end an earlier failure.
  const bool is_standby = find_member(own_report_.membership(), address) == nullptr;
  if (is_request && !is_standby) {
    monitor_.record_message(address);
  } else {
    monitor_.record_response(address);
  }
  PeerState& peer = peers_[address];
  peer.report = report;
  peer.report_time = get_time();
  if (can_vote(report) && !monitor_.is_down(address)) peer.healthy_time = peer.report_time;
  if (is_standby) peer.standby_time = peer.report_time;
  return peer;
}

void PeerTable::record_failed_probe(const std::string& address) {
  const MutexLock lock(mutex_);
  const auto peer = peers_.find(address);
  if (peer == peers_.end()) return;
  monitor_.record_failure(address);
  peer->second.report.set_has_leader(false);
  peer->second.report.set_is_leader(false);
}

Report PeerTable::get_own_report() const {
  const MutexLock lock(mutex_);
  Report report = own_report_;
  const auto trust = get_server_trust();
  report.set_revocation_count(trust->revoked_serial_numbers.size());
  for (const std::string& fingerprint : trust->revoked_fingerprints) {
    report.add_revoked_key_hashes(std::hash<std::string>()(fingerprint));
  }
  // No revoked host has connected with a renewed certificate, so the member needs no restart.
  if (can_refuse_revoked_hosts_ &&
      report.initial_revocation_count() >= trust->serial_count_at_last_revocation) {
    report.set_initial_revocation_count(report.revocation_count());
  }
  return report;
}

VoterSet PeerTable::get_voter_set() const {
  const MutexLock lock(mutex_);
  VoterSet voters{.id = mix_bits(own_report_.cold_start_id()) ^ membership_hash_,
                  .epoch = own_report_.membership().epoch()};
  for (const auto& member : own_report_.membership().members()) {
    if (member.is_learner()) continue;
    voters.coordinator_addresses.push_back(member.candidate().coordinator_address());
  }
  return voters;
}

bool PeerTable::is_membership_adopted() const {
  const size_t quorum_count = get_voter_set().get_quorum_count();
  const MutexLock lock(mutex_);
  const auto has_adopted = [&](const proto::EtcdMember& member) FIDELIS_REQUIRES(mutex_) {
    const auto peer = peers_.find(member.candidate().supervisor_address());
    return !member.is_learner() && peer != peers_.end() &&
           !is_newer_membership(own_report_.membership(), peer->second.report.membership());
  };
  return std::cmp_greater_equal(
      std::ranges::count_if(own_report_.membership().members(), has_adopted), quorum_count);
}

void PeerTable::update_own_report(const std::function<void(Report&)>& update) {
  {
    const MutexLock lock(mutex_);
    update(own_report_);
  }
  record_response(get_own_report());
}

void PeerTable::offer_membership(const proto::Membership& membership) {
  const MutexLock lock(mutex_);
  if (!is_newer_membership(membership, own_report_.membership())) return;
  if (membership.epoch() != own_report_.membership().epoch()) {
    // What the report says about the local member belongs to the former etcd cluster.
    own_report_.set_is_running(false);
    own_report_.set_has_leader(false);
    own_report_.set_is_leader(false);
    own_report_.set_has_data(false);
    own_report_.set_last_term(0);
    own_report_.set_last_index(0);
  }
  // Every supervisor counts, because each learner's start moves the leadership.
  for (const proto::EtcdMember& member : own_report_.membership().members()) {
    const std::string& address = member.candidate().supervisor_address();
    if (member.is_learner() && find_member(membership, address) == nullptr) {
      ++peers_[address].failed_learner_count;
    }
  }
  *own_report_.mutable_membership() = membership;
  membership_hash_ = std::hash<std::string>()(membership.SerializeAsString());
}

std::map<std::string, PeerState> PeerTable::list_peers() const {
  const MutexLock lock(mutex_);
  std::map<std::string, PeerState> peers = peers_;
  for (auto& [address, peer] : peers) peer.health = monitor_.get_health(address);
  return peers;
}

std::vector<proto::Candidate> PeerTable::list_reachable_candidates() const {
  std::vector<proto::Candidate> candidates;
  const MutexLock lock(mutex_);
  for (const auto& [address, peer] : peers_) {
    if (!monitor_.is_down(address)) candidates.push_back(peer.report.candidate());
  }
  return candidates;
}

bool PeerTable::is_revoked(const proto::Candidate& candidate) const {
  if (candidate.supervisor_address() == own_address_) return false;
  const MutexLock lock(mutex_);
  const auto peer = peers_.find(candidate.supervisor_address());
  if (peer != peers_.end() && peer->second.identity) {
    return is_server_revoked(*get_server_trust(), *peer->second.identity);
  }
  const bool has_answered =
      peer != peers_.end() && monitor_.get_observations(peer->first).get_failure_count() == 0;
  return !has_answered && is_machine_revoked(*get_server_trust(), candidate.machine());
}

bool PeerTable::has_revoked_member() const {
  return std::ranges::any_of(get_membership().members(), [this](const proto::EtcdMember& member) {
    return is_revoked(member.candidate());
  });
}

bool PeerTable::has_initial_membership() const {
  const MutexLock lock(mutex_);
  return membership_hash_ == 0;
}

Duration PeerTable::get_own_report_age() const {
  return get_time() -
         monitor_.get_observations(own_address_).get_message_time().value_or(TimePoint());
}

}  // namespace fidelis
