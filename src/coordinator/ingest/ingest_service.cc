#include "coordinator/ingest/ingest_service.h"

#include "base/failpoint.h"
#include "catalog/attempt_evidence.h"
#include "catalog/batch_transitions.h"
#include "catalog/catalog_keys.h"
#include "catalog/restripe_state.h"
#include "catalog/withdrawal_migration.h"
#include "coordinator/add_method.h"
#include "coordinator/ingest/batch_conflicts.h"
#include "coordinator/ingest/batch_publication.h"
#include "coordinator/ingest/part_transitions.h"
#include "coordinator/ingest/placed_content.h"
#include "coordinator/ingest/stripe_confirmation.h"
#include "coordinator/planning/grant_issuer.h"
#include "maintenance/maintenance_keys.h"
#include "maintenance/placement/stripe_placer.h"
#include "model/disk_speed.h"
#include "model/manifest_encoding.h"
#include "model/part_limits.h"
#include "model/record_span.h"
#include "model/stripe_record.h"

namespace fidelis {
namespace {

static_assert(kMaxManifestFrameBytes + (1 << 20) <= kMaxAttachmentBytes);

Status check_new_stripe(const proto::Stripe& stripe) {
  FIDELIS_TRY(validate_stripe(stripe));
  if (!stripe.sparse_slots().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the new stripe_index={} has sparse slots",
                      stripe.stripe_index());
  }
  return BatchIndex::check_stripe_index(stripe.stripe_index());
}

/// As get_writable_batch(). Errors: also kPermissionDenied for an ingester's write to a restripe.
Result<const Batch*> authorize_new_stripe(const CatalogSnapshot& snapshot,
                                          const proto::Stripe& stripe, const PeerIdentity& peer) {
  const Batch* batch = FIDELIS_TRY(get_writable_batch(snapshot, stripe));
  if (batch->is_ingesting() || peer.role != Role::kIngester) return batch;
  return make_error(ErrorCode::kPermissionDenied, "a restripe of batch \"{}\" needs the admin role",
                    batch->record.batch_name());
}

/// The catalog may hold the rerun of a killed client, which its request must not replace.
Status check_connected(const ServerCall& call, uint64_t attempt_id) {
  if (!call.is_cancelled()) return {};
  return make_error(ErrorCode::kCancelled, "the client of attempt_id={:016x} has disconnected",
                    attempt_id);
}

/// Returns the digest of what `request` would repeat: the batch or one of its parts.
Result<std::string> get_committed_digest(const proto::Manifest& committed,
                                         const proto::BeginIngestRequest& request) {
  if (request.part_count() == 0) return committed.content_digest();
  if (std::cmp_equal(request.part_count(), committed.part_digests_size())) {
    return committed.part_digests(static_cast<int>(request.part_index()));
  }
  return make_error(ErrorCode::kAlreadyExists,
                    "batch \"{}\" already exists, and was not ingested in {} parts",
                    committed.batch_name(), request.part_count());
}

/// A batch whose samples are all withdrawn contributes no rows, so it needs no check.
const Batch* find_unchecked_batch(const CatalogSnapshot& snapshot,
                                  const proto::CommitBatchRequest& request) {
  for (const Batch* batch : snapshot.list_committed_batches()) {
    if (batch->record.withdrawn_sample_indexes_size() < batch->manifest->sample_names_size() &&
        std::ranges::count(request.checked_attempt_ids(), batch->record.attempt_id()) == 0) {
      return batch;
    }
  }
  return nullptr;
}

}  // namespace

IngestService::IngestService(const CoordinatorContext& context, MatrixIndexCache& indexes,
                             ClusterPlacer& placer)
    : context_(context),
      indexes_(indexes),
      placer_(placer),
      part_service_(context),
      renewal_limiter_(context.config.ingest_timeout / 6),
      expiry_(context) {
  constexpr Access kAccess = Access::kIngesterOrAbove;
  context.server.add_method<proto::BeginIngestRequest>(
      kAccess, context.pool,
      [this](const auto& request, ServerCall& call) -> Result<proto::BeginIngestResponse> {
        FIDELIS_TRY(context_.audit_request(call.get_peer(), request));
        return begin_ingest(request, call);
      });
  add_method(context, kAccess, Audit::kOmitted, *this, &IngestService::renew_ingest);
  add_method(context, kAccess, Audit::kOmitted, *this, &IngestService::place_stripe);
  add_method(context, kAccess, Audit::kOmitted, *this, &IngestService::record_stripe);
  add_method(context, kAccess, Audit::kRecorded, *this, &IngestService::commit_batch);
  add_method(context, kAccess, Audit::kRecorded, *this, &IngestService::abort_ingest);
}

Result<proto::BeginIngestResponse> IngestService::begin_ingest(
    const proto::BeginIngestRequest& request, const ServerCall& call) {
  const proto::Manifest& manifest = request.manifest();
  FIDELIS_TRY(check_name("batch", manifest.batch_name()));
  if (manifest.attempt_id() == 0) return make_error(ErrorCode::kInvalidArgument, "attempt_id=0");
  if (request.part_count() != 0) {
    FIDELIS_TRY(check_part_number(int64_t{request.part_index()} + 1, request.part_count()));
  }
  // An attempt that is refused after its record was created holds no name, and expires.
  return retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) {
    return attempt_begin(snapshot, request, call);
  });
}

Result<proto::BeginIngestResponse> IngestService::attempt_begin(
    const CatalogSnapshot& snapshot, const proto::BeginIngestRequest& request,
    const ServerCall& call) {
  const proto::Manifest& manifest = request.manifest();
  proto::BeginIngestResponse response;
  const auto index = FIDELIS_TRY(indexes_.get_index(snapshot));
  const BatchSet& stored = *FIDELIS_TRY(index->get_batch_set(""));
  response.mutable_format_keys()->Assign(stored.format_keys.begin(), stored.format_keys.end());
  response.mutable_info_keys()->Assign(stored.info_keys.begin(), stored.info_keys.end());
  response.set_machine_count(placer_.measure_capacity().machine_count);
  response.set_max_data_slot_count(placer_.choose_data_slot_count());
  google::protobuf::RepeatedPtrField<proto::NodeEndpoint> endpoints;
  context_.registry.add_endpoints(endpoints);
  response.set_has_rotating_disks(has_rotating_majority(endpoints));
  if (const Batch* committed = snapshot.find_committed_batch(manifest.batch_name())) {
    response.set_committed_attempt_id(committed->record.attempt_id());
    response.set_committed_content_digest(
        FIDELIS_TRY(get_committed_digest(*committed->manifest, request)));
    return response;
  }
  FIDELIS_TRY(check_batch_conflicts(manifest, snapshot, *index));
  // The commit need not repeat this: a reserved name is in no batch, and cannot be withdrawn.
  if (!request.allows_reused_names()) {
    FIDELIS_TRY(migrate_withdrawn_names(context_, snapshot));
    FIDELIS_TRY(check_reused_names(manifest, snapshot));
  }
  if (const Batch* reserved = find_reserved_batch(snapshot, manifest.batch_name())) {
    std::optional<PartSet> parts = PartSet::load_parts(snapshot, reserved->record.attempt_id());
    const auto part_index =
        request.part_count() != 0 ? std::optional(request.part_index()) : std::nullopt;
    if (parts && parts->has_other_parts(part_index)) {
      FIDELIS_TRY(check_part_request(*reserved, *parts, request));
      FIDELIS_TRY(join_attempt(snapshot, std::move(*parts), request, call, response));
      return response;
    }
  }
  FIDELIS_TRY(check_capacity());
  FIDELIS_TRY(reserve_names(snapshot, request, call, response.max_data_slot_count()));
  response.set_attempt_id(manifest.attempt_id());
  return response;
}

Status IngestService::check_capacity() const {
  FIDELIS_TRY(check_replaced_disks(context_));
  Status capacity = placer_.check_ingest_capacity();
  if (capacity || std::ranges::all_of(context_.registry.list_nodes(), &NodeStatus::is_live)) {
    return capacity;
  }
  // This coordinator may be the only one that misses heartbeats, after a start, a pause or a
  // partition. A retryable error makes the client ask the others.
  return Error{ErrorCode::kUnavailable, capacity.get_error().message};
}

Status IngestService::join_attempt(const CatalogSnapshot& snapshot, PartSet parts,
                                   const proto::BeginIngestRequest& request, const ServerCall& call,
                                   proto::BeginIngestResponse& response) {
  response.set_attempt_id(parts.attempt_id);
  if (const auto finished = parts.finished_parts.find(request.part_index());
      finished != parts.finished_parts.end()) {
    response.set_finished_part_digest(finished->second.content_digest());
    response.set_finished_writer_id(finished->second.writer().writer_id());
    // The write restarts the retention of the parts.
    Transaction transaction;
    parts.add_allocation_change(transaction.set_response(response.SerializeAsString()));
    FIDELIS_TRY(context_.catalog.commit_transaction(std::move(transaction)));
    return {};
  }
  const uint64_t writer_id = request.manifest().attempt_id();
  if (parts.find_writer(writer_id) != nullptr) return {};
  FIDELIS_TRY(check_capacity());
  FIDELIS_TRY(check_connected(call, writer_id));
  Transaction transaction;
  // The request has created an attempt of its own if another part won the reservation.
  if (const Batch* own = snapshot.find_batch(writer_id);
      own != nullptr && own->is_ingesting() && !own->record.has_manifest()) {
    add_batch_removal(*own, proto::BATCH_STATE_ABORTED, "it joined another attempt", transaction);
  }
  add_stripe_width(parts.attempt_id, response.max_data_slot_count(), transaction);
  add_writer(std::move(parts), request, transaction.set_response(response.SerializeAsString()));
  FIDELIS_TRY(context_.catalog.commit_transaction(std::move(transaction)));
  return {};
}

/// The names do not fit in one transaction. So the attempt is created first and owns the pages
/// that follow, and one compare-and-swap of the head then makes the reservation.
Status IngestService::reserve_names(const CatalogSnapshot& snapshot,
                                    const proto::BeginIngestRequest& request,
                                    const ServerCall& call, uint32_t data_slot_count) {
  const proto::Manifest& manifest = request.manifest();
  const uint64_t attempt_id = manifest.attempt_id();
  Batch batch;
  if (snapshot.find_batch(attempt_id) != nullptr) {
    batch = *FIDELIS_TRY(get_ingesting_batch(snapshot, attempt_id));
    if (batch.record.batch_name() != manifest.batch_name()) {
      return make_error(ErrorCode::kAlreadyExists, "attempt_id={:016x} belongs to batch \"{}\"",
                        attempt_id, batch.record.batch_name());
    }
    if (batch.record.has_manifest()) return {};
  } else {
    batch.record.set_attempt_id(attempt_id);
    batch.record.set_batch_name(manifest.batch_name());
    batch.record.set_state(proto::BATCH_STATE_INGESTING);
    Transaction creation;
    add_record_change(batch, batch.record, creation.put_value(make_lease_key(attempt_id), ""));
    batch.mod_revision = FIDELIS_TRY(context_.catalog.commit_transaction(std::move(creation)));
  }
  *batch.record.mutable_manifest() = FIDELIS_TRY(write_manifest(context_.catalog, manifest));
  hit_failpoint("begin_before_transaction");
  FIDELIS_TRY(check_connected(call, attempt_id));

  Transaction reservation;
  add_record_change(batch, batch.record, reservation);
  add_stripe_width(attempt_id, data_slot_count, reservation);
  if (request.part_count() != 0) add_first_part(batch.record, request, reservation);
  if (const Batch* other = find_reserved_batch(snapshot, manifest.batch_name())) {
    if (const auto parts = PartSet::load_parts(snapshot, other->record.attempt_id())) {
      parts->add_guards(reservation);
    }
    add_batch_removal(*other, proto::BATCH_STATE_ABORTED,
                      "a later ingest with the same batch name replaced it", reservation);
  }
  reservation.require_revision(kHeadKey, snapshot.get_mod_revision(kHeadKey))
      .put_value(kHeadKey, snapshot.parse_value<proto::CatalogHead>(kHeadKey).SerializeAsString());
  FIDELIS_TRY(context_.catalog.commit_transaction(std::move(reservation)));
  hit_failpoint("begin_after_transaction");
  return {};
}

Result<proto::Empty> IngestService::renew_ingest(const proto::RenewIngestRequest& request) {
  const auto attempt_renewal = [&](const CatalogSnapshot& snapshot) -> Result<proto::Empty> {
    std::string key = make_lease_key(request.attempt_id());
    if (request.writer_id() != 0) {
      PartSet parts =
          FIDELIS_TRY(get_writer_parts(snapshot, request.attempt_id(), request.writer_id()));
      // A share of the write window expires sooner than the writer.
      if (parts.find_writer(request.writer_id())->window_stripe_indexes().empty() &&
          !renewal_limiter_.is_renewal_due(request.writer_id())) {
        return proto::Empty();
      }
      key = PartKeys(request.attempt_id()).make_lease_key(request.writer_id());
    }
    const Batch* batch = snapshot.find_batch(request.attempt_id());
    // A renewal may race with the attempt's own commit.
    if (batch != nullptr && batch->is_committed()) return proto::Empty();
    FIDELIS_TRY(get_ingesting_batch(snapshot, request.attempt_id()));
    FIDELIS_TRY(context_.catalog.commit_transaction(
        Transaction().require_presence(key).put_value(key, "")));
    renewal_limiter_.record_renewal(request.writer_id());
    return proto::Empty();
  };
  return retry_transaction(context_.catalog, attempt_renewal);
}

Result<proto::PlaceStripeResponse> IngestService::place_stripe(
    const proto::PlaceStripeRequest& request, const ServerCall& call) {
  proto::PlaceStripeResponse response = FIDELIS_TRY(choose_placement(request));
  // This also synchronizes the cache, which may have a key that the nodes no longer accept.
  FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& current) -> Status {
    FIDELIS_TRY(authorize_new_stripe(current, response.stripe(), call.get_peer()));
    return reserve_placed_content(context_.catalog, current, response.stripe());
  }));
  const SnapshotPointer snapshot = context_.catalog.get_snapshot();
  const GrantIssuer issuer = FIDELIS_TRY(GrantIssuer::create_issuer(*snapshot, call.get_peer()));
  response.set_grant(issuer.sign_write_grant(response.stripe()));
  return response;
}

Result<proto::PlaceStripeResponse> IngestService::choose_placement(
    const proto::PlaceStripeRequest& request) {
  FIDELIS_TRY(check_new_stripe(request.stripe()));
  if (auto response = forward_placement(context_, request)) return std::move(*response);
  const SnapshotPointer snapshot = FIDELIS_TRY(context_.catalog.synchronize_snapshot());
  FIDELIS_TRY(check_unrecorded_stripe(*snapshot, request.stripe()));
  proto::PlaceStripeResponse response;
  *response.mutable_stripe() = request.stripe();
  const std::vector<uint32_t> failed_node_ids(request.failed_node_ids().begin(),
                                              request.failed_node_ids().end());
  FIDELIS_TRY(placer_.place_primaries(*response.mutable_stripe(), failed_node_ids));
  context_.registry.add_endpoints(*response.mutable_nodes());
  hit_failpoint("record_stripe_after_placement");
  return response;
}

Status IngestService::audit_first_stripe(const proto::RecordStripeRequest& request,
                                         const PeerIdentity& peer) {
  constexpr size_t kMaxAuditedWriterCount = 4096;
  const std::pair writer(request.stripe().attempt_id(), peer.key_fingerprint);
  if (const MutexLock lock(audit_mutex_); audited_writers_.contains(writer)) return {};
  FIDELIS_TRY(context_.audit_request(peer, request));
  const MutexLock lock(audit_mutex_);
  if (audited_writers_.size() >= kMaxAuditedWriterCount) audited_writers_.clear();
  audited_writers_.insert(writer);
  return {};
}

Result<proto::Empty> IngestService::record_stripe(const proto::RecordStripeRequest& request,
                                                  const ServerCall& call) {
  FIDELIS_TRY(audit_first_stripe(request, call.get_peer()));
  const proto::Stripe& stripe = request.stripe();
  FIDELIS_TRY(check_new_stripe(stripe));
  std::vector<uint32_t> drained_node_ids;
  const auto attempt_record = [&](const CatalogSnapshot& snapshot) -> Result<proto::Empty> {
    // Maintenance may have changed the record since an earlier copy of this request.
    const Batch* batch = snapshot.find_batch(stripe.attempt_id());
    if (batch != nullptr && batch->find_stripe(stripe.stripe_index()) != nullptr) {
      return proto::Empty();
    }
    batch = FIDELIS_TRY(authorize_new_stripe(snapshot, stripe, call.get_peer()));
    // A drain waits only for the stripes that were recorded before it.
    drained_node_ids = list_drained_holders(snapshot, stripe);
    if (!drained_node_ids.empty()) return proto::Empty();
    Transaction transaction = require_writable_batch(*batch);
    transaction.require_revision(kDrainsKey, snapshot.get_mod_revision(kDrainsKey));
    if (request.writer_id() != 0) {
      PartSet parts =
          FIDELIS_TRY(get_writer_parts(snapshot, stripe.attempt_id(), request.writer_id()));
      add_window_release(std::move(parts), request.writer_id(), stripe.stripe_index(), transaction);
    }
    FIDELIS_TRY(release_placed_content(snapshot, stripe, transaction));
    hit_failpoint("record_stripe_before_transaction");
    FIDELIS_TRY(context_.catalog.replace_stripe(stripe, 0, std::move(transaction)));
    hit_failpoint("record_stripe_after_transaction");
    return proto::Empty();
  };
  FIDELIS_TRY(retry_transaction(context_.catalog, attempt_record));
  if (drained_node_ids.empty()) return proto::Empty();
  return make_error(ErrorCode::kConflict, "stripe_index={} has a chunk on the drained node_id={}",
                    stripe.stripe_index(), drained_node_ids.front());
}

Result<proto::Empty> IngestService::commit_batch(const proto::CommitBatchRequest& request) {
  // Its kConflict is for the client, so it must not pass through the retry loop.
  Status reference_check;
  FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) -> Status {
    const Batch* known = snapshot.find_batch(request.attempt_id());
    // The earlier commit may not have been acknowledged.
    if (known != nullptr && known->is_committed()) {
      return confirm_primaries(context_, *known, !known->manifest->part_writer_ids().empty());
    }
    const Batch& batch = *FIDELIS_TRY(get_ingesting_batch(snapshot, request.attempt_id()));
    if (const Batch* unchecked = find_unchecked_batch(snapshot, request)) {
      reference_check =
          make_error(ErrorCode::kConflict, "the REF bases of batch \"{}\" have not been compared",
                     unchecked->record.batch_name());
      return {};
    }
    return publish_ingest(snapshot, batch,
                          FIDELIS_TRY(decompress_manifest(request.manifest_frame())));
  }));
  if (!reference_check) {
    // The client can compare only a published batch.
    FIDELIS_TRY(context_.event_log.complete_pending_events(*context_.catalog.get_snapshot()));
    return reference_check.get_error();
  }
  FIDELIS_TRY(replicate_commit(context_, request.attempt_id()));
  return proto::Empty();
}

Status IngestService::publish_ingest(const CatalogSnapshot& snapshot, Batch batch,
                                     proto::Manifest manifest) {
  redact_block_ends(manifest);
  manifest.clear_part_writer_ids();
  if (const auto parts = PartSet::load_parts(snapshot, batch.record.attempt_id())) {
    FIDELIS_TRY(check_all_parts_finished(*parts));
    if (FIDELIS_TRY(delete_abandoned_stripes(context_.catalog, batch, *parts)) != 0) {
      return make_error(ErrorCode::kConflict, "the snapshot has abandoned stripes");
    }
    set_abandoned_stripes(*parts, batch.record);
    for (const auto& [part_index, part] : parts->finished_parts) {
      manifest.add_part_writer_ids(part.writer().writer_id());
    }
  }
  FIDELIS_TRY(check_final_manifest(batch, manifest));
  const auto index = FIDELIS_TRY(indexes_.get_index(snapshot));
  FIDELIS_TRY(check_batch_conflicts(manifest, snapshot, *index));
  return publish_batch(context_, snapshot, batch, manifest);
}

Result<proto::Empty> IngestService::abort_ingest(const proto::AbortIngestRequest& request) {
  FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) -> Status {
    const Batch* batch = snapshot.find_batch(request.attempt_id());
    if (batch == nullptr || !batch->is_ingesting()) return {};
    Transaction transaction;
    if (auto parts = PartSet::load_parts(snapshot, request.attempt_id());
        parts && request.writer_id() != 0) {
      const proto::PartWriter* writer = parts->find_writer(request.writer_id());
      if (writer == nullptr) return {};
      if (parts->has_other_parts(writer->part_index())) {
        transaction.delete_key(PartKeys(request.attempt_id()).make_lease_key(request.writer_id()));
        FIDELIS_TRY(context_.catalog.commit_transaction(std::move(transaction)));
        return {};
      }
      parts->add_guards(transaction);
    }
    return commit_abort(context_, snapshot, *batch, "its client ended it", std::move(transaction));
  }));
  if (has_abort_event(*FIDELIS_TRY(context_.catalog.synchronize_snapshot()),
                      request.attempt_id())) {
    FIDELIS_TRY(context_.event_log.replicate_events());
  }
  return proto::Empty();
}

}  // namespace fidelis
