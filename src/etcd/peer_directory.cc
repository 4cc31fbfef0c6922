#include "etcd/peer_directory.h"

#include <set>

#include "base/log.h"
#include "base/random.h"
#include "etcd/membership_file.h"
#include "etcd/membership_policy.h"
#include "etcd/revoked_hosts.h"
#include "rpc/host_port.h"
#include "rpc/server_trust.h"

namespace fidelis {
namespace {

using Report = proto::SupervisorReport;

constexpr Duration kProbeTimeout = 1s;
/// The supervisor refreshes its report in each round, unless it is blocked, as on a hung disk.
constexpr Duration kMaxOwnReportAge = 20s;

}  // namespace

PeerDirectory::PeerDirectory(const EtcdConfig& config) : config_(config) {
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
  // An absent or damaged file only makes the membership older, and the peers correct that.
  saved_membership_ = membership.SerializeAsString();
  const Result<proto::Membership> saved = read_membership_file(config);
  if (saved) {
    offer_membership(*saved);
  } else if (!saved.has_code(ErrorCode::kNotFound)) {
    log_warning("ignoring the saved etcd membership: {}", saved.get_error().message);
    unconfirmed_addresses_ = read_unconfirmed_addresses(config);
  }
}

Result<std::unique_ptr<PeerDirectory>> PeerDirectory::start_directory(const EtcdConfig& config) {
  std::unique_ptr<PeerDirectory> directory(new PeerDirectory(config));
  const HostPort listen_address{config.listen_host,
                                parse_host_port(config.supervisor_address)->port};
  directory->client_ = FIDELIS_TRY(RpcClient::create_client({.tls = config.tls}));
  directory->notification_client_ =
      FIDELIS_TRY(RpcClient::create_client({.tls = config.tls, .accepts_revoked_servers = true}));
  directory->server_ = FIDELIS_TRY(RpcServer::create_server(
      {.listen_address = listen_address.format_address(), .tls = config.tls}));
  directory->server_->add_async_method<Report>(
      Access::kServerOnly, [self = directory.get()](const Report& report, const auto& call) {
        self->answer_probe(report, *call);
      });
  return directory;
}

PeerDirectory::~PeerDirectory() {
  if (server_) server_->stop_serving();
}

std::set<std::string> PeerDirectory::list_addresses(bool includes_standbys) const {
  const proto::Membership membership = get_membership();
  std::set<std::string> addresses;
  for (const auto& member : membership.members()) {
    addresses.insert(member.candidate().supervisor_address());
  }
  if (includes_standbys) {
    addresses.insert(config_.initial_voters.begin(), config_.initial_voters.end());
    addresses.insert(config_.standbys.begin(), config_.standbys.end());
    for (const auto& [address, peer] : list_peers()) addresses.insert(address);
  }
  if (awaits_membership()) {
    addresses.insert(unconfirmed_addresses_.begin(), unconfirmed_addresses_.end());
  }
  addresses.erase(config_.supervisor_address);
  return addresses;
}

std::vector<Report> PeerDirectory::probe_peers(bool includes_standbys) {
  // Until the first probe the own report has no log position, and would pass for an empty disk.
  std::call_once(serving_flag_, [this] { server_->start_serving(); });
  can_refuse_revoked_hosts_ = can_refuse_revoked_hosts(*this);
  const Report own_report = get_own_report();
  std::map<std::string, std::future<Result<Reply<Report>>>> calls;
  for (const std::string& address : list_addresses(includes_standbys)) {
    calls[address] = client_->submit_call<Report>(address, own_report, {.timeout = kProbeTimeout});
  }
  std::vector<Report> reports;
  for (auto& [address, call] : calls) {
    if (auto reply = call.get()) {
      record_report(reply->message);
      reports.push_back(std::move(reply->message));
    } else {
      record_inactivity(address);
    }
  }
  save_membership();
  return reports;
}

void PeerDirectory::notify_former_voters() {
  const Report own_report = get_own_report();
  const proto::Membership& membership = own_report.membership();
  if (find_member(membership, config_.supervisor_address) == nullptr) return;
  for (const std::string& address : config_.initial_voters) {
    if (find_member(membership, address) != nullptr) continue;
    notification_client_->start_raw_call(address, own_report, {.timeout = kProbeTimeout},
                                         [](const auto&) {});
  }
}

Report PeerDirectory::get_own_report() const {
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

VoterSet PeerDirectory::get_voter_set() const {
  const MutexLock lock(mutex_);
  VoterSet voters{.id = mix_bits(own_report_.cold_start_id()) ^ membership_hash_,
                  .epoch = own_report_.membership().epoch()};
  for (const auto& member : own_report_.membership().members()) {
    if (member.is_learner()) continue;
    voters.coordinator_addresses.push_back(member.candidate().coordinator_address());
  }
  return voters;
}

bool PeerDirectory::awaits_membership() const {
  const MutexLock lock(mutex_);
  return membership_hash_ == 0 && !unconfirmed_addresses_.empty();
}

bool PeerDirectory::is_membership_adopted() const {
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

void PeerDirectory::update_own_report(const std::function<void(Report&)>& update) {
  {
    const MutexLock lock(mutex_);
    update(own_report_);
  }
  record_report(get_own_report());
}

void PeerDirectory::offer_membership(const proto::Membership& membership) {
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

std::map<std::string, PeerState> PeerDirectory::list_peers() const {
  const MutexLock lock(mutex_);
  return peers_;
}

bool PeerDirectory::is_inactive(const PeerState& peer) const {
  return peer.inactivity_start_time && get_time() - *peer.inactivity_start_time > kOneWayDuration;
}

bool PeerDirectory::is_revoked(const proto::Candidate& candidate) const {
  if (candidate.supervisor_address() == config_.supervisor_address) return false;
  const MutexLock lock(mutex_);
  const auto peer = peers_.find(candidate.supervisor_address());
  if (peer != peers_.end() && peer->second.identity) {
    return is_server_revoked(*get_server_trust(), *peer->second.identity);
  }
  const bool has_answered = peer != peers_.end() && !peer->second.inactivity_start_time;
  const auto trust = get_server_trust();
  // The name stays revoked after the machine has received new keys.
  return !has_answered && trust->revoked_machines.contains(candidate.machine()) &&
         std::ranges::none_of(trust->replacement_keys, [&](const auto& key) {
           return key.first == candidate.machine() &&
                  !trust->revoked_fingerprints.contains(key.second);
         });
}

bool PeerDirectory::has_revoked_member() const {
  return std::ranges::any_of(get_membership().members(), [this](const proto::EtcdMember& member) {
    return is_revoked(member.candidate());
  });
}

void PeerDirectory::answer_probe(const Report& report, ServerCall& call) {
  record_report(report, /*is_request=*/true);
  const Report own_report = get_own_report();
  const MutexLock lock(mutex_);
  peers_[report.candidate().supervisor_address()].identity = call.get_peer();
  if (get_time() - peers_[config_.supervisor_address].report_time > kMaxOwnReportAge) {
    return call.send_error({ErrorCode::kUnavailable, "the etcd supervisor is blocked"});
  }
  call.send_response(own_report);
}

void PeerDirectory::record_report(const Report& report, bool is_request) {
  offer_membership(report.membership());
  const MutexLock lock(mutex_);
  merge_cold_start(report, own_report_);
  PeerState& peer = peers_[report.candidate().supervisor_address()];
  peer.report = report;
  peer.report_time = get_time();
  if (is_request) {
    peer.request_time = peer.report_time;
  } else {
    peer.inactivity_start_time.reset();
  }
  if (can_vote(report) && !is_inactive(peer)) peer.healthy_time = peer.report_time;
  if (!find_member(own_report_.membership(), report.candidate().supervisor_address())) {
    peer.standby_time = peer.report_time;
    peer.inactivity_start_time.reset();
  }
}

void PeerDirectory::record_inactivity(const std::string& address) {
  const MutexLock lock(mutex_);
  const auto peer = peers_.find(address);
  if (peer == peers_.end()) return;
  if (!peer->second.inactivity_start_time) peer->second.inactivity_start_time = get_time();
  peer->second.report.set_has_leader(false);
  peer->second.report.set_is_leader(false);
}

void PeerDirectory::save_membership() {
  const MutexLock lock(file_mutex_);
  const proto::Membership membership = get_membership();
  std::string content = membership.SerializeAsString();
  if (content == saved_membership_) return;
  const Status status = write_membership_file(config_, membership);
  if (!status) log_warning("cannot save the etcd membership: {}", status.get_error().message);
  saved_membership_ = std::move(content);
}

}  // namespace fidelis
