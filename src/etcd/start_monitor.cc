#include "etcd/start_monitor.h"

#include <algorithm>
#include <span>

#include "cluster/timeouts.h"
#include "etcd/https_client.h"
#include "etcd/membership_policy.h"

namespace fidelis {
namespace {

using Report = proto::SupervisorReport;

constexpr Duration kPartitionTimeout = 10s;
constexpr Duration kFirstProbeDelay = 5s;
constexpr Duration kProbeInterval = 1s;
constexpr Duration kProbeTimeout = 2s;
/// Doubles with each exclusion, so that a member that is only slow starts in the end.
constexpr Duration kBlockingTimeout = 10s;
constexpr int kMaxDoublingCount = 6;
/// Long enough for 3 faulty members to be excluded in turn.
constexpr Duration kExclusionDuration = 120s;

bool is_spare(const Report& report) { return report.has_data() && !report.is_running(); }

bool is_working(const Report& report) { return report.is_running() && !report.is_unresponsive(); }

}  // namespace

bool StartMonitor::assess_round(const std::vector<Report>& reports) {
  const Report& own_report = reports.back();
  const TimePoint now = directory_.get_time();
  const bool has_leader = std::ranges::any_of(reports, &Report::has_leader);
  if (own_report.has_leader()) exclusion_count_ = 0;
  if (has_leader || std::ranges::count_if(reports, &Report::has_data) <
                        get_min_quorum_count(own_report.membership())) {
    exclusion_end_time_ = {};
  }
  const bool lacks_links = !own_report.is_running() &&
                           (has_only_incoming_probes(reports) || misses_reachable_quorum(reports));
  is_partitioned_ = partition_timer_.update_condition(lacks_links, now) > kPartitionTimeout;
  reachable_log_holders_.clear();
  for (const Report& report : reports) {
    if (has_leader || !report.has_data()) continue;
    reachable_log_holders_.push_back(report.candidate().supervisor_address());
  }
  blocking_member_ = is_spare(own_report) && !has_leader ? select_blocking_member(reports) : "";

  if (leaderless_timer_.update_condition(own_report.is_running() && !own_report.has_leader(), now) <
      kFirstProbeDelay) {
    is_unresponsive_ = false;
    unreachable_members_.clear();
    blocking_timer_ = {};
    return false;
  }
  if (now < next_probe_time_) return false;
  is_unresponsive_ = !probe_peer_port(own_report);
  const bool can_yield = !has_leader && std::ranges::any_of(reports, is_spare);
  unreachable_members_ = can_yield ? list_unreachable_members(reports) : std::set<std::string>();
  const Duration blocking_duration =
      blocking_timer_.update_condition(can_yield && blocks_election(reports), now);
  next_probe_time_ = directory_.get_time() + kProbeInterval;
  if (blocking_duration < kBlockingTimeout * (1 << exclusion_count_)) return false;
  exclusion_count_ = std::min(exclusion_count_ + 1, kMaxDoublingCount);
  exclusion_end_time_ = now + kExclusionDuration;
  return true;
}

bool StartMonitor::is_excluded() const {
  return is_partitioned_ || directory_.get_time() < exclusion_end_time_;
}

void StartMonitor::describe_faults(Report& report) const {
  report.set_is_unresponsive(is_unresponsive_);
  report.mutable_unreachable_members()->Assign(unreachable_members_.begin(),
                                               unreachable_members_.end());
  report.set_blocking_member(blocking_member_);
  report.mutable_reachable_log_holders()->Assign(reachable_log_holders_.begin(),
                                                 reachable_log_holders_.end());
}

std::set<std::string> StartMonitor::list_unreachable_members(
    const std::vector<Report>& reports) const {
  std::set<std::string> addresses = directory_.list_addresses(false);
  for (const Report& peer : std::span(reports).first(reports.size() - 1)) {
    if (!is_working(peer) || probe_peer_port(peer)) {
      addresses.erase(peer.candidate().supervisor_address());
    }
  }
  return addresses;
}

/// The others then count on this member, which never sees enough logs to start.
bool StartMonitor::has_only_incoming_probes(const std::vector<Report>& reports) const {
  const proto::Membership& membership = reports.back().membership();
  const auto caller_count = std::ranges::count_if(directory_.list_peers(), [&](const auto& peer) {
    return find_member(membership, peer.first) != nullptr &&
           directory_.get_time() - peer.second.request_time < kOneWayDuration;
  });
  const int quorum_count = get_min_quorum_count(membership);
  return std::ssize(reports) < quorum_count && caller_count + 1 >= quorum_count;
}

/// Whether this member sees too few logs to start, while a peer, which may be waiting for it, sees
/// enough without it. That never holds for one of 4 healthy members, since they see each other.
bool StartMonitor::misses_reachable_quorum(const std::vector<Report>& reports) const {
  const proto::Membership& membership = reports.back().membership();
  const int quorum_count = get_min_quorum_count(membership);
  const auto peers = std::span(reports).first(reports.size() - 1);
  if (std::ranges::count_if(peers, &Report::has_data) + 1 >= quorum_count) return false;
  // Unlike `reports`, these include the peers that only call.
  return std::ranges::any_of(directory_.list_peers(), [&](const auto& entry) {
    const auto& [address, peer] = entry;
    const auto& holders = peer.report.reachable_log_holders();
    return find_member(membership, address) != nullptr &&
           peer.report.membership().epoch() == membership.epoch() &&
           directory_.get_time() - peer.report_time < kOneWayDuration &&
           holders.size() - std::ranges::count(holders, config_.supervisor_address) >= quorum_count;
  });
}

/// Holds only while another running member works.
bool StartMonitor::blocks_election(const std::vector<Report>& reports) const {
  const auto peers = std::span(reports).first(reports.size() - 1);
  if (std::ranges::count(peers, config_.supervisor_address, &Report::blocking_member) != 0) {
    return true;
  }
  return is_unresponsive_ && std::ranges::any_of(peers, is_working);
}

/// Unlike the client port, it answers before the first quorum. Any HTTP status will do.
bool StartMonitor::probe_peer_port(const Report& report) const {
  return HttpsClient(report.candidate().peer_address(), config_.tls)
      .post_request("/version", "", kProbeTimeout)
      .is_ok();
}

}  // namespace fidelis
