#include "etcd/local_member.h"

#include <algorithm>
#include <cstdio>

#include "base/files.h"
#include "base/log.h"
#include "base/random.h"
#include "etcd/etcd_client.h"
#include "etcd/leadership_transfer.h"
#include "etcd/revoked_hosts.h"

namespace fidelis {
namespace {

using Report = proto::SupervisorReport;

/// After a power cut machines boot at different speeds, and each absent one is a risk.
constexpr Duration kAbsenceGracePeriod = 3s;
/// A member of a new cluster that has created no log by then is not waited for.
constexpr Duration kBootstrapTimeout = 5s;
/// A restart for a revocation waits this long for the previous member to return.
constexpr Duration kRestartTurnTimeout = 5s;
/// It waits this long for other coordinators to load the catalog, which takes 25 s at full scale.
constexpr Duration kCatalogLoadTimeout = 60s;
/// Apart from that it waits this long in all, because a revoked leader may refuse its removal.
constexpr Duration kRestartTimeout = 45s;
/// A leader is stopped after it has not answered its own supervisor for this long.
constexpr Duration kUnresponsiveLeaderTimeout = 10s;
/// After this many of either, the data directory may be damaged, and is copied again.
constexpr int kMaxFailedStartCount = 3;
constexpr int kMaxUnresponsiveStopCount = 2;
/// The catalog's kHeadKey. In a new epoch, the last transaction of the recovery creates it.
constexpr auto kCatalogHeadKey = "head";
constexpr Duration kRecoveryCheckInterval = 2s;
constexpr Duration kRecoveryCheckTimeout = 500ms;

Duration get_restart_delay(int failed_start_count) {
  return failed_start_count == 0 ? 0ms : 250ms * (1 << std::min(failed_start_count - 1, 7));
}

/// Returns the reports that describe members of `membership`.
std::vector<Report> select_member_reports(const proto::Membership& membership,
                                          std::vector<Report> reports) {
  std::erase_if(reports, [&](const Report& report) {
    return report.membership().epoch() != membership.epoch() ||
           find_member(membership, report.candidate().supervisor_address()) == nullptr;
  });
  return reports;
}

/// Returns the voters that follow `leader`.
std::vector<LeaderCandidate> list_followers(const Report& leader,
                                            const std::vector<Report>& reports) {
  std::vector<LeaderCandidate> followers;
  for (const Report& report : reports) {
    const auto* member = find_member(leader.membership(), report.candidate().supervisor_address());
    if (report.has_leader() && !report.is_leader() && member != nullptr && !member->is_learner() &&
        member->member_id() != 0) {
      followers.push_back({.name = report.candidate().supervisor_address()});
    }
  }
  return followers;
}

}  // namespace

LocalMember::LocalMember(const EtcdConfig& config, PeerDirectory& directory, EtcdAdmin& admin,
                         MemberStateListener report_state)
    : config_(config),
      directory_(directory),
      admin_(admin),
      report_state_(std::move(report_state)),
      epoch_(directory.get_membership().epoch()) {
  read_logs();
  std::error_code error;
  std::filesystem::remove(config.data_directory / "etcd.pid", error);
}

LocalMember::~LocalMember() {
  if (process_) report_state_(false, epoch_);
}

void LocalMember::refresh_report() {
  const proto::Membership membership = directory_.get_membership();
  const proto::EtcdMember* member = find_member(membership, config_.supervisor_address);
  reported_version_ = membership.version();
  if (membership.epoch() != epoch_) {
    epoch_ = membership.epoch();
    stop_process();
    bootstrap_timer_ = {};
    is_database_damaged_ = false;
    failed_start_count_ = exit_count_ = unresponsive_stop_count_ = 0;
  } else if (process_ && (member == nullptr || !is_same_member(*member, wal_.member_id) ||
                          process_->has_exited())) {
    stop_process();
  }
  MemberStatus status;
  // A member accepts connections before its first quorum, but does not answer on them.
  const auto peers = directory_.list_peers();
  const auto running_count = std::ranges::count_if(
      peers, [](const auto& peer) { return peer.second.report.is_running(); });
  const bool has_peer_with_leader = std::ranges::any_of(peers, [&](const auto& peer) {
    return peer.second.report.has_leader() && peer.first != config_.supervisor_address &&
           find_member(membership, peer.first) != nullptr;
  });
  // A follower with broken links may hear of fewer running members than its leader does.
  if (process_ && (has_peer_with_leader || running_count >= get_min_quorum_count(membership))) {
    if (const auto answer = admin_.get_status(config_.client_address)) status = *answer;
  }
  // A learner has no election timeout, so it never notices by itself that its leader is gone.
  if (status.is_learner && !has_peer_with_leader) status.leader_id = 0;
  is_leaderless_ = status.member_id != 0 && status.leader_id == 0;
  if (status.leader_id != 0) {
    wal_.last_term = std::max(wal_.last_term, kBootstrapTerm + 1);
    if (member != nullptr && member->member_id() == status.member_id) {
      wal_.member_id = status.member_id;
    }
    if (!leader_time_) leader_time_ = Clock::now();
    if (Clock::now() - *leader_time_ > 1s) failed_start_count_ = 0;
  }
  if (former_wal_.member_id != 0 && status.leader_id != 0 &&
      directory_.get_own_report().is_serving() &&
      read_wal_summary(get_etcd_directory(config_, epoch_)).last_term > kBootstrapTerm) {
    delete_former_data();
  }
  if (oldest_stored_epoch_ < epoch_ && has_recovered_catalog()) delete_earlier_epochs();
  const bool has_log = member != nullptr && has_log_entries(*member);
  // A member that cannot run must not keep the next one out of a start without a quorum.
  const bool is_failing = !process_ && failed_start_count_ >= kMaxFailedStartCount &&
                          Clock::now() - change_time_ < get_restart_delay(failed_start_count_);
  if (const Result<std::string> certificate = read_pinnable_certificate(config_)) {
    directory_.update_own_report([&](Report& report) { report.set_certificate(*certificate); });
  }
  const bool has_outdated_roots =
      process_ && root_constraints_ != compute_root_constraints(directory_);
  directory_.update_own_report([&](Report& report) {
    if (report.membership().epoch() != epoch_) return;
    report.set_has_outdated_roots(has_outdated_roots);
    report.set_is_running(process_ != nullptr);
    report.set_has_leader(status.leader_id != 0);
    report.set_leader_id(status.leader_id);
    report.set_is_leader(status.leader_id != 0 && status.leader_id == status.member_id);
    report.set_has_data(has_log && !is_database_damaged_ && !is_failing &&
                        !start_monitor_.is_excluded());
    start_monitor_.describe_faults(report);
    report.set_blocking_term(blocking_term_);
    report.set_last_term(has_log ? get_reported_wal().last_term : 0);
    report.set_last_index(has_log ? get_reported_wal().last_index : 0);
  });
  sample_commits(status);
  directory_.update_own_report([&](Report& report) {
    const std::vector<float>& seconds = commit_monitor_.get_fsync_seconds();
    report.mutable_fsync_seconds()->Assign(seconds.begin(), seconds.end());
  });
}

void LocalMember::sample_commits(const MemberStatus& status) {
  const auto is_slow_leader = [&](const auto& peer) {
    const Report& report = peer.second.report;
    return report.is_leader() && report.leader_id() == status.leader_id && has_slow_fsyncs(report);
  };
  if (status.leader_id == 0 || (status.leader_id != status.member_id &&
                                std::ranges::none_of(directory_.list_peers(), is_slow_leader))) {
    commit_monitor_ = {};
    return;
  }
  if (!commit_monitor_.is_sample_due(directory_.get_time())) return;
  Result<MemberMetrics> metrics = admin_.read_metrics(config_.client_address);
  if (!metrics) return;
  commit_monitor_.add_sample(status, std::move(*metrics), directory_.get_time());
  // The next sample then shows a commit, or else whether this member's disk is the cause.
  if (commit_monitor_.needs_barrier())
    commit_monitor_.record_barrier(admin_.propose_barrier(config_.client_address));
}

bool LocalMember::has_log_entries(const proto::EtcdMember& member) const {
  std::error_code error;
  if (process_ && wal_.member_id == 0) {
    // A member of a new cluster creates its log with the initial members in it.
    return exists(get_etcd_directory(config_, epoch_) / "member/wal", error);
  }
  // A machine that was replaced and later promoted again may hold its former member's log.
  const WalSummary& wal = get_reported_wal();
  return wal.last_term != 0 &&
         (process_ || member.member_id() == 0 || member.member_id() == wal.member_id);
}

std::filesystem::path LocalMember::get_former_directory() const {
  return get_etcd_directory(config_, epoch_) / "former";
}

void LocalMember::read_logs() {
  wal_ = read_wal_summary(get_etcd_directory(config_, epoch_));
  former_wal_ = read_wal_summary(get_former_directory());
}

bool LocalMember::needs_former_data() const {
  return !process_ && wal_.last_term <= kBootstrapTerm && former_wal_.last_term > kBootstrapTerm;
}

bool LocalMember::try_start(const std::vector<Report>& peer_reports) {
  const Report own_report = directory_.get_own_report();
  const proto::Membership& membership = own_report.membership();
  // Only the newer membership may show that the log is another member's.
  if (membership.epoch() != epoch_ || membership.version() != reported_version_) return true;
  std::vector<Report> reports = peer_reports;
  reports.push_back(own_report);
  const bool awaits_standbys = !directory_.list_awaited_standbys(reports).empty();
  reports = select_member_reports(membership, std::move(reports));
  const auto leader = std::ranges::find_if(reports, &Report::is_leader);
  const bool has_leader = std::ranges::any_of(reports, &Report::has_leader);
  const bool is_member = find_member(membership, config_.supervisor_address) != nullptr;
  if (is_member && start_monitor_.assess_round(reports)) {
    log_warning("the etcd member takes no part in the election, and yields to the next");
    stop_process();
    return true;
  }
  if (unresponsive_leader_timer_.update_condition(
          is_unresponsive_leader(reports), directory_.get_time()) > kUnresponsiveLeaderTimeout) {
    log_warning("the etcd member leads, but does not answer at client_address={}",
                config_.client_address);
    stop_process();
    return true;
  }
  // A transfer of the leadership would need a follower that has the whole log.
  if (commit_monitor_.is_replication_blocked(membership, config_.election_timeout)) {
    log_warning("the etcd member leads, but its entries reach no majority");
    stop_process();
    refresh_report();
    return true;
  }
  if (is_restart_due(reports)) {
    log_info("restarting the etcd member to close the connections of revoked keys");
    stop_process();
    refresh_report();
    return true;
  }
  const bool has_had_leader = std::ranges::any_of(
      reports, [](const Report& report) { return report.last_term() > kBootstrapTerm; });
  const Duration bootstrap_duration = bootstrap_timer_.update_condition(
      std::ssize(reports) == membership.members_size() && !has_had_leader, directory_.get_time());
  const Duration stop_duration = Clock::now() - change_time_;
  StartDecision decision =
      has_leader ? StartDecision::kWait
                 : decide_start(own_report, reports, stop_duration > kAbsenceGracePeriod,
                                1 + (bootstrap_duration / kBootstrapTimeout));
  // The initial voters may all have become standbys of a cluster that exists.
  if (directory_.awaits_membership() && !has_leader) decision = StartDecision::kTooFewLogs;
  // Or they may be one rack that has lost its disks, while the other racks are still off.
  if (decision == StartDecision::kBootstrap && epoch_ == 0 &&
      (awaits_standbys || (directory_.has_initial_membership() &&
                           std::ranges::any_of(reports, &Report::lacks_first_start_token)))) {
    decision = StartDecision::kTooFewLogs;
  }

  Status status;
  if (!is_member) {
    if (leader != reports.end() && wal_.member_id != 0) delete_data("it is no longer a member");
  } else if (!process_ && stop_duration >= get_restart_delay(failed_start_count_)) {
    if (leader != reports.end()) {
      status = rejoin_cluster(*leader, reports);
    } else if (decision == StartDecision::kBootstrap || decision == StartDecision::kColdStart) {
      status = start_without_quorum(reports, decision == StartDecision::kBootstrap);
    }
  }
  if (!status) log_info("the etcd member cannot start yet: {}", status.get_error().message);
  if (!has_leader && has_had_leader) return has_certain_quorum(membership, reports);
  return decision != StartDecision::kTooFewLogs;
}

bool LocalMember::is_unresponsive_leader(const std::vector<Report>& reports) const {
  const Report own_report = directory_.get_own_report();
  const auto* member = find_member(own_report.membership(), config_.supervisor_address);
  return process_ && !own_report.has_leader() && member != nullptr && member->member_id() != 0 &&
         std::ranges::count(reports, member->member_id(), &Report::leader_id) != 0;
}

bool LocalMember::is_restart_due(const std::vector<Report>& reports) {
  const Report own_report = directory_.get_own_report();
  const TimePoint now = directory_.get_time();
  const bool is_needed = process_ && needs_restart(own_report);
  const proto::Membership& membership = own_report.membership();
  const auto count_voters = [&](bool (Report::*predicate)() const) {
    return std::ranges::count_if(reports, [&](const Report& report) {
      const auto* member = find_member(membership, report.candidate().supervisor_address());
      return member != nullptr && !member->is_learner() && (report.*predicate)();
    });
  };
  const auto majority_count =
      (std::ranges::count(membership.members(), false, &proto::EtcdMember::is_learner) / 2) + 1;
  // Each restart would then end the quorum, so the members share one outage.
  const bool is_simultaneous = count_voters(&Report::has_data) <= majority_count;
  const bool is_next = is_needed && !directory_.has_revoked_member() &&
                       (is_simultaneous || std::ranges::none_of(reports, [&](const Report& report) {
                          return needs_restart(report) && report.candidate().supervisor_address() <
                                                              config_.supervisor_address;
                        }));
  // A restart drops this coordinator's catalog, and a majority must keep theirs.
  const bool awaits_load = !is_simultaneous && own_report.is_serving() &&
                           count_voters(&Report::is_serving) <= majority_count;
  const Duration total_duration = restart_timer_.update_condition(is_needed && !awaits_load, now);
  const Duration turn_duration = restart_turn_timer_.update_condition(is_next, now);
  if (awaits_load) return turn_duration > kCatalogLoadTimeout;
  const auto is_ready = [&](const Report& report) {
    return report.has_leader() && report.revocation_count() >= own_report.revocation_count();
  };
  return total_duration > kRestartTimeout || turn_duration > kRestartTurnTimeout ||
         (is_next && (is_simultaneous ? count_voters(&Report::is_running) < majority_count
                                      : std::ranges::all_of(reports, is_ready)));
}

void LocalMember::handle_fault(MemberFault fault) {
  if (!process_) return;
  if (directory_.get_own_report().is_serving()) unresponsive_stop_count_ = 0;
  unresponsive_stop_count_ += fault == MemberFault::kUnresponsive;
  is_database_damaged_ = fault == MemberFault::kDamaged;
  stop_process();
}

Status LocalMember::rejoin_cluster(const Report& leader, const std::vector<Report>& reports) {
  std::vector<LeaderCandidate> followers = list_followers(leader, reports);
  if (followers.empty()) return make_error(ErrorCode::kUnavailable, "no voter follows the leader");
  // Members that return together begin with the same follower, and share one transfer. Each attempt
  // takes another, since one with a damaged database may not answer.
  std::ranges::rotate(followers, followers.begin() + (rejoin_count_++ % std::ssize(followers)));
  const proto::EtcdMember& successor = select_successor(admin_, leader.membership(), followers);
  const Barrier barrier = FIDELIS_TRY(fence_former_state(leader, successor));
  const auto listed_members =
      FIDELIS_TRY(admin_.list_members(successor.candidate().client_address()));
  const auto own_member =
      std::ranges::find(listed_members, config_.peer_address, &ListedMember::peer_address);
  const proto::EtcdMember* published = find_member(leader.membership(), config_.supervisor_address);
  if (own_member == listed_members.end() || published == nullptr ||
      !is_same_member(*published, own_member->member_id)) {
    return make_error(ErrorCode::kUnavailable, "etcd does not list peer_address={}",
                      config_.peer_address);
  }
  if (const WalSummary& wal = get_reported_wal();
      wal.member_id != own_member->member_id || wal.cluster_id != barrier.cluster_id) {
    delete_data("it belongs to another member or has no readable log");
  } else if (is_database_damaged_) {
    delete_data("its database differs from the other voters'");
  } else if (exit_count_ >= kMaxFailedStartCount) {
    FIDELIS_TRY(prepare_new_copy("etcd keeps exiting"));
  } else if (unresponsive_stop_count_ >= kMaxUnresponsiveStopCount) {
    FIDELIS_TRY(prepare_new_copy("etcd answers no read after a restart"));
  } else if (wal_.last_term > kBootstrapTerm &&
             std::ranges::count(leader.consistent_members(), config_.supervisor_address) == 0) {
    // The quorum may have reused a term that this log holds, and Raft would not see the conflict.
    FIDELIS_TRY(prepare_new_copy("the others restarted without it"));
  }
  if (wal_.member_id == 0) {
    FIDELIS_TRY(create_empty_wal(get_etcd_directory(config_, epoch_), barrier.cluster_id,
                                 own_member->member_id));
    wal_ = {.member_id = own_member->member_id, .cluster_id = barrier.cluster_id};
  }
  log_info("starting the etcd member beside a running quorum: term={} last_index={}", barrier.term,
           wal_.last_index);
  return start_process({});
}

/// A barrier that commits without this member puts every acknowledged entry on a quorum of the
/// others, so its vote cannot elect a leader that lacks one. A new term makes the leader forget
/// how much of the log it believes this member to hold; etcd panics when that is too much.
Result<Barrier> LocalMember::fence_former_state(const Report& leader,
                                                const proto::EtcdMember& successor) {
  const std::string& address = successor.candidate().client_address();
  Barrier barrier = FIDELIS_TRY(admin_.commit_barrier(address));
  if (!barrier_term_) barrier_term_ = barrier.term;
  if (barrier.term > *barrier_term_) return barrier;
  // If this attempt fails, the next report asks the leader's supervisor for the transfer.
  blocking_term_ = *barrier_term_;
  FIDELIS_TRY(admin_.move_leader(leader.candidate().client_address(), successor.member_id()));
  barrier = FIDELIS_TRY(admin_.commit_barrier(address));
  if (barrier.term > *barrier_term_) return barrier;
  return make_error(ErrorCode::kUnavailable, "the leader has not changed since term={}",
                    *barrier_term_);
}

Status LocalMember::start_without_quorum(const std::vector<Report>& reports, bool is_new_cluster) {
  if (!directory_.get_own_report().has_data()) delete_data("it belongs to another member");
  if (needs_former_data()) {
    FIDELIS_TRY(move_data(get_former_directory(), get_etcd_directory(config_, epoch_)));
  }
  directory_.update_own_report([&](Report& own_report) {
    own_report.set_cold_start_id(own_report.cold_start_id() + 1 + (generate_random_id() >> 24));
    own_report.clear_consistent_members();
    for (const Report& report : reports) {
      // The log of a member that is unfit to start may be longer than the next leader's.
      if (!report.has_data() && report.last_term() > kBootstrapTerm) continue;
      own_report.add_consistent_members(report.candidate().supervisor_address());
    }
  });
  // Coordinators that kept running must know before their catalog can reach the new quorum.
  directory_.probe_peers(false);
  log_info("starting the etcd member without a quorum: last_term={} last_index={} answers={}",
           wal_.last_term, wal_.last_index, reports.size());
  std::vector<proto::Candidate> initial_members;
  for (const Report& report : reports) initial_members.push_back(report.candidate());
  return start_process(is_new_cluster ? initial_members : std::vector<proto::Candidate>());
}

Status LocalMember::start_process(const std::vector<proto::Candidate>& initial_members) {
  ++failed_start_count_;
  change_time_ = Clock::now();
  barrier_term_.reset();
  blocking_term_ = 0;
  const uint32_t revocation_count = directory_.get_own_report().revocation_count();
  root_constraints_ = compute_root_constraints(directory_);
  process_ =
      FIDELIS_TRY(EtcdProcess::start_process(config_, epoch_, initial_members, root_constraints_));
  directory_.update_own_report([&](Report& report) {
    report.set_is_running(true);
    report.set_initial_revocation_count(revocation_count);
    report.set_has_outdated_roots(false);
  });
  report_state_(true, epoch_);
  return {};
}

void LocalMember::stop_process() {
  if (process_) {
    log_warning("the etcd member {}", process_->has_exited() ? "has exited" : "is being stopped");
    exit_count_ += process_->has_exited();
    report_state_(false, epoch_);
    process_.reset();
  }
  read_logs();
  change_time_ = Clock::now();
  barrier_term_.reset();
  blocking_term_ = 0;
  rejoin_count_ = 0;
  leader_time_.reset();
  commit_monitor_ = {};
}

Status LocalMember::move_data(const std::filesystem::path& source_directory,
                              const std::filesystem::path& target_directory) {
  const std::filesystem::path source = source_directory / "member";
  const std::filesystem::path target = target_directory / "member";
  std::error_code error;
  std::filesystem::remove_all(target, error);
  FIDELIS_TRY(fidelis::create_directories(target_directory));
  if (std::rename(source.c_str(), target.c_str()) != 0) return make_errno_error("rename", source);
  read_logs();
  FIDELIS_TRY(sync_directory(target_directory));
  return sync_directory(source_directory);
}

Status LocalMember::prepare_new_copy(std::string_view reason) {
  log_warning("copying the etcd data again because {}", reason);
  const std::filesystem::path directory = get_etcd_directory(config_, epoch_);
  if (needs_former_data()) {
    // The previous copy has received nothing, and must not replace the former data.
    std::error_code error;
    std::filesystem::remove_all(directory / "member", error);
    wal_ = {};
  } else {
    FIDELIS_TRY(move_data(directory, get_former_directory()));
  }
  exit_count_ = unresponsive_stop_count_ = 0;
  return {};
}

void LocalMember::delete_former_data() {
  std::error_code error;
  std::filesystem::remove_all(get_former_directory(), error);
  former_wal_ = {};
}

bool LocalMember::has_recovered_catalog() {
  if (Clock::now() < recovery_check_time_ + kRecoveryCheckInterval) return false;
  std::vector<std::string> addresses;
  for (const auto& [address, peer] : directory_.list_peers()) {
    const Report& report = peer.report;
    if (report.membership().epoch() == epoch_ && report.has_leader() && report.is_serving()) {
      addresses.push_back(report.candidate().client_address());
    }
  }
  if (addresses.empty()) return false;
  recovery_check_time_ = Clock::now();
  // The report of any one member may be stale.
  EtcdClient client(addresses[generate_random_id() % addresses.size()], config_.tls);
  const auto head = client.read_range({.key = kCatalogHeadKey}, kRecoveryCheckTimeout);
  return head && !head->entries.empty();
}

void LocalMember::delete_earlier_epochs() {
  const std::filesystem::path root = get_etcd_directory(config_, 0);
  const std::string own_name = get_etcd_directory(config_, epoch_).filename();
  std::vector paths = {root / "member", root / "former"};
  std::error_code error;
  for (std::filesystem::directory_iterator entry(root, error); !error && entry != end(entry);
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name.starts_with("epoch-") && name < own_name) paths.push_back(entry->path());
  }
  if (error && error != std::errc::no_such_file_or_directory) return;
  for (const std::filesystem::path& path : paths) {
    const auto file_count = std::filesystem::remove_all(path, error);
    if (error) return log_warning("cannot delete {}: {}", path.string(), error.message());
    if (file_count != 0) log_info("deleted {} of an earlier epoch", path.string());
  }
  oldest_stored_epoch_ = epoch_;
}

void LocalMember::delete_data(std::string_view reason) {
  delete_former_data();
  const auto directory = get_etcd_directory(config_, epoch_);
  std::error_code error;
  if (std::filesystem::remove_all(directory / "member", error) != 0) {
    log_warning("deleted {} because {}", (directory / "member").string(), reason);
  }
  std::filesystem::remove(directory, error);
  wal_ = {};
  is_database_damaged_ = false;
  exit_count_ = unresponsive_stop_count_ = 0;
}

}  // namespace fidelis
