#include "coordinator/data_management_service.h"

#include "base/failpoint.h"
#include "catalog/batch_transitions.h"
#include "catalog/catalog_keys.h"
#include "coordinator/add_method.h"
#include "coordinator/ingest/batch_conflicts.h"

namespace fidelis {
namespace {

proto::FreezeSummary summarize_freeze(const proto::FreezeRecord& freeze, const BatchSet& set) {
  proto::FreezeSummary summary;
  summary.set_name(freeze.name());
  summary.set_creation_unix_seconds(freeze.creation_unix_seconds());
  for (const IndexedBatch* batch : set.batches) {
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

}  // namespace

DataManagementService::DataManagementService(const CoordinatorContext& context,
                                             MatrixIndexCache& indexes)
    : context_(context), indexes_(indexes) {
  using Service = DataManagementService;
  add_method(context, Access::kIngesterOrAbove, Audit::kRecorded, *this, &Service::create_freeze);
  add_method(context, Access::kAnyRole, Audit::kOmitted, *this, &Service::list_freezes);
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
    FIDELIS_TRY(context_.event_log.append_event(
        snapshot, Transaction().put_value(key, freeze.SerializeAsString())));
  } else if (FIDELIS_TRY(index->get_batch_set(name))->batches != current.batches) {
    return make_error(ErrorCode::kAlreadyExists,
                      "freeze \"{}\" already exists with other batches, and never changes", name);
  }
  return summarize_freeze(freeze, current);
}

Result<proto::ListFreezesResponse> DataManagementService::list_freezes(
    const proto::ListFreezesRequest&) {
  const SnapshotPointer snapshot = FIDELIS_TRY(context_.quorum.read_snapshot());
  const auto index = FIDELIS_TRY(indexes_.get_index(*snapshot));
  proto::ListFreezesResponse response;
  for (const proto::FreezeRecord& freeze : index->get_freezes()) {
    const BatchSet& set = *FIDELIS_TRY(index->get_batch_set(freeze.name()));
    *response.add_freezes() = summarize_freeze(freeze, set);
  }
  return response;
}

Result<proto::WithdrawResponse> DataManagementService::withdraw_data(
    const proto::WithdrawRequest& request) {
  if (request.sample_names().empty() == request.batch_name().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "expected either sample names or a batch name");
  }
  proto::WithdrawResponse response =
      FIDELIS_TRY(request.batch_name().empty()
                      ? withdraw_samples(request)
                      : retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) {
                          return withdraw_batch(snapshot, request);
                        }));
  if (!request.is_dry_run()) {
    hit_failpoint("withdrawal_after_transaction");
    FIDELIS_TRY(context_.event_log.replicate_events());
  }
  return response;
}

Result<proto::WithdrawResponse> DataManagementService::withdraw_batch(
    const CatalogSnapshot& snapshot, const proto::WithdrawRequest& request) {
  proto::WithdrawResponse response;
  response.set_sequence(snapshot.get_last_sequence());
  if (snapshot.find_committed_batch(request.batch_name()) == nullptr &&
      has_withdrawn_batch(snapshot, request.batch_name())) {
    return response;
  }
  const auto index = FIDELIS_TRY(indexes_.get_index(snapshot));
  const BatchSet& stored = *FIDELIS_TRY(index->get_batch_set(""));
  response.add_batch_names(request.batch_name());
  const IndexedBatch& batch = *FIDELIS_TRY(stored.select_batches(response.batch_names())).front();
  FIDELIS_TRY(check_commit_sequence(batch, request));
  response.set_sample_count(batch.sample_indexes.size());
  if (request.is_dry_run()) return response;
  Transaction transaction;
  add_batch_removal(*snapshot.find_batch(batch.record.attempt_id()), proto::BATCH_STATE_WITHDRAWN,
                    "", transaction);
  FIDELIS_TRY(context_.event_log.append_event(snapshot, std::move(transaction)));
  return response;
}

Result<proto::WithdrawResponse> DataManagementService::withdraw_samples(
    const proto::WithdrawRequest& request) {
  const SnapshotPointer snapshot = FIDELIS_TRY(context_.catalog.synchronize_snapshot());
  const auto index = FIDELIS_TRY(indexes_.get_index(*snapshot));
  const auto withdrawn_names = index->list_withdrawn_samples();
  std::map<const IndexedBatch*, std::set<uint32_t>> samples;
  for (const std::string& name : request.sample_names()) {
    if (const std::optional<SampleLocation> location = index->find_sample(name)) {
      FIDELIS_TRY(check_commit_sequence(*location->batch, request));
      samples[location->batch].insert(location->sample_index);
    } else if (!withdrawn_names.contains(name)) {
      return index->describe_missing_sample(name);
    }
  }
  // An event per batch keeps each within etcd's limits.
  proto::WithdrawResponse response;
  response.set_sequence(snapshot->get_last_sequence());
  for (const auto& [batch, sample_indexes] : samples) {
    response.add_batch_names(batch->record.batch_name());
    response.set_sample_count(response.sample_count() + sample_indexes.size());
    if (request.is_dry_run()) continue;
    FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& current) {
      return append_withdrawal(current, batch->record.attempt_id(), sample_indexes);
    }));
  }
  return response;
}

Status DataManagementService::append_withdrawal(const CatalogSnapshot& snapshot,
                                                uint64_t attempt_id,
                                                std::set<uint32_t> sample_indexes) {
  const Batch* batch = snapshot.find_batch(attempt_id);
  if (batch == nullptr || !batch->is_committed()) return {};
  proto::BatchRecord record = batch->record;
  for (const uint32_t index : record.withdrawn_sample_indexes()) sample_indexes.erase(index);
  if (sample_indexes.empty()) return {};
  record.mutable_withdrawn_sample_indexes()->Add(sample_indexes.begin(), sample_indexes.end());
  Transaction transaction;
  add_record_change(*batch, record, transaction);
  FIDELIS_TRY(context_.event_log.append_event(snapshot, std::move(transaction)));
  return {};
}

}  // namespace fidelis
