#include "coordinator/data_management_service.h"

#include <ranges>
#include <unordered_set>

#include "base/failpoint.h"
#include "base/text.h"
#include "catalog/batch_origins.h"
#include "catalog/batch_transitions.h"
#include "catalog/catalog_keys.h"
#include "catalog/event_history.h"
#include "catalog/history_merge.h"
#include "catalog/name_hash_pages.h"
#include "catalog/omitted_withdrawals.h"
#include "catalog/pending_events.h"
#include "catalog/request_log.h"
#include "catalog/withdrawal.h"
#include "coordinator/add_method.h"
#include "coordinator/backup/name_sources.h"
#include "coordinator/ingest/batch_conflicts.h"
#include "coordinator/planning/freeze_density.h"
#include "model/name_index.h"

namespace fidelis {
namespace {

proto::FreezeSummary summarize_freeze(const proto::FreezeRecord& freeze,
                                      std::span<const IndexedBatch* const> batches) {
  proto::FreezeSummary summary;
  summary.set_name(freeze.name());
  summary.set_creation_unix_seconds(freeze.creation_unix_seconds());
  for (const IndexedBatch* batch : batches) {
    summary.add_batch_names(batch->record.batch_name());
    summary.set_sample_count(summary.sample_count() + batch->sample_indexes.size());
  }
  return summary;
}

bool has_withdrawn_batch(const CatalogSnapshot& snapshot, const std::string& batch_name) {
  return std::ranges::any_of(snapshot.get_batches(), [&](const auto& entry) {
    const proto::BatchRecord& record = entry.second->record;
    return record.state() == proto::BATCH_STATE_WITHDRAWN && record.batch_name() == batch_name;
  });
}

Status check_commit_sequence(const IndexedBatch& batch, const proto::WithdrawRequest& request) {
  if (request.is_dry_run() || batch.record.commit_sequence() <= request.max_commit_sequence()) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "batch \"{}\" was committed after this withdrawal began, and is kept: "
                    "commit_sequence={} max_commit_sequence={}",
                    batch.record.batch_name(), batch.record.commit_sequence(),
                    request.max_commit_sequence());
}

/// A mistyped key would have the intended one erased.
Status check_kept_keys(const proto::WithdrawRequest& request, const CatalogSnapshot& snapshot) {
  if (request.kept_info_keys().empty()) return {};
  std::vector<std::string> names;
  for (const Batch* batch : snapshot.list_committed_batches()) {
    for (const proto::KeyDefinition& key : batch->manifest->info_keys())
      names.push_back(key.name());
  }
  const NameSet known_names = make_name_set(names);
  for (const std::string& name : request.kept_info_keys()) {
    if (known_names.contains(name)) continue;
    return make_error(ErrorCode::kNotFound, "unknown INFO key \"{}\" to keep{}", name,
                      suggest_near_match(name, names));
  }
  return {};
}

void add_distinct_names(const std::vector<std::string>& names,
                        google::protobuf::RepeatedPtrField<std::string>& output) {
  std::unordered_set<std::string_view> known_names(output.begin(), output.end());
  for (const std::string& name : names) {
    if (known_names.insert(name).second) *output.Add() = name;
  }
}

/// Applies the decision of `request` to `record`, the new record of `batch`, as far as the dry run
/// has listed it.
void apply_decision(const Batch& batch, const proto::WithdrawRequest& request,
                    proto::BatchRecord& record, proto::WithdrawResponse& response) {
  const auto& confirmed_counts = request.decision_scope().withdrawal_counts();
  const auto confirmed = confirmed_counts.find(record.attempt_id());
  if (!request.is_dry_run() && confirmed == confirmed_counts.end()) return;
  const std::vector kept_keys(request.kept_info_keys().begin(), request.kept_info_keys().end());
  add_distinct_names(decide_info_keys(*batch.manifest, kept_keys, record),
                     *response.mutable_erased_info_keys());
  // A withdrawal since the dry run has hidden the kept keys again, and needs its own decision.
  if (!request.is_dry_run() && !list_undecided_info_keys(*batch.manifest, batch.record).empty()) {
    record.set_decided_withdrawal_count(std::max<uint32_t>(
        batch.record.decided_withdrawal_count(),
        std::min<uint32_t>(confirmed->second, record.decided_withdrawal_count())));
  }
}

/// Call it for the first withdrawal from `batch`, whose new record is `record`.
void add_carrierless_sites(const Batch& batch, const proto::WithdrawRequest& request,
                           proto::BatchRecord& record, proto::WithdrawResponse& response) {
  if (batch.manifest->record_kinds().has_carrier_marks() ||
      batch.manifest->unlisted_policy() == proto::UNLISTED_POLICY_MISSING)
    return;
  (*response.mutable_unmarked_batches())[record.attempt_id()] = record.batch_name();
  if (const auto sites = request.carrierless_sites().find(record.attempt_id());
      sites != request.carrierless_sites().end())
    *record.mutable_carrierless_sites() = sites->second;
}

/// Returns the record of `batch` after the withdrawal of `sample_indexes` and the decision of
/// `request`, and adds the changes to `response`. Returns nothing when nothing changes.
std::optional<proto::BatchRecord> apply_withdrawal(const Batch& batch,
                                                   std::set<uint32_t> sample_indexes,
                                                   const proto::WithdrawRequest& request,
                                                   proto::WithdrawResponse& response) {
  proto::BatchRecord record = batch.record;
  for (const uint32_t index : record.withdrawn_sample_indexes()) sample_indexes.erase(index);
  if (record.withdrawn_sample_indexes().empty() && !sample_indexes.empty())
    add_carrierless_sites(batch, request, record, response);
  record.mutable_withdrawn_sample_indexes()->Add(sample_indexes.begin(), sample_indexes.end());
  if (request.decides_info_keys()) apply_decision(batch, request, record, response);
  add_distinct_names(list_undecided_info_keys(*batch.manifest, record),
                     *response.mutable_undecided_info_keys());
  if (record.SerializeAsString() == batch.record.SerializeAsString()) return std::nullopt;
  response.add_batch_names(record.batch_name());
  response.set_sample_count(response.sample_count() + sample_indexes.size());
  if (request.decides_info_keys()) {
    (*response.mutable_decision_scope()->mutable_withdrawal_counts())[record.attempt_id()] =
        record.withdrawn_sample_indexes_size();
  }
  return record;
}

/// Returns the record of `withdrawn` with the names that `located`, the same batch before its
/// withdrawal, has at `sample_indexes`. Returns nothing when it has them all.
std::optional<proto::BatchRecord> add_withdrawn_names(const Batch& withdrawn, Batch located,
                                                      const std::set<uint32_t>& sample_indexes) {
  located.record.mutable_withdrawn_sample_indexes()->Assign(sample_indexes.begin(),
                                                            sample_indexes.end());
  proto::BatchRecord record = withdrawn.record;
  const std::vector<uint64_t> known_hashes = hash_withdrawn_names(withdrawn);
  std::unordered_set<uint64_t> hashes(known_hashes.begin(), known_hashes.end());
  for (const uint64_t hash : hash_withdrawn_names(located)) {
    if (hashes.insert(hash).second) record.add_withdrawn_name_hashes(hash);
  }
  if (record.withdrawn_name_hashes_size() == withdrawn.record.withdrawn_name_hashes_size())
    return std::nullopt;
  std::set<uint32_t> sizes = list_long_name_sizes(located);
  sizes.merge(list_long_name_sizes(withdrawn));
  record.mutable_long_name_sizes()->Assign(sizes.begin(), sizes.end());
  return record;
}

Status check_unterminated_name(const CatalogSnapshot& snapshot, const std::string& name) {
  if (name.empty()) return {};
  for (const Batch* batch : snapshot.list_committed_batches()) {
    for (const std::string& stored_name : batch->manifest->sample_names()) {
      if (stored_name == name || !stored_name.starts_with(name)) continue;
      return make_error(
          ErrorCode::kInvalidArgument,
          "the sample list may be truncated: its last line has no terminator, and \"{}\" is a "
          "prefix of \"{}\"; add a line terminator if the line is complete",
          name, stored_name);
    }
  }
  return {};
}

using SamplesByAttempt = std::map<uint64_t, std::set<uint32_t>>;

/// Returns the hashes of the names that were withdrawn from, or reused by, a batch that is
/// withdrawn, omitted or not restored yet.
std::unordered_set<uint64_t> list_names_of_absent_batches(const CatalogSnapshot& snapshot) {
  std::unordered_set<uint64_t> committed_ids;
  for (const Batch* batch : snapshot.list_committed_batches())
    committed_ids.insert(get_batch_origin(snapshot, *batch).batch_id());
  std::unordered_set<uint64_t> hashes;
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (batch->is_committed() || committed_ids.contains(find_source_batch_id(snapshot, *batch)))
      continue;
    const proto::BatchRecord& record = batch->record;
    hashes.insert(record.withdrawn_name_hashes().begin(), record.withdrawn_name_hashes().end());
    hashes.insert(record.reused_name_hashes().begin(), record.reused_name_hashes().end());
  }
  return hashes;
}

/// Returns the committed batches in the order of their ingests, which a recovery or a restore may
/// have changed. `first_commits` is from find_first_commits().
std::vector<const Batch*> list_batches_by_ingest(
    const CatalogSnapshot& snapshot, const std::map<uint64_t, uint64_t>& first_commits) {
  std::vector<const Batch*> batches = snapshot.list_committed_batches();
  std::ranges::sort(batches, {}, [&](const Batch* batch) {
    const auto first = first_commits.find(batch->record.attempt_id());
    const uint64_t sequence = get_order_sequence(batch->record);
    return std::pair(first == first_commits.end() ? sequence : std::min(sequence, first->second),
                     batch->record.commit_sequence());
  });
  for (auto batch = batches.begin(); batch != batches.end(); ++batch) {
    const proto::BatchOrigin origin = get_batch_origin(snapshot, **batch);
    if (origin.batch_id() == (*batch)->record.attempt_id()) continue;
    const auto successor = std::find_if(batches.begin(), batch, [&](const Batch* other) {
      return std::ranges::count(origin.later_batch_ids(),
                                get_batch_origin(snapshot, *other).batch_id()) != 0;
    });
    std::rotate(successor, batch, batch + 1);
  }
  return batches;
}

/// Adds each committed batch from which a name of `hashes` was withdrawn. With reused names, only
/// the latest one, so that repeating such a withdrawal erases no key of an earlier batch.
/// Errors: kFailedPrecondition if the decision would change that one, but may mean an absent batch.
Status add_former_batches(EventLog& event_log, const CatalogSnapshot& snapshot,
                          const proto::WithdrawRequest& request,
                          std::unordered_set<uint64_t> hashes, SamplesByAttempt& samples) {
  if (hashes.empty()) return {};
  std::unordered_set<uint64_t> ambiguous_hashes;
  int64_t absent_unix_seconds = -1;
  std::map<uint64_t, uint64_t> first_commits;
  const bool decides_for_latest = request.allows_reused_names() && request.decides_info_keys();
  if (decides_for_latest) {
    ambiguous_hashes = list_names_of_absent_batches(snapshot);
    ambiguous_hashes.merge(FIDELIS_TRY(find_reused_hashes(event_log, snapshot, hashes)));
    absent_unix_seconds = find_last_absent_commit_time(snapshot);
    first_commits = find_first_commits(list_events(snapshot));
  }
  const std::vector kept_keys(request.kept_info_keys().begin(), request.kept_info_keys().end());
  const std::vector<const Batch*> batches = list_batches_by_ingest(snapshot, first_commits);
  for (const Batch* batch : batches | std::views::reverse) {
    // The sequence of such a batch does not order it among the absent ones, and a restore imports a
    // withdrawn batch without its samples' names.
    const auto first = first_commits.find(batch->record.attempt_id());
    const bool was_committed_again =
        get_batch_origin(snapshot, *batch).batch_id() != batch->record.attempt_id() ||
        (first != first_commits.end() && first->second != batch->record.commit_sequence());
    // An earlier release's restore may have changed the order without recording that.
    const int64_t unix_seconds = batch->record.commit_unix_seconds();
    const auto has_later_time = [&](const Batch* other) {
      return other->record.commit_unix_seconds() > unix_seconds;
    };
    const bool may_precede_other_batch =
        decides_for_latest && was_committed_again &&
        (unix_seconds <= absent_unix_seconds ||
         std::any_of(batches.begin(), std::ranges::find(batches, batch), has_later_time));
    bool has_ambiguous_name = false;
    for (const uint64_t hash : hash_withdrawn_names(*batch)) {
      if (!hashes.contains(hash)) continue;
      if (request.allows_reused_names()) hashes.erase(hash);
      if (may_precede_other_batch || ambiguous_hashes.contains(hash)) {
        has_ambiguous_name = true;
      } else {
        samples.try_emplace(batch->record.attempt_id());
      }
    }
    if (!has_ambiguous_name || samples.contains(batch->record.attempt_id())) continue;
    proto::BatchRecord record = batch->record;
    if (list_undecided_info_keys(*batch->manifest, record).empty() &&
        decide_info_keys(*batch->manifest, kept_keys, record).empty()) {
      continue;
    }
    return make_error(
        ErrorCode::kFailedPrecondition,
        "--keep-info would change the INFO keys of batch \"{}\", but a listed name "
        "may also belong to a batch that is withdrawn, absent or later; omit --keep-info. "
        "Without samples it applies to every batch with a pending decision, and "
        "without --allow-reused-names to every batch that had a listed name",
        record.batch_name());
  }
  return {};
}

/// A batch without sample indexes is affected only by the request's decision on INFO keys.
Result<SamplesByAttempt> locate_withdrawal(EventLog& event_log, const CatalogSnapshot& snapshot,
                                           const MatrixIndex& index,
                                           const proto::WithdrawRequest& request,
                                           proto::WithdrawResponse& response) {
  FIDELIS_TRY(check_unterminated_name(snapshot, request.unterminated_name()));
  SamplesByAttempt samples;
  std::unordered_set<uint64_t> former_hashes;
  const WithdrawnNames withdrawn_names(snapshot);
  for (int name_index = 0; name_index < request.sample_names_size(); ++name_index) {
    const std::string& name = request.sample_names(name_index);
    const Batch* former_batch = withdrawn_names.find_batch(name);
    if (const std::optional<SampleLocation> location = index.find_sample(name)) {
      const IndexedBatch& batch = *location->batch;
      FIDELIS_TRY(check_commit_sequence(batch, request));
      if (former_batch != nullptr && !request.allows_reused_names()) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "sample \"{}\" was withdrawn from batch \"{}\", and batch \"{}\" has the "
                          "name again; pass --allow-reused-names to withdraw that one too",
                          name, former_batch->record.batch_name(), batch.record.batch_name());
      }
      samples[batch.record.attempt_id()].insert(location->sample_index);
    } else if (former_batch != nullptr) {
      former_hashes.insert(hash_sample_name(name));
      response.add_former_name_indexes(name_index);
    } else {
      return index.describe_missing_sample(name);
    }
  }
  FIDELIS_TRY(add_former_batches(event_log, snapshot, request, std::move(former_hashes), samples));
  if (!request.sample_names().empty()) return samples;
  for (const Batch* batch : snapshot.list_committed_batches()) {
    if (!list_undecided_info_keys(*batch->manifest, batch->record).empty()) {
      samples.try_emplace(batch->record.attempt_id());
    }
  }
  return samples;
}

}  // namespace

DataManagementService::DataManagementService(const CoordinatorContext& context,
                                             MatrixIndexCache& indexes, AccessService& access)
    : context_(context), indexes_(indexes), access_(access) {
  using Service = DataManagementService;
  add_method(context, Access::kIngesterOrAbove, Audit::kRecorded, *this, &Service::create_freeze);
  add_method(context, Access::kAnyRole, Audit::kRecorded, *this, &Service::list_freezes);
  add_method(context, Access::kAdminOrServer, Audit::kRecorded, *this, &Service::withdraw_data);
}

Result<proto::FreezeSummary> DataManagementService::create_freeze(
    const proto::CreateFreezeRequest& request) {
  FIDELIS_TRY(check_name("freeze", request.name()));
  proto::FreezeSummary summary =
      FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) {
        return attempt_freeze(snapshot, request.name());
      }));
  FIDELIS_TRY(context_.event_log.replicate_events());
  return summary;
}

Result<proto::FreezeSummary> DataManagementService::attempt_freeze(const CatalogSnapshot& snapshot,
                                                                   const std::string& name) {
  const auto index = FIDELIS_TRY(indexes_.get_index(snapshot));
  const BatchSet& current = *FIDELIS_TRY(index->get_batch_set(""));
  const std::string key = kFreezePrefix + name;
  auto freeze = snapshot.parse_value<proto::FreezeRecord>(key);
  if (snapshot.find_value(key) == nullptr) {
    freeze.set_name(name);
    freeze.set_sequence(snapshot.get_last_sequence() + 1);
    freeze.set_creation_unix_seconds(get_unix_seconds());
    record_site_density(current, freeze);
    record_restored_batches(snapshot, freeze);
    FIDELIS_TRY(context_.event_log.append_event(
        snapshot,
        Transaction()
            .put_value(key, freeze.SerializeAsString())
            .set_response(summarize_freeze(freeze, current.batches).SerializeAsString())));
    return summarize_freeze(freeze, current.batches);
  }
  const BatchSet& frozen = *FIDELIS_TRY(index->get_batch_set(name));
  if (frozen.batches != current.batches && !is_replaying_write()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "freeze \"{}\" already exists with other batches, and never changes", name);
  }
  return summarize_freeze(freeze, frozen.batches);
}

Result<proto::ListFreezesResponse> DataManagementService::list_freezes(
    const proto::ListFreezesRequest&) {
  const SnapshotPointer snapshot = FIDELIS_TRY(context_.quorum.read_snapshot());
  const auto index = FIDELIS_TRY(indexes_.get_index(*snapshot));
  proto::ListFreezesResponse response;
  for (const proto::FreezeRecord& freeze : index->get_freezes()) {
    *response.add_freezes() = summarize_freeze(freeze, index->list_batches(&freeze));
  }
  return response;
}

Result<proto::WithdrawResponse> DataManagementService::withdraw_data(
    const proto::WithdrawRequest& request) {
  const bool concerns_samples = !request.sample_names().empty() || request.decides_info_keys();
  if (concerns_samples != request.batch_name().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected either sample names or a batch name, and INFO keys to keep only "
                      "without a batch name");
  }
  if (request.decides_info_keys() && !request.is_dry_run() && !request.has_decision_scope()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a decision on INFO keys needs the decision_scope of its dry run");
  }
  proto::WithdrawResponse response =
      FIDELIS_TRY(request.batch_name().empty()
                      ? withdraw_samples(request)
                      : retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) {
                          return withdraw_batch(snapshot, request);
                        }));
  if (request.is_dry_run()) {
    response.set_pending_event_count(list_pending_events(*context_.catalog.get_snapshot()).size());
  } else {
    hit_failpoint("withdrawal_after_transaction");
    FIDELIS_TRY(context_.event_log.replicate_events());
    // The nodes then refuse the grants of running scans.
    access_.ensure_announcement();
  }
  return response;
}

Result<proto::WithdrawResponse> DataManagementService::withdraw_batch(
    const CatalogSnapshot& snapshot, const proto::WithdrawRequest& request) {
  proto::WithdrawResponse response;
  response.set_sequence(snapshot.get_last_sequence());
  if (snapshot.find_committed_batch(request.batch_name()) == nullptr &&
      has_withdrawn_batch(snapshot, request.batch_name())) {
    FIDELIS_TRY(check_omitted_batch_name(snapshot, request.batch_name()));
    return response;
  }
  const auto index = FIDELIS_TRY(indexes_.get_index(snapshot));
  const BatchSet& stored = *FIDELIS_TRY(index->get_batch_set(""));
  response.add_batch_names(request.batch_name());
  const IndexedBatch& batch = *FIDELIS_TRY(stored.select_batches(response.batch_names())).front();
  FIDELIS_TRY(check_commit_sequence(batch, request));
  response.set_sample_count(batch.sample_indexes.size());
  if (request.is_dry_run()) return response;
  Batch removed = *snapshot.find_batch(batch.record.attempt_id());
  // Every event needs a new index, which takes seconds with this many names, so all pages are
  // written in one attempt.
  const CatalogSnapshot* current = &snapshot;
  SnapshotPointer latest;
  for (const proto::BatchRecord& page : take_name_hash_pages(removed)) {
    if (current->find_batch(page.attempt_id()) != nullptr) continue;
    Transaction creation;
    add_record_change({}, page, creation);
    const uint64_t sequence =
        FIDELIS_TRY(context_.event_log.append_event(*current, std::move(creation)));
    latest = FIDELIS_TRY(context_.catalog.synchronize_snapshot());
    current = latest.get();
    if (current->get_epoch() != snapshot.get_epoch() || current->get_last_sequence() != sequence) {
      return make_error(ErrorCode::kConflict, "another event has followed sequence={}", sequence);
    }
  }
  Transaction transaction;
  add_batch_removal(removed, proto::BATCH_STATE_WITHDRAWN, "", transaction);
  transaction.set_response(response.SerializeAsString());
  const auto deferred_deletions = std::exchange(transaction.deletions, {});
  FIDELIS_TRY(
      context_.event_log.append_event(*current, std::move(transaction), deferred_deletions));
  return response;
}

Result<proto::WithdrawResponse> DataManagementService::withdraw_samples(
    const proto::WithdrawRequest& request) {
  const SnapshotPointer snapshot = FIDELIS_TRY(context_.catalog.synchronize_snapshot());
  const auto index = FIDELIS_TRY(indexes_.get_index(*snapshot));
  FIDELIS_TRY(check_kept_keys(request, *snapshot));
  proto::WithdrawResponse response;
  response.set_sequence(snapshot->get_last_sequence());
  const SamplesByAttempt samples =
      FIDELIS_TRY(locate_withdrawal(context_.event_log, *snapshot, *index, request, response));
  FIDELIS_TRY(
      withdraw_omitted_samples(context_.catalog, context_.event_log, *snapshot, request, response));
  // An event per batch keeps each within etcd's limits.
  for (const Batch* batch : snapshot->list_committed_batches()) {
    const auto entry = samples.find(batch->record.attempt_id());
    if (entry == samples.end()) continue;
    if (!apply_withdrawal(*batch, entry->second, request, response) || request.is_dry_run())
      continue;
    FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& current) {
      return append_withdrawal(current, *batch, entry->second, request);
    }));
  }
  return response;
}

Status DataManagementService::append_withdrawal(const CatalogSnapshot& snapshot,
                                                const Batch& located,
                                                const std::set<uint32_t>& sample_indexes,
                                                const proto::WithdrawRequest& request) {
  const Batch* batch = snapshot.find_batch(located.record.attempt_id());
  if (batch == nullptr) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "batch \"{}\" has left the catalog during the withdrawal; run it again",
                      located.record.batch_name());
  }
  proto::WithdrawResponse changes;
  const auto record = batch->is_committed()
                          ? apply_withdrawal(*batch, sample_indexes, request, changes)
                          : add_withdrawn_names(*batch, located, sample_indexes);
  if (!record) return {};
  Transaction transaction;
  add_record_change(*batch, *record, transaction);
  FIDELIS_TRY(context_.event_log.append_event(snapshot, std::move(transaction)));
  return {};
}

}  // namespace fidelis
