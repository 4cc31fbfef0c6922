#include "etcd/etcd_supervisor.h"

#include <algorithm>
#include <condition_variable>
#include <optional>
#include <thread>

#include "base/files.h"
#include "base/log.h"
#include "base/mutex.h"
#include "base/random.h"
#include "base/running_clock.h"
#include "etcd/coordinator_probe.h"
#include "etcd/first_start_token.h"
#include "etcd/local_member.h"
#include "etcd/voter_replacer.h"

namespace fidelis {
namespace {

using Report = proto::SupervisorReport;

constexpr Duration kSteadyInterval = 1s;
constexpr Duration kTransitionInterval = 100ms;
/// Longer than a restart of the whole cluster takes once its processes run.
constexpr Duration kResetDelay = 8s;
constexpr Duration kUrgencyDuration = 3s;
/// Long enough for 3 faulty members to yield in turn.
constexpr Duration kMaxStartDuration = 60s;

}  // namespace

struct EtcdSupervisor::State {
  void run_supervisor(const std::stop_token& stop_token, MemberStateListener report_member_state) {
    const std::unique_ptr<EtcdAdmin> admin = make_etcd_admin(config.tls);
    LocalMember member(config, *directory, *admin, std::move(report_member_state));
    Mutex mutex;
    std::condition_variable_any condition;
    while (!stop_token.stop_requested()) {
      const Duration interval = run_round(member, *admin) ? kSteadyInterval : kTransitionInterval;
      const MutexLock lock(mutex);
      condition.wait_for(mutex, stop_token, interval, [] { return false; });
    }
  }

  /// Returns whether nothing is about to change.
  bool run_round(LocalMember& member, EtcdAdmin& admin) {
    const std::string rack = config.rack.read_label();
    const Status token = fidelis::check_first_start_token(config);
    if (!token && directory->has_initial_membership() &&
        !directory->get_own_report().lacks_first_start_token() &&
        std::ranges::count(config.initial_voters, config.supervisor_address) != 0) {
      log_warning(
          "this coordinator waits for the existing cluster, and forms no new one: {}. If the "
          "cluster is new, run `fidelis admin recover-catalog --allow-incomplete`",
          token.get_error().message);
    }
    directory->update_own_report([&](Report& report) {
      report.set_lacks_first_start_token(!token);
      report.mutable_candidate()->set_rack(rack);
      report.set_is_replacement_urgent(Clock::now() < urgency_deadline.load());
      report.set_is_serving(is_serving());
    });
    if (const MemberFault fault = member_fault; fault != MemberFault::kNone) {
      member.handle_fault(fault);
      member_fault = MemberFault::kNone;
    }
    member.refresh_report();
    is_member_leaderless = member.is_leaderless();
    const std::vector<Report> reports = directory->probe_peers(!has_seen_leader);
    directory->notify_former_voters();
    const proto::Membership membership = directory->get_membership();
    coordinator_probe->assess_round(reports);
    const bool can_form_quorum = member.try_start(reports);
    record_assessment(membership.epoch(), can_form_quorum);
    const auto has_more_changes = replacer->reconcile_members(admin);
    if (!has_more_changes) {
      log_info("cannot change the etcd members yet: {}", has_more_changes.get_error().message);
    }
    const Report own_report = directory->get_own_report();
    has_seen_leader = own_report.has_leader() || std::ranges::any_of(reports, &Report::has_leader);
    has_started |= has_seen_leader;
    const bool expects_leader = !has_started && can_form_quorum;
    const Duration start_duration =
        start_timer.update_condition(expects_leader, directory->get_time());
    is_starting = expects_leader && start_duration < kMaxStartDuration;
    const bool is_standby = !find_member(own_report.membership(), config.supervisor_address);
    return is_standby || needs_reset() ||
           (own_report.has_leader() && !needs_restart(own_report) &&
            !member.has_uncommitted_entries() && has_more_changes && !*has_more_changes);
  }

  /// Only the time between two rounds that both found too few logs counts towards a reset: a round
  /// that is late, behind a slow disk or a pause, says nothing about the peers.
  void record_assessment(uint64_t epoch, bool can_form_quorum) {
    const TimePoint now = directory->get_time();
    if (can_form_quorum || epoch != assessed_epoch) log_shortage_start_time.reset();
    if (!can_form_quorum && !log_shortage_start_time) log_shortage_start_time = now;
    is_reset_due = now - log_shortage_start_time.value_or(now) > kResetDelay;
    assessed_epoch = epoch;
  }

  /// False from the moment that another coordinator's reset is heard of.
  bool needs_reset() const {
    return directory->get_membership().epoch() == assessed_epoch && is_reset_due;
  }

  /// The own report comes last.
  std::vector<Report> probe_all_candidates() const {
    std::vector<Report> reports = directory->probe_peers(true);
    reports.push_back(directory->get_own_report());
    return reports;
  }

  EtcdConfig config;
  std::function<bool()> is_serving;
  RunningClock clock;
  std::unique_ptr<PeerDirectory> directory;
  std::unique_ptr<VoterReplacer> replacer;
  std::unique_ptr<CoordinatorProbe> coordinator_probe;
  /// Without a leader, a standby may hold a newer membership than any member that answers.
  bool has_seen_leader = false;
  /// Whether `has_seen_leader` has ever been set.
  bool has_started = false;
  ConditionTimer start_timer;
  std::atomic<bool> is_starting = false;
  std::optional<TimePoint> log_shortage_start_time;
  std::atomic<bool> is_reset_due = false;
  std::atomic<uint64_t> assessed_epoch = 0;
  std::atomic<TimePoint> urgency_deadline;
  std::atomic<MemberFault> member_fault = MemberFault::kNone;
  std::atomic<bool> is_member_leaderless = false;

  std::jthread thread;
};

Result<std::unique_ptr<EtcdSupervisor>> EtcdSupervisor::start_supervisor(
    EtcdConfig config, const RpcServer& coordinator_server, const TlsFiles& coordinator_tls,
    MemberStateListener report_member_state, std::function<bool()> is_serving) {
  FIDELIS_TRY(fidelis::create_directories(config.data_directory));
  auto state = std::make_unique<State>();
  state->config = std::move(config);
  state->is_serving = std::move(is_serving);
  state->directory = FIDELIS_TRY(PeerDirectory::start_directory(state->config, state->clock));
  state->replacer = std::make_unique<VoterReplacer>(state->config, *state->directory);
  state->coordinator_probe = std::make_unique<CoordinatorProbe>(
      *state->directory, state->clock,
      FIDELIS_TRY(RpcClient::create_client({.tls = coordinator_tls})), coordinator_server);
  state->thread = std::jthread(std::bind_front(&State::run_supervisor, state.get()),
                               std::move(report_member_state));
  return std::unique_ptr<EtcdSupervisor>(new EtcdSupervisor(std::move(state)));
}

EtcdSupervisor::EtcdSupervisor(std::unique_ptr<State> state) : state_(std::move(state)) {}

EtcdSupervisor::~EtcdSupervisor() {
  state_->thread.request_stop();
  state_->thread.join();
}

std::vector<std::string> EtcdSupervisor::get_coordinator_addresses() const {
  std::vector<std::string> addresses = get_voter_set().coordinator_addresses;
  std::erase(addresses, "");
  return addresses;
}

std::vector<std::string> EtcdSupervisor::get_voter_machines() const {
  const proto::Membership membership = state_->directory->get_membership();
  std::vector<std::string> machines;
  for (const auto& member : membership.members()) {
    const std::string& machine = member.candidate().machine();
    if (!member.is_learner() && !machine.empty()) machines.push_back(machine);
  }
  return machines;
}

VoterSet EtcdSupervisor::get_voter_set() const {
  VoterSet voters = state_->directory->get_voter_set();
  voters.is_member_leaderless = state_->is_member_leaderless;
  voters.is_starting = state_->is_starting;
  return voters;
}

std::vector<std::string> EtcdSupervisor::list_fallback_addresses(
    const std::set<std::string>& known_addresses) const {
  if (known_addresses.empty()) return {};
  return select_fallback_addresses(state_->directory->list_reachable_candidates(), known_addresses);
}

std::vector<std::string> EtcdSupervisor::list_reachable_coordinators() const {
  std::vector<std::string> addresses;
  for (const proto::Candidate& candidate : state_->directory->list_reachable_candidates()) {
    addresses.push_back(candidate.coordinator_address());
  }
  return addresses;
}

uint64_t EtcdSupervisor::get_cold_start_id() const {
  return state_->directory->get_own_report().cold_start_id();
}

bool EtcdSupervisor::needs_reset() const { return state_->needs_reset(); }

bool EtcdSupervisor::probe_for_leader() {
  return std::ranges::any_of(state_->probe_all_candidates(), &Report::has_leader);
}

std::vector<std::string> EtcdSupervisor::probe_awaited_standbys() {
  return state_->directory->list_awaited_standbys(state_->probe_all_candidates());
}

Status EtcdSupervisor::check_first_start_token() const {
  FIDELIS_TRY(fidelis::check_first_start_token(state_->config));
  // An installation of one host's files returns its token, so no subset of the voters suffices.
  const std::vector<Report> reports = state_->probe_all_candidates();
  const proto::Membership& membership = reports.back().membership();
  // The latest report counts, so that a voter may fail after the bootstrap.
  const std::map<std::string, PeerState> peers = state_->directory->list_peers();
  for (const std::string& address : state_->config.initial_voters) {
    const auto peer = peers.find(address);
    if (peer == peers.end() || !peer->second.report.has_candidate()) {
      return make_error(ErrorCode::kUnavailable, "the initial voter at {} has not answered",
                        address);
    }
    const Report& report = peer->second.report;
    if (report.lacks_first_start_token()) {
      return make_error(ErrorCode::kNotFound, "the voter {} has no first-start token",
                        report.candidate().machine());
    }
  }
  // Standbys have no tokens, and may have replaced the initial voters of a cluster that exists.
  const auto token_count = std::ranges::count_if(reports, [&](const Report& report) {
    const std::string& address = report.candidate().supervisor_address();
    return find_member(membership, address) != nullptr &&
           std::ranges::count(state_->config.initial_voters, address) != 0;
  });
  if (token_count >= kQuorumCount) return {};
  return make_error(ErrorCode::kUnavailable, "only token_count={} voters show a first-start token",
                    token_count);
}

Status EtcdSupervisor::start_epoch(uint32_t epoch_number,
                                   const std::function<Status()>& claim_epoch) {
  const std::vector<Report> reports = state_->probe_all_candidates();
  if (std::ssize(reports) < kQuorumCount) {
    return make_error(ErrorCode::kUnavailable, "too few coordinators run: required={} actual={}",
                      kQuorumCount, reports.size());
  }
  FIDELIS_TRY(claim_epoch());
  proto::Membership membership;
  // Forced recoveries on both sides of a partition can claim one number; the random half differs.
  membership.set_epoch((uint64_t{epoch_number} << 32) | (generate_random_id() >> 32));
  for (const proto::Candidate& voter : select_voters(reports, reports.back().membership())) {
    *membership.add_members()->mutable_candidate() = voter;
  }
  log_warning("starting an empty etcd cluster: epoch={:016x}", membership.epoch());
  state_->directory->offer_membership(membership);
  state_->directory->probe_peers(true);
  return {};
}

std::optional<uint32_t> EtcdSupervisor::probe_epoch_number() {
  PeerDirectory& directory = *state_->directory;
  const size_t answer_count = directory.probe_peers(true).size();
  if (directory.list_addresses(true).size() >= answer_count + kQuorumCount) return std::nullopt;
  return get_epoch_number(directory.get_membership().epoch());
}

std::optional<int> EtcdSupervisor::confirm_revocations(uint32_t revocation_count,
                                                       const std::set<std::string>& fingerprints) {
  const std::vector<Report> reports = state_->probe_all_candidates();
  const auto is_current = [&](const Report& report) {
    // The count alone is no proof, since a renewal adds serial numbers that the catalog lacks.
    const auto is_known = [&](const std::string& fingerprint) {
      const uint64_t hash = std::hash<std::string>()(fingerprint);
      return std::ranges::count(report.revoked_key_hashes(), hash) != 0;
    };
    return report.revocation_count() >= revocation_count && !needs_restart(report) &&
           std::ranges::all_of(fingerprints, is_known);
  };
  const proto::Membership& membership = reports.back().membership();
  int current_count = 0;
  for (const Report& report : reports) {
    if (find_member(membership, report.candidate().supervisor_address()) == nullptr) continue;
    if (!is_current(report)) return std::nullopt;
    ++current_count;
  }
  if (current_count <= membership.members_size() / 2 || state_->directory->has_revoked_member()) {
    return std::nullopt;
  }
  return membership.members_size() - current_count;
}

void EtcdSupervisor::report_member_fault(MemberFault fault) { state_->member_fault = fault; }

void EtcdSupervisor::set_drained_machines(std::set<std::string> machines) {
  state_->replacer->set_drained_machines(std::move(machines));
}

Status EtcdSupervisor::check_voters(bool expedites_replacements) {
  // A voter that died a moment ago still looks healthy in its last report.
  state_->directory->probe_peers(false);
  Status status = state_->replacer->check_voters();
  if (expedites_replacements && status.has_code(ErrorCode::kUnavailable))
    state_->urgency_deadline = Clock::now() + kUrgencyDuration;
  return status;
}

std::set<std::string> EtcdSupervisor::list_unhealthy_voters() const {
  return state_->replacer->list_unhealthy_voters();
}

int EtcdSupervisor::count_healthy_voters() const {
  return state_->replacer->count_healthy_voters();
}

}  // namespace fidelis
