#include "coordinator/ingest/batch_publication.h"

#include "base/failpoint.h"
#include "base/log.h"
#include "catalog/attempt_evidence.h"
#include "catalog/batch_transitions.h"
#include "catalog/catalog_keys.h"
#include "coordinator/ingest/stripe_confirmation.h"
#include "coordinator/planning/batch_index.h"
#include "model/format_version.h"
#include "model/manifest_encoding.h"

namespace fidelis {

Result<proto::PagedValue> write_manifest(Catalog& catalog, const proto::Manifest& manifest) {
  FIDELIS_TRY(check_format_version(kManifestFormat, manifest.format_version()));
  const std::string frame = FIDELIS_TRY(compress_new_manifest(manifest));
  return catalog.write_paged_value(
      make_manifest_prefix(manifest.attempt_id()), frame,
      Transaction().require_presence(make_lease_key(manifest.attempt_id())));
}

Status check_final_manifest(const Batch& batch, const proto::Manifest& manifest) {
  const proto::BatchRecord& record = batch.record;
  if (!record.has_manifest() || manifest.attempt_id() != record.attempt_id() ||
      manifest.batch_name() != record.batch_name()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the manifest of batch_name={} attempt_id={:016x} matches no reservation",
                      manifest.batch_name(), manifest.attempt_id());
  }
  FIDELIS_TRY(BatchIndex::build_index(manifest, batch));
  return {};
}

Status publish_batch(const CoordinatorContext& context, const CatalogSnapshot& snapshot,
                     const Batch& batch, const proto::Manifest& manifest, Transaction transaction) {
  proto::BatchRecord record = batch.record;
  *record.mutable_manifest() = FIDELIS_TRY(write_manifest(context.catalog, manifest));
  FIDELIS_TRY(confirm_primaries(context, batch, !manifest.part_writer_ids().empty()));

  record.set_state(proto::BATCH_STATE_COMMITTED);
  record.set_commit_sequence(snapshot.get_last_sequence() + 1);
  if (record.commit_unix_seconds() == 0) record.set_commit_unix_seconds(get_unix_seconds());
  add_record_change(batch, record, transaction);
  // A stripe recorded since the snapshot would not be in the manifest.
  transaction.delete_key(make_lease_key(record.attempt_id()))
      .delete_prefix(PartKeys(record.attempt_id()).prefix)
      .delete_prefix(make_placement_prefix(record.attempt_id()))
      .deletions.push_back({make_stripe_key(record.attempt_id(), manifest.stripe_count()),
                            get_prefix_end(make_stripe_prefix(record.attempt_id()))});
  if (batch.record.manifest().digest() != record.manifest().digest()) {
    transaction.delete_prefix(batch.record.manifest().key_prefix());
  }
  hit_failpoint("commit_before_transaction");
  FIDELIS_TRY(context.event_log.append_event(snapshot, std::move(transaction)));
  hit_failpoint("commit_after_transaction");
  log_info("committed batch_name={} attempt_id={:016x}", record.batch_name(), record.attempt_id());
  return {};
}

Status replicate_commit(const CoordinatorContext& context, uint64_t attempt_id) {
  FIDELIS_TRY(context.event_log.replicate_events());
  FIDELIS_TRY(AttemptEvidence(context, attempt_id).check_not_aborted());
  hit_failpoint("commit_after_records");
  return {};
}

}  // namespace fidelis
