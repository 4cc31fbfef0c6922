#include "coordinator/planning/query_service.h"

#include "base/metrics.h"
#include "catalog/catalog_keys.h"
#include "catalog/restripe_state.h"
#include "catalog/withdrawal.h"
#include "coordinator/add_method.h"
#include "coordinator/planning/freeze_density.h"
#include "coordinator/planning/query_snapshot.h"
#include "coordinator/planning/sample_selection.h"
#include "coordinator/planning/scan_planner.h"
#include "coordinator/planning/snapshot_check.h"
#include "model/declaration_lines.h"
#include "model/sample_runs.h"
#include "proto/maintenance.pb.h"

namespace fidelis {
namespace {

/// About 12 MB.
constexpr size_t kMaxResponseSlotCount = 100'000;

proto::BatchSummary summarize_batch(const IndexedBatch& batch) {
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
  const RenamedKeys renamed(manifest, batch.naming_line_indexes);
  for (const proto::KeyDefinition& key : manifest.format_keys()) {
    if (!key.name().empty()) summary.add_format_keys(renamed.get_name(key.name()));
  }
  summary.set_unlisted_policy(manifest.unlisted_policy());
  summary.set_callable_range_count(count_callable_ranges(manifest));
  summary.set_manifest_digest(batch.manifest_digest);
  *summary.mutable_sample_runs() = encode_sample_runs(batch.sample_indexes);
  return summary;
}

/// Returns the stripes that `request` names, with each replaced one's successors in its stead.
Result<std::vector<uint32_t>> list_requested_stripes(const CatalogSnapshot& snapshot,
                                                     MatrixIndexCache& indexes,
                                                     const proto::GetStripesRequest& request) {
  std::vector<uint32_t> stripe_indexes(request.stripe_indexes().begin(),
                                       request.stripe_indexes().end());
  const Batch* batch = snapshot.find_batch(request.attempt_id());
  if (batch == nullptr || !batch->is_committed() || batch->record.issued_stripe_count() == 0)
    return stripe_indexes;
  const auto index = FIDELIS_TRY(indexes.get_index(snapshot));
  const BatchIndex& batch_index = *index->find_batch(request.attempt_id())->index;
  std::set<uint32_t> replaced_indexes;
  std::set<uint32_t> successor_indexes;
  for (const auto& slot : request.slots()) {
    if (find_current_stripe(*batch, slot.stripe_index()) != nullptr) continue;
    const std::optional<SlotPosition> position = batch_index.find_slot(
        slot.site_group_index(),
        slot.has_sample_group_index() ? std::optional(slot.sample_group_index()) : std::nullopt);
    if (!position) continue;
    replaced_indexes.insert(slot.stripe_index());
    successor_indexes.insert(position->stripe_index);
  }
  std::erase_if(stripe_indexes, [&](uint32_t stripe_index) {
    return replaced_indexes.contains(stripe_index) || successor_indexes.contains(stripe_index);
  });
  stripe_indexes.insert(stripe_indexes.end(), successor_indexes.begin(), successor_indexes.end());
  return stripe_indexes;
}

/// A failure is ignored, since the client reports its next miss too.
void request_erasure_interval(RpcClient& rpc_client, const CatalogSnapshot& snapshot,
                              const proto::GetStripesRequest& stripes_request) {
  const auto leader = snapshot.parse_value<proto::MaintenanceLeader>(kMaintenanceLeaderKey);
  if (leader.address().empty()) return;
  proto::ExtendErasureIntervalRequest request;
  request.set_attempt_id(stripes_request.attempt_id());
  request.set_follow_milliseconds(stripes_request.follow_milliseconds());
  request.set_is_forwarded(true);
  rpc_client.start_raw_call(leader.address(), request, {}, [](const auto&) {});
}

}  // namespace

QueryService::QueryService(const CoordinatorContext& context, MatrixIndexCache& indexes)
    : context_(context), indexes_(indexes), endpoints_(context.registry) {
  add_method(context, Access::kAnyRole, Audit::kRecorded, *this, &QueryService::plan_scan);
  add_method(context, Access::kAnyRole, Audit::kRecorded, *this, &QueryService::get_slots);
  add_method(context, Access::kAnyRole, Audit::kRecorded, *this, &QueryService::get_grants);
  add_method(context, Access::kIngesterOrAbove, Audit::kRecorded, *this,
             &QueryService::get_site_grant);
  add_method(context, Access::kAnyRole, Audit::kOmitted, *this, &QueryService::get_stripes);
  add_method(context, Access::kAnyRole, Audit::kOmitted, *this, &QueryService::check_snapshot);
  add_method(context, Access::kAnyRole, Audit::kOmitted, *this, &QueryService::list_nodes);
  add_method(context, Access::kAnyRole, Audit::kRecorded, *this, &QueryService::list_batches);
  add_method(context, Access::kAnyRole, Audit::kOmitted, *this, &QueryService::list_contigs);
  add_method(context, Access::kAnyRole, Audit::kOmitted, *this, &QueryService::get_site_density);
  add_method(context, Access::kAnyRole, Audit::kRecorded, *this, &QueryService::find_samples);
  add_method(context, Access::kAnyRole, Audit::kRecorded, *this,
             &QueryService::find_unknown_samples);
  add_method(context, Access::kAnyRole, Audit::kRecorded, *this, &QueryService::get_manifest_parts);
}

Result<std::shared_ptr<const MatrixIndex>> QueryService::read_index(const ServerCall& call) {
  const SnapshotPointer snapshot =
      FIDELIS_TRY(context_.quorum.read_snapshot(call.get_arrival_time()));
  return indexes_.get_index(*snapshot);
}

Result<proto::SerializedPlan> QueryService::plan_scan(const proto::PlanScanRequest& request,
                                                      const ServerCall& call) {
  static Histogram& latency = get_histogram(
      "fidelis_plan_seconds", "Time to plan a scan, including the catalog revision check");
  const TimePoint start = Clock::now();
  const SnapshotPointer snapshot =
      FIDELIS_TRY(context_.quorum.read_snapshot(call.get_arrival_time()));
  const auto index = FIDELIS_TRY(indexes_.get_index(*snapshot));
  const GrantIssuer issuer = FIDELIS_TRY(GrantIssuer::create_issuer(*snapshot, call.get_peer()));
  FIDELIS_TRY(fidelis::check_snapshot(*index, request.snapshot_token()));
  proto::SerializedPlan response = FIDELIS_TRY(fidelis::plan_scan(
      *snapshot, *index, request, kMaxResponseSlotCount, &manifest_parts_, issuer));
  proto::PlanScanResponse part;
  part.set_revision(snapshot->get_revision());
  response.add_parts(part.SerializeAsString());
  response.add_parts(endpoints_.serialize_nodes(snapshot->get_revision()));
  latency.record_seconds(get_elapsed_seconds(start));
  return response;
}

Result<proto::BatchPlan> QueryService::get_slots(const proto::GetSlotsRequest& request,
                                                 const ServerCall& call) {
  const SnapshotPointer snapshot =
      FIDELIS_TRY(context_.quorum.read_snapshot(call.get_arrival_time()));
  const auto index = FIDELIS_TRY(indexes_.get_index(*snapshot));
  const GrantIssuer issuer = FIDELIS_TRY(GrantIssuer::create_issuer(*snapshot, call.get_peer()));
  proto::BatchPlan plan =
      FIDELIS_TRY(list_slots(*snapshot, *index, request, kMaxResponseSlotCount, issuer));
  plan.set_withdrawal_digest(compute_withdrawal_digest(*snapshot));
  return plan;
}

Result<proto::GetGrantsResponse> QueryService::get_grants(const proto::GetGrantsRequest& request,
                                                          const ServerCall& call) {
  const SnapshotPointer snapshot =
      FIDELIS_TRY(context_.quorum.read_snapshot(call.get_arrival_time()));
  const auto index = FIDELIS_TRY(indexes_.get_index(*snapshot));
  const GrantIssuer issuer = FIDELIS_TRY(GrantIssuer::create_issuer(*snapshot, call.get_peer()));
  proto::GetGrantsResponse response = FIDELIS_TRY(renew_grants(*snapshot, *index, request, issuer));
  response.set_withdrawal_digest(compute_withdrawal_digest(*snapshot));
  return response;
}

Result<proto::Empty> QueryService::check_snapshot(const proto::CheckSnapshotRequest& request,
                                                  const ServerCall& call) {
  const auto index = FIDELIS_TRY(read_index(call));
  FIDELIS_TRY(fidelis::check_snapshot(*index, request));
  return proto::Empty();
}

Result<proto::GetGrantsResponse> QueryService::get_site_grant(
    const proto::GetSiteGrantRequest& request, const ServerCall& call) {
  const SnapshotPointer snapshot =
      FIDELIS_TRY(context_.quorum.read_snapshot(call.get_arrival_time()));
  const Batch* batch = snapshot->find_batch(request.attempt_id());
  // The record of a restore gets its withdrawals only with the commit.
  const bool is_readable =
      batch != nullptr && (batch->is_committed() ||
                           snapshot->find_value(PartKeys(request.attempt_id()).plan) != nullptr);
  const StoredStripe* stripe =
      is_readable ? find_current_stripe(*batch, request.stripe_index()) : nullptr;
  if (stripe == nullptr) {
    return make_error(ErrorCode::kNotFound, "unknown stripe: attempt_id={:016x} stripe_index={}",
                      request.attempt_id(), request.stripe_index());
  }
  std::vector<SlotPosition> positions;
  for (uint32_t slot_index = 0; slot_index < stripe->data_slots.size(); ++slot_index) {
    if (stripe->data_slots[slot_index].is_site) {
      positions.push_back({request.stripe_index(), slot_index});
    }
  }
  proto::GetGrantsResponse response;
  FIDELIS_TRY(GrantIssuer::create_issuer(*snapshot, call.get_peer()))
      .add_grants(*batch, make_info_redaction(*batch->manifest, batch->record), positions,
                  *response.mutable_grants());
  return response;
}

Result<proto::GetStripesResponse> QueryService::get_stripes(const proto::GetStripesRequest& request,
                                                            const ServerCall& call) {
  const SnapshotPointer snapshot =
      FIDELIS_TRY(context_.quorum.read_snapshot(call.get_arrival_time()));
  const Batch* batch = snapshot->find_batch(request.attempt_id());
  if (batch != nullptr && batch->record.state() == proto::BATCH_STATE_WITHDRAWN) {
    return make_error(ErrorCode::kNotFound, "batch \"{}\" has been withdrawn",
                      batch->record.batch_name());
  }
  if (batch != nullptr && request.follow_milliseconds() != 0)
    request_erasure_interval(context_.session.get_rpc_client(), *snapshot, request);
  proto::GetStripesResponse response;
  size_t size_bytes = 0;
  std::unordered_set<uint32_t> listed_indexes;
  for (const uint32_t stripe_index :
       FIDELIS_TRY(list_requested_stripes(*snapshot, indexes_, request))) {
    const StoredStripe* stripe = batch != nullptr ? batch->find_stripe(stripe_index) : nullptr;
    if (stripe == nullptr) {
      return make_error(ErrorCode::kNotFound, "unknown stripe: attempt_id={:016x} stripe_index={}",
                        request.attempt_id(), stripe_index);
    }
    if (!listed_indexes.insert(stripe_index).second) {
      return make_error(ErrorCode::kInvalidArgument, "stripe_indexes repeats stripe_index={}",
                        stripe_index);
    }
    size_bytes += stripe->serialized_stripe.size();
    if (size_bytes > kMaxMessageBytes) {
      return make_error(ErrorCode::kInvalidArgument, "stripe_count={} exceeds one response",
                        request.stripe_indexes_size());
    }
    *response.add_stripes() = stripe->parse_stripe();
  }
  response.set_withdrawal_digest(compute_withdrawal_digest(*snapshot));
  context_.registry.add_endpoints(*response.mutable_nodes());
  return response;
}

Result<proto::ListNodesResponse> QueryService::list_nodes(const proto::ListNodesRequest&,
                                                          const ServerCall& call) {
  FIDELIS_TRY(context_.quorum.read_snapshot(call.get_arrival_time()));
  proto::ListNodesResponse response;
  context_.registry.add_endpoints(*response.mutable_nodes());
  return response;
}

Result<proto::ListBatchesResponse> QueryService::list_batches(
    const proto::ListBatchesRequest& request, const ServerCall& call) {
  const auto index = FIDELIS_TRY(read_index(call));
  const BatchSet& set = *FIDELIS_TRY(index->get_batch_set(request.freeze_name()));
  proto::ListBatchesResponse response;
  for (const IndexedBatch* batch : FIDELIS_TRY(set.select_batches(request.batch_names()))) {
    *response.add_batches() = summarize_batch(*batch);
  }
  return response;
}

Result<proto::ListContigsResponse> QueryService::list_contigs(
    const proto::ListContigsRequest& request, const ServerCall& call) {
  const auto index = FIDELIS_TRY(read_index(call));
  const BatchSet& set = *FIDELIS_TRY(index->get_batch_set(request.freeze_name()));
  proto::ListContigsResponse response;
  response.mutable_contigs()->Assign(set.contigs.begin(), set.contigs.end());
  for (const std::string& name : list_assembly_names(set)) response.add_assembly_names(name);
  *response.mutable_query_snapshot() = make_query_snapshot(*index, set);
  return response;
}

Result<proto::GetSiteDensityResponse> QueryService::get_site_density(
    const proto::GetSiteDensityRequest& request, const ServerCall& call) {
  const auto index = FIDELIS_TRY(read_index(call));
  return find_site_density(*index, request);
}

Result<proto::LocatedSamples> QueryService::find_samples(const proto::FindSamplesRequest& request,
                                                         const ServerCall& call) {
  const auto index = FIDELIS_TRY(read_index(call));
  return fidelis::find_samples(*index, request);
}

Result<proto::FindUnknownSamplesResponse> QueryService::find_unknown_samples(
    const proto::FindUnknownSamplesRequest& request, const ServerCall& call) {
  const auto index = FIDELIS_TRY(read_index(call));
  return fidelis::find_unknown_samples(*index, request);
}

Result<proto::GetManifestPartsResponse> QueryService::get_manifest_parts(
    const proto::GetManifestPartsRequest& request, const ServerCall& call) {
  const auto index = FIDELIS_TRY(read_index(call));
  return manifest_parts_.encode_parts(*index, request, kManifestResponseBytes);
}

}  // namespace fidelis
