#include "etcd/peer_directory.h"

#include <set>

#include "base/log.h"
#include "cluster/fault_policy.h"
#include "cluster/timeouts.h"
#include "etcd/membership_file.h"
#include "etcd/membership_policy.h"
#include "etcd/revoked_hosts.h"
#include "rpc/host_port.h"

namespace fidelis {
namespace {

using Report = proto::SupervisorReport;

/// The supervisor refreshes its report in each round, unless it is blocked, as on a hung disk.
constexpr Duration kMaxOwnReportAge = 20s;

}  // namespace

PeerDirectory::PeerDirectory(const EtcdConfig& config, const MonotonicClock& clock)
    : PeerTable(config, clock), config_(config) {
  // An absent or damaged file only makes the membership older, and the peers correct that.
  saved_membership_ = get_membership().SerializeAsString();
  const Result<proto::Membership> saved = read_membership_file(config);
  if (saved) {
    offer_membership(*saved);
  } else if (!saved.has_code(ErrorCode::kNotFound)) {
    log_warning("ignoring the saved etcd membership: {}", saved.get_error().message);
    unconfirmed_addresses_ = read_unconfirmed_addresses(config);
  }
}

Result<std::unique_ptr<PeerDirectory>> PeerDirectory::start_directory(const EtcdConfig& config,
                                                                      const MonotonicClock& clock) {
  std::unique_ptr<PeerDirectory> directory(new PeerDirectory(config, clock));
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
  set_can_refuse_revoked_hosts(can_refuse_revoked_hosts(*this));
  const Report own_report = get_own_report();
  std::map<std::string, std::future<Result<Reply<Report>>>> calls;
  for (const std::string& address : list_addresses(includes_standbys)) {
    calls[address] =
        client_->submit_call<Report>(address, own_report, {.timeout = kSupervisorProbeTimeout});
  }
  std::vector<Report> reports;
  for (auto& [address, call] : calls) {
    if (auto reply = call.get()) {
      record_response(reply->message);
      reports.push_back(std::move(reply->message));
    } else {
      record_failed_probe(address);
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
    notification_client_->start_raw_call(address, own_report, {.timeout = kSupervisorProbeTimeout},
                                         [](const auto&) {});
  }
}

bool PeerDirectory::awaits_membership() const {
  return has_initial_membership() && !unconfirmed_addresses_.empty();
}

std::vector<std::string> PeerDirectory::list_awaited_standbys(
    const std::vector<Report>& reports) const {
  std::vector<std::string> addresses = config_.standbys;
  std::vector<proto::Candidate> voters;
  for (const Report& report : reports) {
    const proto::Candidate& candidate = report.candidate();
    std::erase(addresses, candidate.supervisor_address());
    if (std::ranges::count(config_.initial_voters, candidate.supervisor_address()) != 0) {
      voters.push_back(candidate);
    }
  }
  if (!is_one_rack(voters) && addresses.size() <= kToleratedLossCount) return {};
  return addresses;
}

void PeerDirectory::answer_probe(const Report& report, ServerCall& call) {
  record_request(report, call.get_peer());
  if (get_own_report_age() > kMaxOwnReportAge) {
    return call.send_error({ErrorCode::kUnavailable, "the etcd supervisor is blocked"});
  }
  call.send_response(get_own_report());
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
