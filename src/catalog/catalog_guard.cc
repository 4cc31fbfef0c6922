#include "catalog/catalog_guard.h"

#include <fmt/format.h>

#include "base/log.h"
#include "base/random.h"
#include "catalog/catalog_keys.h"

namespace fidelis {
namespace {

constexpr Duration kAdmissionInterval = 100ms;
constexpr Duration kAuditInterval = 1s;
/// An audit also runs this often without a change, which finds deleted records.
constexpr Duration kFullAuditInterval = 10min;
constexpr Duration kWatermarkInterval = 30s;
constexpr Duration kProbeTimeout = 500ms;

}  // namespace

Status check_survey_coverage(const RecordSurvey& survey, const CatalogSnapshot& snapshot,
                             const NodeRegistry& registry) {
  // The catalog may be old or empty, and it lists machines that were lost long ago.
  std::set<std::string> silent_machines = survey.read_machine_list();
  if (silent_machines.empty()) {
    FIDELIS_TRY(registry.check_first_contact());
    for (const auto& [node_id, node] : snapshot.get_nodes()) {
      silent_machines.insert(node.record.machine());
    }
  }
  const std::set<std::string> machines = survey.list_machines();
  for (const std::string& machine : machines) silent_machines.erase(machine);
  if (machines.size() > kToleratedLossCount && silent_machines.size() <= kToleratedLossCount) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "too few machines have listed their records: machine_count={} "
                    "silent_machines=[{}]",
                    machines.size(), fmt::join(silent_machines, ", "));
}

CatalogGuard::CatalogGuard(const CoordinatorContext& context, EtcdClient& etcd,
                           EtcdSupervisor& supervisor, std::function<bool()> is_leader)
    : context_(context),
      etcd_(etcd),
      supervisor_(supervisor),
      is_leader_(std::move(is_leader)),
      task_(kAdmissionInterval, [this] { run_checks(); }) {
  context.server.add_method<proto::ProbeCatalogRequest>(
      Access::kServerOnly, context.pool,
      [this](const auto& request, ServerCall&) -> Result<proto::Empty> {
        if (request.cold_start_id() != cold_start_id_)
          return make_error(ErrorCode::kUnavailable, "cold_start_id={:016x} is not verified here",
                            request.cold_start_id());
        FIDELIS_TRY(context_.catalog.synchronize_snapshot());
        return proto::Empty();
      });
}

void CatalogGuard::run_checks() {
  if (context_.catalog.is_member_corrupt()) supervisor_.report_corrupt_member();
  if (const uint64_t id = supervisor_.get_cold_start_id(); id != cold_start_id_) {
    context_.catalog.revoke_admission();
    cold_start_id_ = id;
  }
  const Result<uint64_t> epoch = context_.catalog.get_epoch();
  if (!epoch) return;
  const bool is_admitted = context_.catalog.is_admitted(*epoch);
  const TimePoint start = Clock::now();
  if (start < next_check_time_ || (is_admitted && (start < next_audit_time_ || !is_leader_())))
    return;
  const Status status = is_admitted ? audit_records(*epoch) : admit_epoch(*epoch);
  // A check calls every node, so on a large cluster it pauses for as long as it took.
  const TimePoint end = Clock::now();
  next_check_time_ = end + std::min(end - start, kAuditInterval);
  next_audit_time_ = end + kAuditInterval;
  if (!status && status.get_error().message != logged_message_) {
    logged_message_ = status.get_error().message;
    log_info("catalog records are not verified yet: {}", logged_message_);
  }
}

Status CatalogGuard::admit_epoch(uint64_t epoch) {
  if (!is_served_by_peer()) {
    const RecordSurvey survey = context_.event_log.survey_records();
    const SnapshotPointer snapshot = FIDELIS_TRY(compare_with_records(epoch, survey));
    // With kRecoveryKey the catalog refuses requests anyway, and its message is the better one.
    if (snapshot->find_value(kRecoveryKey) == nullptr) {
      FIDELIS_TRY(check_survey_coverage(survey, *snapshot, context_.registry));
    }
  }
  context_.catalog.admit_epoch(epoch);
  log_info("admitted the catalog: revision={}", context_.catalog.get_snapshot()->get_revision());
  return {};
}

bool CatalogGuard::is_served_by_peer() const {
  proto::ProbeCatalogRequest request;
  request.set_cold_start_id(cold_start_id_);
  std::vector<std::future<Result<Reply<proto::Empty>>>> calls;
  for (const std::string& address : context_.session.get_coordinator_addresses()) {
    calls.push_back(context_.session.get_rpc_client().submit_call<proto::Empty>(
        address, request, {.timeout = kProbeTimeout}));
  }
  return std::ranges::any_of(calls, [](auto& call) { return call.get().is_ok(); });
}

Status CatalogGuard::audit_records(uint64_t epoch) {
  const std::vector<proto::HeartbeatRequest> live_nodes = context_.registry.list_live_nodes();
  const auto position = CatalogPosition::from_snapshot(*context_.catalog.get_snapshot());
  uint64_t fingerprint = mix_bits(epoch) ^ position.sequence;
  for (const auto& node : live_nodes) fingerprint = mix_bits(fingerprint ^ node.incarnation_id());
  if (fingerprint == audited_fingerprint_ && Clock::now() < audit_time_ + kFullAuditInterval) {
    update_watermark(position);
    return {};
  }
  const RecordSurvey survey(context_.session.get_rpc_client(), live_nodes);
  const SnapshotPointer snapshot = FIDELIS_TRY(compare_with_records(epoch, survey));
  if (snapshot->find_value(kRecoveryKey) != nullptr) return {};
  FIDELIS_TRY(EventLog::replicate_events(*snapshot, survey));

  // Only now is every event among these machines, which the list promises.
  std::set<std::pair<uint32_t, uint64_t>> disks;
  for (const auto& node : survey.get_nodes()) disks.emplace(node.node_id(), node.disk_id());
  if (disks != listed_disks_ || Clock::now() >= audit_time_ + kFullAuditInterval) {
    FIDELIS_TRY(survey.write_machine_list());
    listed_disks_ = std::move(disks);
  }
  if (survey.get_nodes().size() == live_nodes.size()) audited_fingerprint_ = fingerprint;
  audit_time_ = Clock::now();
  survey_.emplace(survey);
  return {};
}

/// A catalog that keeps changing gets a watermark only now and then, since each costs 7 fsyncs.
void CatalogGuard::update_watermark(CatalogPosition position) {
  const bool is_changing = std::exchange(observed_position_, position) != position;
  if (position.sequence == 0 || position == watermark_ ||
      (is_changing && Clock::now() < watermark_time_ + kWatermarkInterval)) {
    return;
  }
  if (!survey_->write_watermark(position)) return;
  watermark_ = position;
  watermark_time_ = Clock::now();
}

Result<SnapshotPointer> CatalogGuard::compare_with_records(uint64_t epoch,
                                                           const RecordSurvey& survey) {
  const CatalogPosition expected = survey.read_position();
  SnapshotPointer snapshot = FIDELIS_TRY(context_.catalog.synchronize_epoch(epoch));
  if (CatalogPosition::from_snapshot(*snapshot) >= expected ||
      snapshot->find_value(kRecoveryKey) != nullptr) {
    return snapshot;
  }
  const std::string reason = fmt::format(
      "the catalog is behind the records on the nodes: sequence={} revision={}, expected at least "
      "sequence={} revision={}",
      snapshot->get_last_sequence(), snapshot->get_revision(), expected.sequence,
      expected.revision);
  log_error("{}", reason);
  Transaction transaction;
  transaction.require_revision(kRecoveryKey, 0)
      .require_revision(kHeadKey, snapshot->get_mod_revision(kHeadKey))
      .put_value(kRecoveryKey, reason);
  FIDELIS_TRY(etcd_.commit_transaction(transaction));
  return context_.catalog.synchronize_epoch(epoch);
}

}  // namespace fidelis
