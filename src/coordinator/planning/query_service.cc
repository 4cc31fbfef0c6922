#include "coordinator/planning/query_service.h"

#include "base/metrics.h"
#include "coordinator/add_method.h"
#include "coordinator/planning/scan_planner.h"

namespace fidelis {
namespace {

/// About 12 MB, which leaves room in a response for the manifests.
constexpr size_t kMaxResponseSlotCount = 100'000;

proto::BatchSummary summarize_batch(const IndexedBatch& batch, bool includes_sample_names) {
  const proto::Manifest& manifest = *batch.manifest;
  proto::BatchSummary summary;
  summary.set_name(batch.record.batch_name());
  summary.set_attempt_id(batch.record.attempt_id());
  summary.set_sample_count(batch.sample_indexes.size());
  summary.set_withdrawn_sample_count(batch.record.withdrawn_sample_indexes_size());
  summary.set_input_size_bytes(manifest.input_size_bytes());
  summary.set_commit_unix_seconds(batch.record.commit_unix_seconds());
  for (const proto::SiteGroup& group : manifest.site_groups()) {
    summary.set_site_count(summary.site_count() + group.site_count());
  }
  for (const proto::KeyDefinition& key : manifest.format_keys()) {
    summary.add_format_keys(key.name());
  }
  if (includes_sample_names) {
    for (const uint32_t index : batch.sample_indexes) {
      summary.add_sample_names(manifest.sample_names(static_cast<int>(index)));
    }
  }
  return summary;
}

}  // namespace

QueryService::QueryService(const CoordinatorContext& context, MatrixIndexCache& indexes)
    : context_(context), indexes_(indexes) {
  add_method(context, Access::kAnyRole, Audit::kRecorded, *this, &QueryService::plan_scan);
  add_method(context, Access::kAnyRole, Audit::kRecorded, *this, &QueryService::get_slots);
  add_method(context, Access::kAnyRole, Audit::kOmitted, *this, &QueryService::get_stripes);
  add_method(context, Access::kAnyRole, Audit::kOmitted, *this, &QueryService::list_nodes);
  add_method(context, Access::kAnyRole, Audit::kOmitted, *this, &QueryService::list_batches);
}

Result<proto::SerializedPlan> QueryService::plan_scan(const proto::PlanScanRequest& request) {
  static Histogram& latency = get_histogram(
      "fidelis_plan_seconds", "Time to plan a scan, including the catalog revision check");
  const TimePoint start = Clock::now();
  const SnapshotPointer snapshot = FIDELIS_TRY(context_.quorum.read_snapshot());
  const auto index = FIDELIS_TRY(indexes_.get_index(*snapshot));
  proto::SerializedPlan response =
      FIDELIS_TRY(fidelis::plan_scan(*snapshot, *index, request, kMaxResponseSlotCount));
  proto::PlanScanResponse part;
  part.set_revision(snapshot->get_revision());
  context_.registry.add_endpoints(*part.mutable_nodes());
  response.add_parts(part.SerializeAsString());
  latency.record_seconds(get_elapsed_seconds(start));
  return response;
}

Result<proto::BatchPlan> QueryService::get_slots(const proto::GetSlotsRequest& request) {
  const SnapshotPointer snapshot = FIDELIS_TRY(context_.quorum.read_snapshot());
  const auto index = FIDELIS_TRY(indexes_.get_index(*snapshot));
  return list_slots(*snapshot, *index, request, kMaxResponseSlotCount);
}

Result<proto::GetStripesResponse> QueryService::get_stripes(
    const proto::GetStripesRequest& request) {
  const SnapshotPointer snapshot = FIDELIS_TRY(context_.quorum.read_snapshot());
  const Batch* batch = snapshot->find_batch(request.attempt_id());
  if (batch != nullptr && batch->record.state() == proto::BATCH_STATE_WITHDRAWN) {
    return make_error(ErrorCode::kNotFound, "batch \"{}\" has been withdrawn",
                      batch->record.batch_name());
  }
  proto::GetStripesResponse response;
  size_t size_bytes = 0;
  for (const uint32_t stripe_index : request.stripe_indexes()) {
    const StoredStripe* stripe = batch != nullptr ? batch->find_stripe(stripe_index) : nullptr;
    if (stripe == nullptr) {
      return make_error(ErrorCode::kNotFound, "unknown stripe: attempt_id={:016x} stripe_index={}",
                        request.attempt_id(), stripe_index);
    }
    size_bytes += stripe->serialized_stripe.size();
    if (size_bytes > kMaxMessageBytes) {
      return make_error(ErrorCode::kInvalidArgument, "stripe_count={} exceeds one response",
                        request.stripe_indexes_size());
    }
    *response.add_stripes() = stripe->parse_stripe();
  }
  context_.registry.add_endpoints(*response.mutable_nodes());
  return response;
}

Result<proto::ListNodesResponse> QueryService::list_nodes(const proto::ListNodesRequest&) {
  FIDELIS_TRY(context_.quorum.read_snapshot());
  proto::ListNodesResponse response;
  context_.registry.add_endpoints(*response.mutable_nodes());
  return response;
}

Result<proto::ListBatchesResponse> QueryService::list_batches(
    const proto::ListBatchesRequest& request) {
  const SnapshotPointer snapshot = FIDELIS_TRY(context_.quorum.read_snapshot());
  const auto index = FIDELIS_TRY(indexes_.get_index(*snapshot));
  const BatchSet& set = *FIDELIS_TRY(index->get_batch_set(request.freeze_name()));
  proto::ListBatchesResponse response;
  for (const IndexedBatch* batch : FIDELIS_TRY(set.select_batches(request.batch_names()))) {
    *response.add_batches() = summarize_batch(*batch, request.includes_sample_names());
  }
  return response;
}

}  // namespace fidelis
