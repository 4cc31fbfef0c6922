#include "catalog/catalog_recovery.h"

#include <fmt/format.h>

#include <optional>
#include <tuple>
#include <utility>

#include "base/failpoint.h"
#include "catalog/catalog_guard.h"
#include "catalog/catalog_restoration.h"
#include "catalog/event_history.h"
#include "catalog/omitted_batches.h"
#include "catalog/reachable_nodes.h"

namespace fidelis {
namespace {

/// The next epoch has only what the nodes hold, so this stores the events of the catalog that it
/// replaces, also of a fenced one. Fails if `snapshot` may still have the only copy of an event.
Status save_events(const CatalogSnapshot& snapshot, RecordReplicas& replicas) {
  const RecordSummary& listing = replicas.get_listing();
  const Status status = EventLog::replicate_events(
      snapshot, replicas,
      std::max(get_position(snapshot).epoch_number, listing.highest_fence.epoch_number));
  if (status) return {};
  for (const proto::CatalogEvent& event : list_events(snapshot)) {
    if (listing.event_record_names.contains(make_record_name(event))) continue;
    return make_error(ErrorCode::kUnavailable, "only etcd has the event of sequence={}: {}",
                      event.sequence(), status.get_error().message);
  }
  return {};
}

/// Nodes without any record are those of a new cluster, or of a rack that has lost its disks.
Status check_first_start(EtcdSupervisor& supervisor, const RecordReplicas& replicas) {
  if (replicas.has_records()) return {};
  const std::vector<std::string> addresses = supervisor.probe_awaited_standbys();
  if (addresses.empty()) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the running nodes have empty disks, so the coordinators of "
                    "absent_standbys=[{}] may belong to an existing cluster; start them, or if the "
                    "cluster is new, run `fidelis admin recover-catalog --allow-incomplete`",
                    fmt::join(addresses, ", "));
}

}  // namespace

Result<proto::RecoverCatalogResponse> recover_catalog(const CoordinatorContext& context,
                                                      EtcdClient& etcd, EtcdSupervisor& supervisor,
                                                      VoterCheck& voter_check,
                                                      const proto::RecoverCatalogRequest& request) {
  using Kind = RecoveryStep::Kind;
  FIDELIS_TRY(context.registry.check_first_contact());
  const uint64_t cold_start_id = supervisor.get_cold_start_id();
  // Everything else is read after these two, so a delayed call claims a number that is taken.
  const uint64_t epoch = supervisor.get_voter_set().epoch;
  RecordReplicas replicas = list_recovery_replicas(context);
  Status coverage = check_replica_coverage(context, replicas);
  // A standby receives no heartbeats, so the client must ask another coordinator.
  if (!has_coverage(replicas.list_machines().size(), 0)) return coverage.get_error();
  if (coverage) coverage = check_first_start(supervisor, replicas);
  if (coverage) coverage = check_empty_disks(supervisor, replicas, *context.catalog.get_snapshot());
  const RecordSummary records = replicas.read_summary();
  const Result<VerifiedLoad> load = voter_check.verify_load();
  std::optional<CatalogSummary> catalog;
  if (load) {
    catalog = summarize_catalog(*load->snapshot);
  } else if (!load.has_code(ErrorCode::kCorruption) &&
             (!supervisor.needs_reset() || supervisor.probe_for_leader())) {
    return load.get_error();
  }
  // A first start bootstraps etcd by itself, and the tokens may come from an installation.
  if (coverage && !load && !replicas.has_records() &&
      !has_served(*context.catalog.get_snapshot())) {
    coverage = make_error(ErrorCode::kUnavailable,
                          "the running nodes have empty disks, and this is no first start (a voter "
                          "is absent or has etcd data); start the hosts that have the cluster's "
                          "data, or to begin with an empty catalog, run `fidelis admin "
                          "recover-catalog --allow-incomplete`");
  }
  const Error pending{ErrorCode::kUnavailable, "an empty etcd cluster is starting"};
  if (supervisor.get_voter_set().epoch != epoch) return pending;

  RecoveryStep step =
      plan_recovery(get_epoch_number(epoch), catalog ? &*catalog : nullptr, records);
  proto::RecoverCatalogResponse response;
  bool replaces_current_catalog = false;
  if (step.kind == Kind::kNone &&
      FIDELIS_TRY(can_improve_catalog(context, etcd, replicas, *load->snapshot, request,
                                      records.watermark, response))) {
    hit_failpoint("recovery_after_dry_run");
    replaces_current_catalog = true;
    step = plan_recovery(get_epoch_number(epoch), nullptr, records);
  }
  if (request.allows_incomplete() && step.kind == Kind::kNone && needs_set_reset(replicas)) {
    FIDELIS_TRY(compare_reachable_nodes(context, replicas, kQuorumCount));
    FIDELIS_TRY(save_events(*load->snapshot, replicas));
    FIDELIS_TRY(reset_record_set(*load->snapshot, replicas));
    response.add_warnings("the record set had fewer than 4 writable members, and was replaced");
  }
  if (step.kind == Kind::kNone && context.catalog.is_admitted(load->load_id)) {
    // The nodes that a later epoch has fenced may all be out of reach.
    if (!coverage) FIDELIS_TRY(context.check_epoch());
    return response;
  }
  if (coverage && step.kind != Kind::kNone && !request.allows_incomplete() &&
      context.registry.has_recent_node_start()) {
    // The stripes are restored from the chunks, which may be on machines without any record.
    FIDELIS_TRY(replicas.check_coverage(list_data_holders(replicas.read_machine_record())));
  }
  if (!coverage && !request.allows_incomplete()) {
    // After a power failure the machines start one by one, so the client retries.
    if (step.kind == Kind::kNone || context.registry.has_recent_node_start()) {
      return coverage.get_error();
    }
    FIDELIS_TRY(compare_reachable_nodes(context, replicas, 1));
    return describe_loss(coverage.get_error().message);
  }
  if (request.allows_incomplete() &&
      (step.kind == Kind::kRestore || (step.kind == Kind::kStartEpoch && !coverage))) {
    // The client may have no link to 3 of them.
    FIDELIS_TRY(compare_reachable_nodes(context, replicas, kQuorumCount));
  }
  if (step.kind == Kind::kStartEpoch) {
    FIDELIS_TRY(supervisor.start_epoch(step.epoch_number, [&]() -> Status {
      if (supervisor.get_voter_set().epoch != epoch) return pending;
      Status saved = load ? save_events(*load->snapshot, replicas) : Status();
      if (!saved && !request.allows_incomplete()) return saved;
      if (replaces_current_catalog) FIDELIS_TRY(stop_checked_catalog(context.catalog, etcd, *load));
      return replicas.claim_epoch(step.epoch_number);
    }));
    return pending;
  }
  if (step.kind == Kind::kExtendFence) {
    // The nodes that have the fence already refuse it.
    std::ignore = replicas.claim_epoch(step.epoch_number);
    return pending;
  }
  if (step.kind == Kind::kRestore) {
    Result<proto::RecoverCatalogResponse> outcome =
        restore_catalog(context, etcd, replicas, *load->snapshot, request, records);
    if (outcome.has_code(ErrorCode::kFailedPrecondition)) {
      FIDELIS_TRY(compare_reachable_nodes(context, replicas, 1));
    }
    response = FIDELIS_TRY(std::move(outcome));
    // After a failure the maintenance leader does it, and the warnings still reach the client.
    if (const Result<SnapshotPointer> restored = context.catalog.synchronize_load(load->load_id)) {
      std::ignore = EventLog::replicate_events(**restored, replicas);
      if (request.allows_incomplete() && needs_set_reset(replicas) &&
          !reset_record_set(**restored, replicas)) {
        response.add_warnings("the record set was not replaced; repeat this command");
      }
    }
  }
  if (step.kind == Kind::kNone) {
    FIDELIS_TRY(
        publish_recorded_events(context.catalog, etcd, load->load_id, *load->snapshot, replicas));
  }
  if (!coverage) response.add_warnings(coverage.get_error().message);
  context.catalog.admit_load(load->load_id, cold_start_id);
  return response;
}

}  // namespace fidelis
