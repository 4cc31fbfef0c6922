#include "coordinator/backup/import_service.h"

#include <set>
#include <unordered_set>

#include "catalog/batch_compatibility.h"
#include "catalog/batch_origins.h"
#include "catalog/batch_transitions.h"
#include "catalog/catalog_keys.h"
#include "catalog/omitted_batches.h"
#include "catalog/withdrawal.h"
#include "coordinator/add_method.h"
#include "coordinator/ingest/batch_conflicts.h"
#include "coordinator/ingest/batch_publication.h"
#include "coordinator/ingest/stripe_confirmation.h"
#include "model/manifest_encoding.h"
#include "model/record_span.h"

namespace fidelis {
namespace {

Status check_withdrawals(const Batch& batch, const proto::Manifest& manifest) {
  const proto::BatchRecord& record = batch.record;
  const auto& indexes = record.withdrawn_sample_indexes();
  const std::set<uint32_t> distinct_indexes(indexes.begin(), indexes.end());
  const bool has_valid_indexes =
      std::cmp_equal(distinct_indexes.size(), indexes.size()) &&
      (indexes.empty() || std::cmp_less(*distinct_indexes.rbegin(), manifest.sample_names_size()));
  const bool has_valid_counts =
      std::cmp_less_equal(record.decided_withdrawal_count(), indexes.size()) &&
      std::ranges::all_of(batch.stripes, [&](const auto& stripe) {
        return std::cmp_less_equal(stripe->erased_sample_count, indexes.size()) &&
               std::cmp_less_equal(stripe->erased_info_key_count, record.erased_info_keys_size());
      });
  if (has_valid_indexes && has_valid_counts) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the withdrawals of batch_name={} do not match its samples and stripes: "
                    "withdrawn_sample_count={} sample_count={}",
                    record.batch_name(), indexes.size(), manifest.sample_names_size());
}

/// Another batch may have reused the names that `record` withdraws.
proto::Manifest describe_remaining_samples(const proto::Manifest& manifest,
                                           const proto::BatchRecord& record) {
  const std::set<uint32_t> withdrawn(record.withdrawn_sample_indexes().begin(),
                                     record.withdrawn_sample_indexes().end());
  proto::Manifest samples;
  samples.set_batch_name(manifest.batch_name());
  for (int index = 0; index < manifest.sample_names_size(); ++index) {
    if (!withdrawn.contains(index)) samples.add_sample_names(manifest.sample_names(index));
  }
  return samples;
}

/// An ingest compares its names with the withdrawn ones only at its start.
Status check_reserved_names(const CatalogSnapshot& snapshot, const proto::BatchRecord& withdrawn) {
  const std::unordered_set<uint64_t> hashes(withdrawn.withdrawn_name_hashes().begin(),
                                            withdrawn.withdrawn_name_hashes().end());
  const WithdrawnNames known_names(snapshot);
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (!batch->is_ingesting()) continue;
    for (const std::string& name : batch->manifest->sample_names()) {
      if (!hashes.contains(hash_sample_name(name)) || known_names.find_batch(name) != nullptr)
        continue;
      return make_error(ErrorCode::kFailedPrecondition,
                        "the backup has withdrawn sample \"{}\", which the unfinished ingest of "
                        "batch \"{}\" has; "
                        "abort that ingest, or finish it and run `fidelis withdraw` first",
                        name, batch->record.batch_name());
    }
  }
  return {};
}

}  // namespace

ImportService::ImportService(const CoordinatorContext& context, MatrixIndexCache& indexes,
                             AccessService& access)
    : context_(context), indexes_(indexes), access_(access) {
  constexpr Access kAccess = Access::kAdminOrServer;
  add_method(context, kAccess, Audit::kRecorded, *this, &ImportService::commit_import);
  add_method(context, kAccess, Audit::kRecorded, *this, &ImportService::import_withdrawal);
  add_method(context, kAccess, Audit::kRecorded, *this, &ImportService::import_freeze);
}

Result<proto::Empty> ImportService::commit_import(const proto::CommitImportRequest& request) {
  // Its kConflict is for the client, so it must not pass through the retry loop.
  bool is_outdated = false;
  FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) -> Status {
    const Batch* known = snapshot.find_batch(request.attempt_id());
    if (known != nullptr && known->is_committed()) return confirm_primaries(context_, *known);
    const Batch& batch = *FIDELIS_TRY(get_ingesting_batch(snapshot, request.attempt_id()));
    is_outdated = snapshot.get_last_sequence() != request.sequence();
    return is_outdated ? Status() : publish_import(snapshot, batch, request);
  }));
  if (is_outdated) {
    return make_error(ErrorCode::kConflict, "the catalog has changed since sequence={}",
                      request.sequence());
  }
  FIDELIS_TRY(replicate_commit(context_, request.attempt_id()));
  // The nodes compare each grant with the batch's withdrawals.
  if (!request.record().withdrawn_sample_indexes().empty()) access_.ensure_announcement();
  return proto::Empty();
}

Status ImportService::publish_import(const CatalogSnapshot& snapshot, Batch batch,
                                     const proto::CommitImportRequest& request) {
  if (const Batch* other = find_batch_by_origin(snapshot, request.origin().batch_id());
      other != nullptr && other->record.commit_sequence() != 0) {
    return make_error(ErrorCode::kAlreadyExists, "batch \"{}\" with batch_id={:016x} is {}",
                      other->record.batch_name(), request.origin().batch_id(),
                      other->is_committed() ? "stored already" : "withdrawn");
  }
  proto::Manifest manifest = FIDELIS_TRY(decompress_manifest(request.manifest_frame()));
  redact_block_ends(manifest);
  FIDELIS_TRY(check_final_manifest(batch, manifest));
  const proto::BatchRecord& source = request.record();
  *batch.record.mutable_withdrawn_sample_indexes() = source.withdrawn_sample_indexes();
  *batch.record.mutable_erased_info_keys() = source.erased_info_keys();
  if (source.has_carrierless_sites())
    *batch.record.mutable_carrierless_sites() = source.carrierless_sites();
  batch.record.set_decided_withdrawal_count(source.decided_withdrawal_count());
  batch.record.set_commit_unix_seconds(source.commit_unix_seconds());
  FIDELIS_TRY(check_withdrawals(batch, manifest));
  FIDELIS_TRY(rejoin_freezes(snapshot, request, batch.record));

  const auto index = FIDELIS_TRY(indexes_.get_index(snapshot));
  // An earlier release may have accepted definitions that this one would refuse.
  std::set<std::string_view> foreign_names;
  for (const Batch* stored : snapshot.list_committed_batches()) {
    const auto& foreign_ids = request.foreign_attempt_ids();
    if (request.compares_definitions() &&
        (foreign_ids.empty() ||
         std::ranges::count(foreign_ids, stored->record.attempt_id()) != 0)) {
      FIDELIS_TRY(compare_manifests(manifest, *stored->manifest));
      foreign_names.insert(stored->manifest->batch_name());
    }
  }
  FIDELIS_TRY(check_contig_conflicts(
      manifest, *FIDELIS_TRY(index->get_batch_set("")),
      [&](const proto::Manifest& other) { return foreign_names.contains(other.batch_name()); }));
  FIDELIS_TRY(
      check_batch_conflicts(describe_remaining_samples(manifest, batch.record), snapshot, *index));
  return publish_batch(context_, snapshot, batch, manifest,
                       Transaction().put_value(make_origin_key(request.attempt_id()),
                                               request.origin().SerializeAsString()));
}

Result<proto::Empty> ImportService::import_withdrawal(
    const proto::ImportWithdrawalRequest& request) {
  const proto::BatchRecord& source = request.record();
  const bool is_page = source.state() == proto::BATCH_STATE_ABORTED;
  if (source.attempt_id() == 0 || (!is_page && source.state() != proto::BATCH_STATE_WITHDRAWN)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected a withdrawn batch: attempt_id={:016x} state={}",
                      source.attempt_id(), static_cast<int>(source.state()));
  }
  FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) -> Status {
    if (find_batch_by_origin(snapshot, source.attempt_id()) != nullptr) return {};
    FIDELIS_TRY(check_reserved_names(snapshot, source));
    proto::BatchRecord record;
    record.set_attempt_id(source.attempt_id());
    *record.mutable_erased_info_keys() = source.erased_info_keys();
    record.set_batch_name(source.batch_name());
    record.set_state(source.state());
    record.set_commit_unix_seconds(source.commit_unix_seconds());
    *record.mutable_withdrawn_name_hashes() = source.withdrawn_name_hashes();
    *record.mutable_long_name_sizes() = source.long_name_sizes();
    *record.mutable_reused_name_hashes() = source.reused_name_hashes();
    record.set_announces_restore(source.announces_restore());
    if (!is_page) record.set_commit_sequence(snapshot.get_last_sequence() + 1);
    Transaction creation;
    add_record_change({}, record, creation);
    if (request.source_batch_id() != 0 || request.undo_count() != 0) {
      proto::BatchOrigin origin;
      origin.set_source_batch_id(request.source_batch_id());
      origin.set_undo_count(request.undo_count());
      creation.put_value(make_origin_key(record.attempt_id()), origin.SerializeAsString());
    }
    FIDELIS_TRY(context_.event_log.append_event(snapshot, std::move(creation)));
    return {};
  }));
  FIDELIS_TRY(context_.event_log.replicate_events());
  access_.ensure_announcement();
  return proto::Empty();
}

Result<proto::Empty> ImportService::import_freeze(const proto::ImportFreezeRequest& request) {
  const std::string& name = request.freeze().record().name();
  FIDELIS_TRY(check_name("freeze", name));
  const std::set<uint64_t> batch_ids(request.freeze().batch_ids().begin(),
                                     request.freeze().batch_ids().end());
  bool has_changed_batch = true;
  const auto attempt_import = [&](const CatalogSnapshot& snapshot) -> Status {
    const std::string key = kFreezePrefix + name;
    const bool exists = snapshot.find_value(key) != nullptr;
    const auto existing = snapshot.parse_value<proto::FreezeRecord>(key);
    proto::FreezeRecord freeze = request.freeze().record();
    freeze.set_sequence(snapshot.get_last_sequence() + 1);
    freeze.clear_excluded_attempt_ids();
    std::vector<const Batch*> rejoining_batches;
    for (const Batch* batch : snapshot.list_committed_batches()) {
      const bool is_member = batch_ids.contains(get_batch_origin(snapshot, *batch).batch_id());
      if (!is_member) freeze.add_excluded_attempt_ids(batch->record.attempt_id());
      if (exists && is_member != is_in_freeze(batch->record, existing)) {
        if (is_member && compute_freeze_id(existing) == compute_freeze_id(freeze)) {
          rejoining_batches.push_back(batch);
          continue;
        }
        return make_error(ErrorCode::kAlreadyExists,
                          "freeze \"{}\" already exists {} batch \"{}\", and never changes", name,
                          is_member ? "without" : "with", batch->record.batch_name());
      }
    }
    Transaction transaction;
    // An event per batch keeps each within etcd's limits.
    has_changed_batch = !rejoining_batches.empty();
    if (has_changed_batch) {
      proto::BatchRecord record = rejoining_batches.front()->record;
      record.add_rejoined_freeze_ids(compute_freeze_id(freeze));
      add_record_change(*rejoining_batches.front(), record, transaction);
    } else if (exists) {
      return {};
    } else {
      record_restored_batches(snapshot, freeze);
      transaction.put_value(key, freeze.SerializeAsString());
    }
    FIDELIS_TRY(context_.event_log.append_event(snapshot, std::move(transaction)));
    return {};
  };
  while (has_changed_batch) FIDELIS_TRY(retry_transaction(context_.catalog, attempt_import));
  FIDELIS_TRY(context_.event_log.replicate_events());
  return proto::Empty();
}

}  // namespace fidelis
