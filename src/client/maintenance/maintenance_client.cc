#include "client/maintenance/maintenance_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <thread>

#include "base/log.h"
#include "base/random.h"
#include "client/maintenance/status_format.h"
#include "cluster/fault_policy.h"
#include "proto/stripe.pb.h"

namespace fidelis {
namespace {

/// Spans an election of the maintenance leader after one of etcd's.
constexpr Duration kRequestTimeout = 60s;
/// A pause waits for the running transfers.
constexpr Duration kPauseTimeout = 1h;
/// Spans the start of a standby, and the return of a replaced voter as one.
constexpr Duration kStandbyTimeout = 20s;
/// Spans a transient failure of a disk.
constexpr Duration kRefusedDeletionTimeout = 10s;
/// Spans the time for which a node is unwritable after a failed write.
constexpr Duration kBlockedMoveWarningDelay = 15s;
constexpr Duration kBlockedDrainTimeout = 20s;
constexpr Duration kRefusedDeletionPollInterval = 500ms;
constexpr std::string_view kRefusedDeletionRemedy =
    "Make the disk writable; or stop its node, drain its machine, and destroy the disk";

/// A replaced catalog cannot tell that it is one, so any confirmed status precedes its answer.
Result<proto::ClusterStatus> prefer_confirmed_status(Session& session,
                                                     proto::GetStatusRequest request,
                                                     Result<proto::ClusterStatus> status) {
  constexpr Duration kConfirmationTimeout = 10s;
  if (!status || !status->is_unconfirmed()) return status;
  request.set_requires_confirmation(true);
  auto confirmed = session.call_coordinator<proto::ClusterStatus>(request, kConfirmationTimeout);
  if (confirmed) return confirmed;
  return status;
}

/// The requests of one command that waits for the cluster to settle.
class StatusPoller {
 public:
  explicit StatusPoller(Session& session) : session_(session) {}

  Result<proto::ClusterStatus> poll_status(Duration timeout) {
    proto::GetStatusRequest request;
    request.set_is_fresh(true);
    request.set_waits_until_settled(true);
    request.set_wait_id(wait_id_);
    request.set_poll_index(poll_count_++);
    auto status = FIDELIS_TRY(prefer_confirmed_status(
        session_, request, session_.call_coordinator<proto::ClusterStatus>(request, timeout)));
    FIDELIS_TRY(check_erasure_progress(status));
    warn_about_blocked_moves(status);
    return status;
  }

 private:
  void warn_about_blocked_moves(const proto::ClusterStatus& status) {
    if (status.blocked_stripe_count() == 0) {
      warning_time_.reset();
      return;
    }
    if (!warning_time_) warning_time_ = Clock::now() + kBlockedMoveWarningDelay;
    if (Clock::now() < *warning_time_) return;
    log_warning("{}", format_blocked_moves(status));
    warning_time_ = TimePoint::max();
  }

  Status check_erasure_progress(const proto::ClusterStatus& status) {
    if (status.erasure_blocking_machines().empty()) {
      deletion_deadline_ = TimePoint::max();
      return {};
    }
    deletion_deadline_ = std::min(deletion_deadline_, Clock::now() + kRefusedDeletionTimeout);
    if (Clock::now() >= deletion_deadline_) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the erasure cannot finish on machines=[{}], where a disk refuses "
                        "deletions. {}",
                        fmt::join(status.erasure_blocking_machines(), ", "),
                        kRefusedDeletionRemedy);
    }
    // The leader has no work left, so it answers at once.
    std::this_thread::sleep_for(kRefusedDeletionPollInterval);
    return {};
  }

  Session& session_;
  const uint64_t wait_id_ = generate_random_id();
  uint64_t poll_count_ = 0;
  TimePoint deletion_deadline_ = TimePoint::max();
  std::optional<TimePoint> warning_time_;
};

/// Derives progress from the chunks that remain, whose number may also grow.
class SettlingProgress {
 public:
  explicit SettlingProgress(const ProgressCallback& progress) : progress_(progress) {}

  void report_status(const proto::ClusterStatus& status) {
    const uint64_t remainder = status.lagging_chunk_count() + status.missing_chunk_count() +
                               status.misplaced_chunk_count() + status.rack_violation_count() +
                               status.erasure().pending_stripe_count();
    completed_ += remainder_ - std::min(remainder_, remainder);
    remainder_ = remainder;
    if (progress_) progress_(completed_, completed_ + remainder_);
  }

 private:
  const ProgressCallback& progress_;
  uint64_t completed_ = 0;
  uint64_t remainder_ = 0;
};

/// Maintenance neither moves nor deletes such chunks, and a later recovery may need them.
Status check_no_unlisted_chunks(const proto::MachineStatus& machine) {
  std::set<std::string> file_patterns;
  for (const proto::NodeStatus& node : machine.nodes()) {
    for (const std::string& attempt_id : node.unlisted_attempt_ids()) {
      file_patterns.insert(attempt_id + "-*.chunk");
    }
  }
  if (file_patterns.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "machine \"{}\" is marked as drained, but keeps unlisted chunks, which no "
                    "erasure reaches: files=[{}]. They may belong to a batch whose records are on "
                    "machines that are down. Once those are back and `fidelis batches` lists all "
                    "that you expect, delete the files, run `fidelis admin scrub`, and repeat the "
                    "drain",
                    machine.name(), fmt::join(file_patterns, ", "));
}

Status check_no_foreign_copies(const proto::MachineStatus& machine) {
  std::set<std::string> batch_names;
  for (const proto::NodeStatus& node : machine.nodes()) {
    batch_names.insert(node.foreign_copy_batch_names().begin(),
                       node.foreign_copy_batch_names().end());
  }
  if (batch_names.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "machine \"{}\" is marked as drained, but keeps another part writer's chunks "
                    "of the uncommitted batches=[{}]. A commit that this catalog lacks may need "
                    "them. Commit or abort those batches, and repeat the drain",
                    machine.name(), fmt::join(batch_names, ", "));
}

/// An erasure does not wait for a drained machine that has been switched off.
Status check_machine_is_empty(const proto::MachineStatus& machine) {
  FIDELIS_TRY(check_no_unlisted_chunks(machine));
  FIDELIS_TRY(check_no_foreign_copies(machine));
  for (const proto::NodeStatus& node : machine.nodes()) {
    if (node.undeletable_chunk_count() == 0) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "no data depends on machine \"{}\", but node_id={} keeps chunk_count={} on a "
                      "disk that refuses deletions. {}",
                      machine.name(), node.node_id(), node.undeletable_chunk_count(),
                      kRefusedDeletionRemedy);
  }
  if (!machine.is_live()) {
    log_warning(
        "machine \"{}\" counts as down, so its disks may still hold chunks. Destroy them if it "
        "does not return",
        machine.name());
  }
  return {};
}

void warn_about_rack_violations(const proto::ClusterStatus& status) {
  if (status.rack_count() < kMinTolerantRackCount || status.rack_violation_count() == 0) return;
  log_warning(
      "the live racks cannot hold {} stripes within the rack constraints: stripe_rack_margin={}. "
      "Start or add machines in the small racks, or run `fidelis admin restripe`",
      status.rack_violation_count(), status.stripe_rack_margin());
}

/// The chunks of a drained machine that is down count as missing.
uint64_t count_undrained_chunks(const proto::ClusterStatus& status) {
  return status.misplaced_chunk_count() + status.missing_chunk_count();
}

/// A machine that is down may return as a target.
bool is_drain_blocked(const proto::ClusterStatus& status) {
  return status.blocked_stripe_count() != 0 && count_undrained_chunks(status) != 0 &&
         std::ranges::all_of(status.machines(), [](const proto::MachineStatus& machine) {
           return machine.is_live() || machine.is_drained();
         });
}

Status set_drained(Session& session, const std::string& machine, bool is_drained) {
  proto::SetMachineDrainedRequest request;
  request.set_machine(machine);
  request.set_is_drained(is_drained);
  FIDELIS_TRY(session.call_coordinator<proto::Empty>(request, kRequestTimeout));
  return {};
}

}  // namespace

Result<proto::ClusterStatus> fetch_cluster_status(Session& session) {
  proto::GetStatusRequest request;
  request.set_is_fresh(true);
  return prefer_confirmed_status(session, request,
                                 session.call_coordinator<proto::ClusterStatus>(request));
}

Status wait_until_settled(Session& session, std::optional<Duration> timeout,
                          const ProgressCallback& progress) {
  // Even a zero timeout allows one answer.
  constexpr Duration kMinRequestTimeout = 5s;
  const TimePoint start_time = Clock::now();
  StatusPoller poller(session);
  SettlingProgress settling_progress(progress);
  bool was_paused = false;
  while (true) {
    const Duration request_timeout =
        timeout ? std::max(kMinRequestTimeout, *timeout - (Clock::now() - start_time))
                : kRequestTimeout;
    const proto::ClusterStatus status = FIDELIS_TRY(poller.poll_status(request_timeout));
    if (status.is_settled()) {
      warn_about_rack_violations(status);
      return {};
    }
    if (timeout && Clock::now() - start_time >= *timeout) {
      return make_error(ErrorCode::kTimeout, "the cluster has not settled: timeout_seconds={}: {}",
                        convert_to_seconds(*timeout), format_remaining_work(status));
    }
    if (!std::exchange(was_paused, status.is_paused()) && status.is_paused()) {
      log_warning("maintenance is paused until an admin runs `fidelis admin resume-maintenance`");
    }
    settling_progress.report_status(status);
  }
}

Result<std::vector<std::string>> check_stop(Session& session,
                                            const proto::CheckStopRequest& request) {
  const auto response =
      FIDELIS_TRY(session.call_coordinator<proto::CheckStopResponse>(request, kRequestTimeout));
  if (response.obstacles().empty()) {
    return std::vector<std::string>(response.machines().begin(), response.machines().end());
  }
  return make_error(ErrorCode::kFailedPrecondition, "do not stop {}: {}",
                    fmt::join(response.machines(), " "), fmt::join(response.obstacles(), "; "));
}

Status request_maintenance_pause(Session& session, bool is_paused) {
  proto::SetMaintenancePausedRequest request;
  request.set_is_paused(is_paused);
  FIDELIS_TRY(session.call_coordinator<proto::Empty>(request, kRequestTimeout));
  if (const auto record = session.call_coordinator<proto::Empty>(proto::RecordPauseRequest());
      !record) {
    return record.get_error().add_context(
        fmt::format("maintenance is {}, but a catalog recovery may undo that; repeat this command",
                    is_paused ? "paused" : "resumed"));
  }
  if (!is_paused) return {};
  FIDELIS_TRY(session.call_coordinator<proto::Empty>(proto::WaitForIdleMaintenanceRequest(),
                                                     kPauseTimeout));
  return {};
}

Result<proto::ScrubStatus> scrub_cluster(Session& session, const ProgressCallback& progress) {
  proto::ScrubClusterRequest request;
  request.set_request_id(generate_random_id());
  while (true) {
    const auto response = FIDELIS_TRY(
        session.call_coordinator<proto::ScrubClusterResponse>(request, kRequestTimeout));
    if (response.is_complete()) return response.status();
    if (progress) progress(100 * response.completed_fraction(), 100);
  }
}

Status drain_machine(Session& session, const std::string& machine,
                     const ProgressCallback& progress) {
  FIDELIS_TRY(set_drained(session, machine, true));
  StatusPoller poller(session);
  SettlingProgress settling_progress(progress);
  TimePoint standby_deadline = TimePoint::max();
  TimePoint target_deadline = TimePoint::max();
  uint64_t undrained_count = 0;
  while (true) {
    const proto::ClusterStatus status = FIDELIS_TRY(poller.poll_status(kRequestTimeout));
    const auto found = std::ranges::find(status.machines(), machine, &proto::MachineStatus::name);
    if (found == status.machines().end() || !found->is_drained()) {
      return make_error(ErrorCode::kConflict, "the drain of machine \"{}\" was cancelled", machine);
    }
    if (status.is_settled()) return check_machine_is_empty(*found);
    standby_deadline = status.lacks_standby()
                           ? std::min(standby_deadline, Clock::now() + kStandbyTimeout)
                           : TimePoint::max();
    const bool has_progressed = count_undrained_chunks(status) <
                                std::exchange(undrained_count, count_undrained_chunks(status));
    target_deadline = is_drain_blocked(status) && !has_progressed
                          ? std::min(target_deadline, Clock::now() + kBlockedDrainTimeout)
                          : TimePoint::max();
    if (status.is_paused() || Clock::now() >= target_deadline ||
        (Clock::now() >= standby_deadline && status.misplaced_chunk_count() == 0)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "machine \"{}\" is marked as drained, but {}", machine,
                        format_remaining_work(status));
    }
    settling_progress.report_status(status);
  }
}

Status undrain_machine(Session& session, const std::string& machine) {
  return set_drained(session, machine, false);
}

}  // namespace fidelis
