#include "coordinator/backup/export_service.h"

#include <ranges>

#include "catalog/batch_origins.h"
#include "catalog/batch_transitions.h"
#include "catalog/catalog_keys.h"
#include "catalog/change_merge.h"
#include "catalog/event_history.h"
#include "catalog/omitted_batches.h"
#include "catalog/omitted_withdrawals.h"
#include "catalog/restripe_state.h"
#include "catalog/withdrawal_migration.h"
#include "coordinator/add_method.h"
#include "coordinator/backup/name_sources.h"
#include "coordinator/planning/grant_issuer.h"
#include "maintenance/maintenance_keys.h"
#include "model/manifest_encoding.h"
#include "model/record_span.h"

namespace fidelis {
namespace {

/// A withdrawal from any batch outdates the grants of a page.
constexpr int kPageStripeCount = 32;

Result<const Batch*> get_committed_batch(const CatalogSnapshot& snapshot, uint64_t attempt_id) {
  const Batch* batch = snapshot.find_batch(attempt_id);
  if (batch != nullptr && batch->is_committed()) return batch;
  return make_error(ErrorCode::kNotFound, "no committed batch has attempt_id={:016x}", attempt_id);
}

/// Whether a restore or a recovery has created `withdrawn` in that state, so that it has no commit.
bool was_added_as_withdrawn(const CatalogSnapshot& snapshot, const proto::BatchRecord& withdrawn) {
  const auto event =
      snapshot.parse_value<proto::CatalogEvent>(make_event_key(withdrawn.commit_sequence()));
  return std::ranges::any_of(list_batch_writes(event), [&](const proto::BatchRecord& record) {
    return record.attempt_id() == withdrawn.attempt_id() &&
           record.state() == proto::BATCH_STATE_WITHDRAWN;
  });
}

void add_batches(const CatalogSnapshot& snapshot, proto::BackupSnapshot& response) {
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (!batch->is_committed() && batch->record.state() != proto::BATCH_STATE_WITHDRAWN &&
        batch->record.withdrawn_name_hashes().empty() &&
        !is_pending_restore(snapshot, batch->record)) {
      continue;
    }
    proto::BackupBatch& entry = *response.add_batches();
    const proto::BatchOrigin origin = get_batch_origin(snapshot, *batch);
    entry.set_batch_id(origin.batch_id());
    entry.set_was_withdrawn(origin.was_withdrawn());
    entry.set_undo_count(origin.undo_count());
    *entry.mutable_later_batch_ids() = origin.later_batch_ids();
    entry.set_source_batch_id(find_source_batch_id(snapshot, *batch));
    const KeyValue* event = snapshot.find_value(make_event_key(batch->record.commit_sequence()));
    if (event != nullptr) {
      const auto commit = snapshot.parse_value<proto::CatalogEvent>(event->key);
      entry.set_commit_event_digest(compute_event_digest(commit));
      entry.set_has_lost_commit(is_placeholder(commit));
    }
    *entry.mutable_record() = omit_restripe_fields(batch->record);
    entry.mutable_record()->clear_withdrawn_name_hashes();
    const std::vector<uint64_t> hashes = hash_withdrawn_names(*batch);
    entry.mutable_withdrawn_name_hashes()->Assign(hashes.begin(), hashes.end());
    const std::set<uint32_t> sizes = list_long_name_sizes(*batch);
    entry.mutable_record()->mutable_long_name_sizes()->Assign(sizes.begin(), sizes.end());
    for (uint32_t index = 0; index < batch->stripes.size(); ++index) {
      const StoredStripe* stripe = find_current_stripe(*batch, index);
      if (stripe) entry.set_chunk_count(entry.chunk_count() + stripe->data_slots.size());
    }
  }
  std::ranges::sort(*response.mutable_batches(), {}, [](const proto::BackupBatch& entry) {
    return std::tuple(get_order_sequence(entry.record()), entry.record().commit_sequence(),
                      entry.batch_id());
  });
}

/// The recoveries of earlier releases gave the tombstone of an omitted batch no erased INFO keys.
void add_omitted_keys(const CatalogSnapshot& snapshot, proto::BackupSnapshot& response) {
  std::optional<std::vector<proto::BatchRecord>> omitted_records;
  for (proto::BackupBatch& entry : *response.mutable_batches()) {
    proto::BatchRecord& record = *entry.mutable_record();
    if (entry.source_batch_id() == 0 || record.state() != proto::BATCH_STATE_WITHDRAWN ||
        !record.erased_info_keys().empty())
      continue;
    if (!omitted_records) omitted_records = list_omitted_batches(snapshot);
    for (const proto::BatchRecord& omitted : *omitted_records) {
      if (make_name_tombstone_id(omitted.attempt_id()) == record.attempt_id())
        *record.mutable_erased_info_keys() = omitted.erased_info_keys();
    }
  }
}

/// Without the record of its commit, a recovery cannot give a batch a name tombstone.
void add_omitted_batches(const CatalogSnapshot& snapshot, proto::BackupSnapshot& response) {
  std::optional<std::vector<proto::CatalogEvent>> events;
  for (proto::BatchRecord& omitted : list_omitted_batches(snapshot)) {
    if (omitted.withdrawn_sample_indexes().empty()) continue;
    if (!events) events = list_events(snapshot);
    const auto commit =
        std::ranges::find(*events, omitted.commit_sequence(), &proto::CatalogEvent::sequence);
    if (commit == events->end() || !is_placeholder(*commit)) continue;
    const auto recovery = std::find_if(commit, events->end(), [&](const auto& event) {
      return std::ranges::count(event.absent_sequences(), omitted.commit_sequence()) != 0;
    });
    proto::BackupBatch& entry = *response.add_omitted_batches();
    entry.set_batch_id(get_batch_origin(snapshot, {.record = omitted}).batch_id());
    entry.set_has_lost_commit(true);
    entry.set_omission_sequence((recovery == events->end() ? commit : recovery)->sequence());
    omitted.clear_carrierless_sites();
    *entry.mutable_record() = std::move(omitted);
  }
}

/// Returns the sequence of the event that has withdrawn each batch, by attempt ID.
std::map<uint64_t, uint64_t> find_withdrawal_sequences(const CatalogSnapshot& snapshot) {
  std::map<uint64_t, uint64_t> sequences;
  for (const proto::CatalogEvent& event : list_events(snapshot)) {
    for (const proto::CatalogWrite& write : event.writes()) {
      if (proto::BatchRecord record; write.key().starts_with(kBatchPrefix) &&
                                     record.ParseFromString(write.value()) &&
                                     record.state() == proto::BATCH_STATE_WITHDRAWN) {
        sequences.try_emplace(record.attempt_id(), event.sequence());
      }
    }
  }
  return sequences;
}

void add_omitted_members(const CatalogSnapshot& snapshot,
                         const proto::ExportCatalogRequest& request,
                         proto::BackupSnapshot& response) {
  if (request.omitted_batches().empty()) return;
  const OmittedBatchFinder finder(snapshot);
  for (const proto::CommitImportRequest& omitted : request.omitted_batches()) {
    const std::optional<FormerBatch> batch = finder.find_batch(omitted);
    if (!batch) continue;
    for (const auto& [freeze_id, name] : batch->freeze_names) {
      const auto freeze =
          std::ranges::find(*response.mutable_freezes(), name,
                            [](const auto& other) { return other.record().name(); });
      if (freeze == response.freezes().end()) continue;
      (batch->is_assumed ? freeze->mutable_undecided_batch_ids() : freeze->mutable_batch_ids())
          ->Add(omitted.origin().batch_id());
    }
  }
}

/// A freeze lists the batches that were withdrawn after it too, since a restore can undo that.
void add_freezes(const CatalogSnapshot& snapshot, const proto::ExportCatalogRequest& request,
                 proto::BackupSnapshot& response) {
  const std::vector<const KeyValue*> entries = snapshot.list_values(kFreezePrefix);
  response.set_freeze_count(entries.size());
  const uint64_t max_bytes =
      request.has_max_freeze_bytes() ? request.max_freeze_bytes() : UINT64_MAX;
  if (entries.empty() || max_bytes == 0) return;
  std::vector<proto::FreezeRecord> records;
  for (const KeyValue* entry : entries) records.emplace_back().ParseFromString(entry->value);
  std::ranges::sort(records, {}, [](const proto::FreezeRecord& record) {
    return std::pair(record.sequence(), record.name());
  });
  std::map<uint64_t, uint64_t> withdrawal_sequences = find_withdrawal_sequences(snapshot);
  uint64_t size_bytes = 0;
  for (proto::FreezeRecord& record : records | std::views::drop(request.first_freeze_index())) {
    if (size_bytes >= max_bytes) break;
    proto::BackupFreeze& freeze = *response.add_freezes();
    for (const proto::BackupBatch& batch : response.batches()) {
      const bool was_readable =
          batch.record().state() == proto::BATCH_STATE_COMMITTED ||
          withdrawal_sequences[batch.record().attempt_id()] > record.sequence();
      if (was_readable && is_in_freeze(batch.record(), record))
        freeze.add_batch_ids(batch.batch_id());
    }
    record.clear_sequence();
    record.clear_excluded_attempt_ids();
    record.clear_restored_batches();
    *freeze.mutable_record() = std::move(record);
    size_bytes += freeze.ByteSizeLong();
  }
}

void add_annotation_digests(const CatalogSnapshot& snapshot, proto::BackupSnapshot& response) {
  for (const proto::CatalogEvent& event : list_events(snapshot)) {
    for (const proto::CatalogWrite& write : event.writes()) {
      if (proto::PagedValue value;
          write.key() == kAnnotationKey && value.ParseFromString(write.value()))
        response.add_annotation_digests(value.digest());
    }
  }
}

}  // namespace

ExportService::ExportService(const CoordinatorContext& context) : context_(context) {
  constexpr Access kAccess = Access::kAdminOrServer;
  add_method(context, kAccess, Audit::kRecorded, *this, &ExportService::export_catalog);
  add_method(context, kAccess, Audit::kRecorded, *this, &ExportService::export_manifest);
  add_method(context, kAccess, Audit::kRecorded, *this, &ExportService::export_stripes);
  add_method(context, kAccess, Audit::kRecorded, *this, &ExportService::record_backup);
}

Result<proto::BackupSnapshot> ExportService::export_catalog(
    const proto::ExportCatalogRequest& request) {
  FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& current) -> Status {
    FIDELIS_TRY(migrate_withdrawn_names(context_, current));
    // A restore that was killed in a commit must see that batch.
    const Status status = context_.event_log.complete_pending_events(current);
    // A full catalog refuses the publication. The backup then has what queries see.
    return status.has_code(ErrorCode::kResourceExhausted) ? Status() : status;
  }));
  const SnapshotPointer snapshot = FIDELIS_TRY(context_.quorum.read_snapshot());
  proto::BackupSnapshot response;
  response.set_cluster_id(context_.config.cluster_id);
  response.set_epoch(snapshot->get_epoch());
  response.set_sequence(snapshot->get_last_sequence());
  response.set_unix_seconds(get_unix_seconds());
  response.set_withdrawal_digest(compute_withdrawal_digest(*snapshot));
  for (const auto& [node_id, node] : snapshot->get_nodes())
    response.add_disk_ids(node.record.disk_id());
  add_batches(*snapshot, response);
  add_omitted_keys(*snapshot, response);
  add_omitted_batches(*snapshot, response);
  add_freezes(*snapshot, request, response);
  add_omitted_members(*snapshot, request, response);
  if (request.includes_annotation() && snapshot->find_value(kAnnotationKey) != nullptr) {
    response.set_annotation_frame(FIDELIS_TRY(
        snapshot->read_paged_value(snapshot->parse_value<proto::PagedValue>(kAnnotationKey))));
    add_annotation_digests(*snapshot, response);
  }
  return response;
}

Result<proto::ExportManifestResponse> ExportService::export_manifest(
    const proto::ExportManifestRequest& request) {
  const SnapshotPointer snapshot = FIDELIS_TRY(context_.quorum.read_snapshot());
  proto::ExportManifestResponse response;
  if (request.is_withdrawn()) {
    const Batch* withdrawn = snapshot->find_batch(request.attempt_id());
    if (withdrawn == nullptr || withdrawn->record.state() != proto::BATCH_STATE_WITHDRAWN ||
        was_added_as_withdrawn(*snapshot, withdrawn->record)) {
      return make_error(ErrorCode::kNotFound,
                        "no batch with attempt_id={:016x} was committed and then withdrawn",
                        request.attempt_id());
    }
    *response.mutable_name_hashes() =
        FIDELIS_TRY(read_manifest_summary(context_.event_log, *snapshot, withdrawn->record))
            .name_hashes();
    return response;
  }
  const Batch& batch = *FIDELIS_TRY(get_committed_batch(*snapshot, request.attempt_id()));
  // The stored frame may have exact block ends, and the measured ones outlast no withdrawal.
  proto::Manifest manifest = *batch.manifest;
  redact_block_ends(manifest);
  response.set_manifest_frame(compress_manifest(manifest));
  return response;
}

Result<proto::ExportStripesResponse> ExportService::export_stripes(
    const proto::ExportStripesRequest& request, const ServerCall& call) {
  const SnapshotPointer snapshot = FIDELIS_TRY(context_.quorum.read_snapshot());
  const Batch& batch = *FIDELIS_TRY(get_committed_batch(*snapshot, request.attempt_id()));
  const GrantIssuer issuer = FIDELIS_TRY(GrantIssuer::create_issuer(*snapshot, call.get_peer()));
  InfoRedaction redaction = make_info_redaction(*batch.manifest, batch.record);
  redaction.has_undecided_keys = false;
  proto::ExportStripesResponse response;
  for (uint32_t index = request.first_stripe_index();
       index < batch.stripes.size() && response.stripes_size() < kPageStripeCount; ++index) {
    const StoredStripe* stored = find_current_stripe(batch, index);
    if (stored == nullptr) continue;
    proto::Stripe& stripe = *response.add_stripes() = stored->parse_stripe();
    stripe.clear_sparse_slots();
    std::vector<SlotPosition> slots;
    for (uint32_t slot_index = 0; slot_index < stored->data_slots.size(); ++slot_index) {
      slots.push_back({index, slot_index});
    }
    issuer.add_grants(batch, redaction, slots, *response.mutable_grants());
  }
  context_.registry.add_endpoints(*response.mutable_nodes());
  response.set_withdrawn_sample_count(batch.record.withdrawn_sample_indexes_size());
  response.set_erased_info_key_count(batch.record.erased_info_keys_size());
  response.set_epoch(snapshot->get_epoch());
  response.set_writer_id(batch.record.current_stripes().writer_id());
  return response;
}

Result<proto::Empty> ExportService::record_backup(const proto::RecordBackupRequest& request) {
  FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) -> Status {
    const auto latest = snapshot.parse_value<proto::BackupRecord>(kBackupKey);
    if (latest.sequence() > request.record().sequence()) return {};
    FIDELIS_TRY(context_.catalog.commit_transaction(
        Transaction()
            .require_revision(kBackupKey, snapshot.get_mod_revision(kBackupKey))
            .put_value(kBackupKey, request.record().SerializeAsString())));
    return {};
  }));
  return proto::Empty();
}

}  // namespace fidelis
