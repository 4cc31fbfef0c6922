#include "coordinator/ingest/part_transitions.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <string_view>
#include <unordered_set>
#include <utility>

#include "catalog/batch_transitions.h"
#include "catalog/catalog_keys.h"
#include "catalog/event_history.h"
#include "catalog/restripe_state.h"

namespace fidelis {
namespace {

constexpr size_t kMaxDeletionCount = 100;

/// Returns a sample of `manifest` that `other` lacks.
const std::string* find_extra_sample(const proto::Manifest& manifest,
                                     const proto::Manifest& other) {
  const std::unordered_set<std::string_view> names(other.sample_names().begin(),
                                                   other.sample_names().end());
  for (const std::string& name : manifest.sample_names()) {
    if (!names.contains(name)) return &name;
  }
  return nullptr;
}

}  // namespace

void add_first_part(const proto::BatchRecord& record, const proto::BeginIngestRequest& request,
                    Transaction& transaction) {
  proto::PartPlan plan;
  *plan.mutable_reservation() = record;
  plan.set_part_count(request.part_count());
  plan.set_options_digest(request.options_digest());
  transaction.put_value(PartKeys(record.attempt_id()).plan, plan.SerializeAsString());
  add_writer({.attempt_id = record.attempt_id()}, request, transaction);
}

Status check_part_request(const Batch& batch, const PartSet& parts,
                          const proto::BeginIngestRequest& request) {
  const auto make_refusal = [&](const std::string& difference) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "batch \"{}\" is being ingested in {} parts, and {}; `fidelis ingest "
                      "--abort` discards them",
                      batch.record.batch_name(), parts.plan.part_count(), difference);
  };
  if (request.part_count() == 0) return make_refusal("this ingest has no --part");
  const std::string part =
      fmt::format("part {}/{}", request.part_index() + 1, request.part_count());
  if (request.part_count() != parts.plan.part_count()) return make_refusal("this is " + part);
  if (request.options_digest() != parts.plan.options_digest()) {
    return make_refusal(part + " has another --unlisted, --callable or --position-fields");
  }
  if (const std::string* name = find_extra_sample(request.manifest(), *batch.manifest)) {
    return make_refusal(fmt::format("only {} has sample \"{}\"", part, *name));
  }
  if (const std::string* name = find_extra_sample(*batch.manifest, request.manifest())) {
    return make_refusal(fmt::format("{} lacks sample \"{}\"", part, *name));
  }
  return {};
}

void add_writer(PartSet parts, const proto::BeginIngestRequest& request, Transaction& transaction) {
  const PartKeys keys(parts.attempt_id);
  for (const proto::PartWriter& former : parts.allocation.writers()) {
    if (former.part_index() != request.part_index()) continue;
    const std::string lease_key = keys.make_lease_key(former.writer_id());
    // The guard fails if the former writer has finished the part meanwhile.
    transaction.require_presence(lease_key).delete_key(lease_key);
  }
  proto::PartWriter& writer = *parts.allocation.add_writers();
  writer.set_writer_id(request.manifest().attempt_id());
  writer.set_part_index(request.part_index());
  transaction.put_value(keys.make_lease_key(writer.writer_id()), "");
  parts.add_allocation_change(transaction);
}

Result<PartSet> get_writer_parts(const CatalogSnapshot& snapshot, uint64_t attempt_id,
                                 uint64_t writer_id) {
  const Batch* batch = FIDELIS_TRY(get_ingesting_batch(snapshot, attempt_id));
  std::optional<PartSet> parts = PartSet::load_parts(snapshot, attempt_id);
  if (parts && parts->find_writer(writer_id) != nullptr) return std::move(*parts);
  return make_error(ErrorCode::kFailedPrecondition,
                    "writer_id={:016x} of batch \"{}\" was fenced: a later ingest of the same part "
                    "replaced it, or it was not renewed in time",
                    writer_id, batch->record.batch_name());
}

bool has_window_capacity(const proto::PartAllocation& allocation, const proto::PartWriter& writer,
                         uint32_t write_window) {
  const int reserved_count = writer.window_stripe_indexes().empty() ? 0 : 1;
  size_t stripe_count = 0;
  for (const proto::PartWriter& other : allocation.writers()) {
    stripe_count += std::max(other.window_stripe_indexes_size(), reserved_count);
  }
  return stripe_count < write_window;
}

void add_window_release(PartSet parts, uint64_t writer_id, uint32_t stripe_index,
                        Transaction& transaction) {
  auto& indexes = *parts.find_writer(writer_id)->mutable_window_stripe_indexes();
  indexes.erase(std::remove(indexes.begin(), indexes.end(), stripe_index), indexes.end());
  transaction.require_presence(PartKeys(parts.attempt_id).make_lease_key(writer_id));
  parts.add_allocation_change(transaction);
}

Status commit_abort(const CoordinatorContext& context, const CatalogSnapshot& snapshot,
                    const Batch& batch, const std::string& reason, Transaction guards) {
  const std::string plan_key = PartKeys(batch.record.attempt_id()).plan;
  guards.require_revision(plan_key, snapshot.get_mod_revision(plan_key));
  add_batch_removal(batch, proto::BATCH_STATE_ABORTED, reason, guards);
  if (snapshot.parse_value<proto::PartPlan>(plan_key).sequence() != 0) {
    FIDELIS_TRY(context.event_log.append_event(snapshot, std::move(guards)));
  } else {
    FIDELIS_TRY(context.catalog.commit_transaction(std::move(guards)));
  }
  return {};
}

Status commit_restripe_cancellation(const CoordinatorContext& context,
                                    const CatalogSnapshot& snapshot, const Batch& batch,
                                    Transaction guards) {
  proto::BatchRecord record = batch.record;
  add_restripe_cancellation(record, guards);
  add_record_change(batch, record, guards);
  FIDELIS_TRY(context.event_log.append_event(snapshot, std::move(guards)));
  return {};
}

bool has_abort_event(const CatalogSnapshot& snapshot, uint64_t attempt_id) {
  const Batch* batch = snapshot.find_batch(attempt_id);
  if (batch == nullptr || batch->record.state() != proto::BATCH_STATE_ABORTED) return false;
  const std::string key = make_batch_key(attempt_id);
  return std::ranges::any_of(list_events(snapshot), [&](const proto::CatalogEvent& event) {
    return std::ranges::count(event.writes(), key, &proto::CatalogWrite::key) != 0;
  });
}

Status check_all_parts_finished(const PartSet& parts) {
  const std::vector<uint32_t> missing_parts = parts.list_missing_parts();
  if (missing_parts.empty()) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "batch \"{}\" has missing parts: {} (part_count={}); the finished parts are kept",
      parts.plan.reservation().batch_name(), fmt::join(missing_parts, ","),
      parts.plan.part_count());
}

Result<size_t> delete_abandoned_stripes(Catalog& catalog, const Batch& batch,
                                        const PartSet& parts) {
  const std::set<uint32_t> owned_indexes = parts.list_owned_stripes();
  std::vector<Transaction> transactions;
  size_t stripe_count = 0;
  for (uint32_t index = 0; index < batch.stripes.size(); ++index) {
    if (batch.find_stripe(index) == nullptr || owned_indexes.contains(index)) continue;
    if (stripe_count++ % kMaxDeletionCount == 0) transactions.emplace_back();
    transactions.back().delete_key(make_stripe_key(parts.attempt_id, index));
  }
  for (Transaction& transaction : transactions) {
    FIDELIS_TRY(catalog.commit_transaction(std::move(transaction)));
  }
  return stripe_count;
}

void set_abandoned_stripes(const PartSet& parts, proto::BatchRecord& record) {
  std::set<uint32_t> range_ends = parts.list_owned_stripes();
  range_ends.insert(parts.allocation.stripe_count());
  uint32_t start = 0;
  for (const uint32_t end : range_ends) {
    if (start < end) {
      record.add_abandoned_stripe_bounds(start);
      record.add_abandoned_stripe_bounds(end);
    }
    start = end + 1;
  }
}

}  // namespace fidelis
