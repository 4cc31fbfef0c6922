#include "coordinator/backup/restripe_service.h"

#include "base/failpoint.h"
#include "base/log.h"
#include "catalog/batch_transitions.h"
#include "catalog/catalog_keys.h"
#include "catalog/restripe_state.h"
#include "coordinator/add_method.h"
#include "coordinator/backup/restripe_checks.h"
#include "coordinator/ingest/part_transitions.h"
#include "coordinator/ingest/stripe_confirmation.h"
#include "coordinator/planning/batch_index.h"
#include "reed_solomon/reed_solomon.h"

namespace fidelis {
namespace {

bool has_unerased_stripe(const Batch& batch) {
  const proto::BatchRecord& record = batch.record;
  for (uint32_t index = 0; index < batch.stripes.size(); ++index) {
    const StoredStripe* stripe = find_current_stripe(batch, index);
    if (stripe != nullptr &&
        (std::cmp_less(stripe->has_redacted_fields ? stripe->erased_sample_count : 0,
                       record.withdrawn_sample_indexes_size()) ||
         std::cmp_less(stripe->erased_info_key_count, record.erased_info_keys_size()))) {
      return true;
    }
  }
  return false;
}

bool has_committed_restripe(const Batch* batch, uint64_t writer_id) {
  return batch != nullptr && batch->is_committed() && batch->record.has_current_stripes() &&
         batch->record.current_stripes().writer_id() == writer_id;
}

}  // namespace

RestripeService::RestripeService(const CoordinatorContext& context, const ClusterPlacer& placer)
    : context_(context), placer_(placer) {
  constexpr Access kAccess = Access::kAdminOrServer;
  add_method(context, kAccess, Audit::kOmitted, *this, &RestripeService::plan_restripe);
  add_method(context, kAccess, Audit::kRecorded, *this, &RestripeService::begin_restripe);
  add_method(context, kAccess, Audit::kOmitted, *this, &RestripeService::renew_restripe);
  add_method(context, kAccess, Audit::kRecorded, *this, &RestripeService::commit_restripe);
  add_method(context, kAccess, Audit::kRecorded, *this, &RestripeService::cancel_restripe);
}

std::vector<PlacementNode> RestripeService::list_placement_nodes(
    const CatalogSnapshot& snapshot) const {
  return make_placement_nodes(context_.registry.list_nodes(), snapshot);
}

Result<proto::PlanRestripeResponse> RestripeService::plan_restripe(
    const proto::PlanRestripeRequest& request) {
  const SnapshotPointer snapshot = FIDELIS_TRY(context_.catalog.synchronize_snapshot());
  const Batch* batch = snapshot->find_batch(request.attempt_id());
  if (batch == nullptr || !batch->is_committed()) {
    return make_error(ErrorCode::kNotFound, "no committed batch has attempt_id={:016x}",
                      request.attempt_id());
  }
  proto::PlanRestripeResponse response;
  response.set_data_slot_count(placer_.choose_data_slot_count(has_unerased_stripe(*batch)));
  response.set_first_stripe_index(count_issued_stripes(*batch));
  return response;
}

Result<proto::Empty> RestripeService::begin_restripe(const proto::BeginRestripeRequest& request) {
  const proto::StripeRange& range = request.stripes();
  if (range.writer_id() == 0 || range.end_stripe_index() <= range.first_stripe_index()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid range: writer_id={:016x} first_stripe_index={} end_stripe_index={}",
                      range.writer_id(), range.first_stripe_index(), range.end_stripe_index());
  }
  FIDELIS_TRY(BatchIndex::check_stripe_index(range.end_stripe_index() - 1));
  FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) -> Status {
    const Batch* batch = snapshot.find_batch(request.attempt_id());
    if (batch != nullptr && batch->record.restripe().stripes().writer_id() == range.writer_id())
      return {};
    if (batch == nullptr || !batch->is_committed() || batch->manifest->stripe_count() == 0 ||
        range.first_stripe_index() != count_issued_stripes(*batch)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the batch of attempt_id={:016x} has changed since the plan; run the "
                        "restripe again",
                        request.attempt_id());
    }
    const Status capacity = placer_.check_ingest_capacity(
        request.data_slot_count() + kParitySlotCount, has_unerased_stripe(*batch));
    // Another coordinator may have later heartbeats.
    if (!capacity) return Error{ErrorCode::kUnavailable, capacity.get_error().message};
    proto::BatchRecord record = batch->record;
    Transaction transaction;
    if (record.has_restripe()) add_restripe_cancellation(record, transaction);
    proto::Restripe& restripe = *record.mutable_restripe();
    *restripe.mutable_stripes() = range;
    restripe.set_withdrawn_sample_count(record.withdrawn_sample_indexes_size());
    restripe.set_erased_info_key_count(record.erased_info_keys_size());
    restripe.set_has_unerased_sources(request.has_restored_chunks() || has_unerased_stripe(*batch));
    record.set_issued_stripe_count(range.end_stripe_index());
    add_record_change(*batch, record, transaction);
    FIDELIS_TRY(context_.event_log.append_event(snapshot, std::move(transaction)));
    hit_failpoint("restripe_after_begin");
    return {};
  }));
  // No chunk is written before a recovery would know its index.
  FIDELIS_TRY(context_.event_log.replicate_events());
  return proto::Empty();
}

Result<proto::Empty> RestripeService::renew_restripe(const proto::RenewRestripeRequest& request) {
  FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) -> Status {
    if (has_committed_restripe(snapshot.find_batch(request.attempt_id()), request.writer_id()))
      return {};
    const Batch& batch =
        *FIDELIS_TRY(get_restriping_batch(snapshot, request.attempt_id(), request.writer_id()));
    FIDELIS_TRY(context_.catalog.commit_transaction(
        require_writable_batch(batch).put_value(make_lease_key(request.attempt_id()), "")));
    return {};
  }));
  return proto::Empty();
}

Result<proto::CommitRestripeResponse> RestripeService::commit_restripe(
    const proto::CommitRestripeRequest& request) {
  const uint64_t attempt_id = request.attempt_id();
  proto::CommitRestripeResponse response;
  FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) -> Status {
    if (has_committed_restripe(snapshot.find_batch(attempt_id), request.writer_id())) return {};
    const Batch& batch =
        *FIDELIS_TRY(get_restriping_batch(snapshot, attempt_id, request.writer_id()));
    const Batch restriped = FIDELIS_TRY(apply_restripe(batch));
    const std::vector<PlacementNode> nodes = list_placement_nodes(snapshot);
    response.set_incomplete_stripe_count(FIDELIS_TRY(count_incomplete_stripes(
        batch, restriped, list_failure_domains(nodes, context_.registry),
        StripeCapacity::measure_capacity(nodes),
        request.has_min_rack_margin() ? std::optional(request.min_rack_margin()) : std::nullopt)));
    if (response.incomplete_stripe_count() != 0) return {};
    FIDELIS_TRY(check_restriped_content(
        batch, restriped, {request.restored_digests().begin(), request.restored_digests().end()}));
    FIDELIS_TRY(confirm_primaries(context_, restriped));
    Transaction transaction;
    add_record_change(batch, restriped.record, transaction);
    transaction.delete_key(make_lease_key(attempt_id))
        .delete_prefix(make_placement_prefix(attempt_id));
    const uint32_t first_index = restriped.record.current_stripes().first_stripe_index();
    hit_failpoint("restripe_before_transaction");
    FIDELIS_TRY(context_.event_log.append_event(
        snapshot, std::move(transaction),
        {{make_stripe_key(attempt_id, 0), make_stripe_key(attempt_id, first_index)}}));
    hit_failpoint("restripe_after_transaction");
    log_info("restriped batch_name={} first_stripe_index={}", batch.record.batch_name(),
             first_index);
    return {};
  }));
  if (response.incomplete_stripe_count() == 0) FIDELIS_TRY(context_.event_log.replicate_events());
  return response;
}

Result<proto::Empty> RestripeService::cancel_restripe(const proto::CancelRestripeRequest& request) {
  FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) -> Status {
    const Batch* batch = snapshot.find_batch(request.attempt_id());
    if (batch == nullptr || !batch->record.has_restripe() ||
        batch->record.restripe().stripes().writer_id() != request.writer_id()) {
      return {};
    }
    return commit_restripe_cancellation(context_, snapshot, *batch, {});
  }));
  FIDELIS_TRY(context_.event_log.replicate_events());
  return proto::Empty();
}

}  // namespace fidelis
