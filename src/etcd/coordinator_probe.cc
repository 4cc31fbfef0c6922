#include "etcd/coordinator_probe.h"

#include <algorithm>

#include "base/log.h"
#include "etcd/etcd_config.h"
#include "etcd/membership_policy.h"

namespace fidelis {
namespace {

using Report = proto::SupervisorReport;

constexpr Duration kCongestionDuration = 30s;

}  // namespace

void CoordinatorProbe::assess_round(const std::vector<Report>& peer_reports) {
  const Report own_report = directory_.get_own_report();
  const std::string& own_address = own_report.candidate().supervisor_address();
  const auto is_member = [&](const std::string& address) {
    return find_member(own_report.membership(), address) != nullptr;
  };
  const TimePoint now = directory_.get_time();
  std::vector<std::string> unreachable_addresses;
  for (const auto& [address, peer] : directory_.list_peers()) {
    // Members call the standbys too, so that one with a closed port is not promoted.
    if (address == own_address || !(is_member(address) || is_member(own_address)) ||
        now - peer.report_time > kOneWayDuration) {
      links_.erase(address);
      port_monitor_.remove_peer(address);
      continue;
    }
    update_link(peer, links_[address]);
    if (port_monitor_.is_down(address)) unreachable_addresses.push_back(address);
  }
  if (server_.is_backlog_congested()) congestion_end_time_ = now + kCongestionDuration;
  const auto failure_count = std::ranges::count_if(peer_reports, [&](const Report& report) {
    const std::string& address = report.candidate().supervisor_address();
    const bool is_unreachable =
        now >= congestion_end_time_ &&
        std::ranges::count(report.unreachable_coordinators(), own_address) != 0;
    return is_member(address) && (links_[address].has_failed || is_unreachable);
  });
  const bool is_isolated = failure_count >= kQuorumCount;
  if (is_isolated && !own_report.is_coordinator_isolated()) {
    log_warning("this coordinator cannot vote: its connections with member_count={} fail",
                failure_count);
  }
  directory_.update_own_report([&](Report& report) {
    report.mutable_unreachable_coordinators()->Assign(unreachable_addresses.begin(),
                                                      unreachable_addresses.end());
    report.set_is_coordinator_isolated(is_isolated);
  });
}

void CoordinatorProbe::update_link(const PeerState& peer, Link& link) {
  const std::string& address = peer.report.candidate().coordinator_address();
  if (link.call.valid() && link.call.wait_for(0s) == std::future_status::ready) {
    const auto reply = link.call.get();
    link.has_failed = !reply && RpcClient::is_transport_error(address, reply.get_error()) &&
                      !reply.has_code(ErrorCode::kBusy) && !reply.has_code(ErrorCode::kTimeout);
    const std::string& supervisor_address = peer.report.candidate().supervisor_address();
    if (link.has_failed && client_->has_connect_failed(address)) {
      port_monitor_.record_failure(supervisor_address);
    } else {
      port_monitor_.record_response(supervisor_address);
    }
  }
  // Each call follows a new report, so a process that has ended fails only one.
  if (link.call.valid() || link.report_time == peer.report_time) return;
  link.report_time = peer.report_time;
  link.call = client_->submit_call<proto::GetMembershipResponse>(
      address, proto::GetMembershipRequest(), {.waits_for_slow_server = true});
}

}  // namespace fidelis
