#include "catalog/part_set.h"

#include <algorithm>

#include "base/compression.h"
#include "catalog/catalog_keys.h"
#include "catalog/restripe_state.h"

namespace fidelis {

std::optional<PartSet> PartSet::load_parts(const CatalogSnapshot& snapshot, uint64_t attempt_id) {
  const PartKeys keys(attempt_id);
  if (snapshot.find_value(keys.plan) == nullptr) return std::nullopt;
  PartSet parts{.attempt_id = attempt_id,
                .plan = snapshot.parse_value<proto::PartPlan>(keys.plan),
                .allocation = snapshot.parse_value<proto::PartAllocation>(keys.allocation),
                .allocation_revision = snapshot.get_mod_revision(keys.allocation)};
  auto& writers = *parts.allocation.mutable_writers();
  const auto has_ended = [&](const proto::PartWriter& writer) {
    return snapshot.find_value(keys.make_lease_key(writer.writer_id())) == nullptr;
  };
  writers.erase(std::remove_if(writers.begin(), writers.end(), has_ended), writers.end());
  for (const KeyValue* entry : snapshot.list_values(keys.finished_prefix)) {
    const auto part = snapshot.parse_value<proto::FinishedPart>(entry->key);
    parts.finished_parts[part.writer().part_index()] = part;
  }
  return parts;
}

proto::PartWriter* PartSet::find_writer(uint64_t writer_id) {
  for (proto::PartWriter& writer : *allocation.mutable_writers()) {
    if (writer.writer_id() == writer_id) return &writer;
  }
  return nullptr;
}

bool PartSet::has_other_parts(std::optional<uint32_t> part_index) const {
  return !finished_parts.empty() ||
         std::ranges::any_of(allocation.writers(),
                             [&](const auto& writer) { return writer.part_index() != part_index; });
}

std::vector<uint32_t> PartSet::list_missing_parts() const {
  std::vector<uint32_t> numbers;
  for (uint32_t index = 0; index < plan.part_count(); ++index) {
    if (!finished_parts.contains(index)) numbers.push_back(index + 1);
  }
  return numbers;
}

std::set<uint32_t> PartSet::list_owned_stripes() const {
  std::set<uint32_t> indexes;
  const auto add_stripes = [&](const proto::PartWriter& writer) {
    indexes.insert(writer.stripe_indexes().begin(), writer.stripe_indexes().end());
  };
  for (const proto::PartWriter& writer : allocation.writers()) add_stripes(writer);
  for (const auto& [part_index, part] : finished_parts) add_stripes(part.writer());
  return indexes;
}

void PartSet::add_allocation_change(Transaction& transaction) const {
  const std::string key = PartKeys(attempt_id).allocation;
  transaction.require_revision(key, allocation_revision)
      .put_value(key, allocation.SerializeAsString());
}

void PartSet::add_guards(Transaction& transaction) const {
  const PartKeys keys(attempt_id);
  transaction.require_revision(keys.allocation, allocation_revision);
  for (const proto::PartWriter& writer : allocation.writers()) {
    transaction.require_presence(keys.make_lease_key(writer.writer_id()));
  }
}

const Batch* find_reserved_batch(const CatalogSnapshot& snapshot, std::string_view batch_name) {
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (batch->is_ingesting() && batch->record.has_manifest() &&
        batch->record.batch_name() == batch_name) {
      return batch.get();
    }
  }
  return nullptr;
}

bool is_stripe_abandoned(const proto::BatchRecord& record, uint32_t stripe_index) {
  const auto& bounds = record.abandoned_stripe_bounds();
  return (std::ranges::upper_bound(bounds, stripe_index) - bounds.begin()) % 2 == 1;
}

bool is_stripe_abandoned(const Batch& batch, uint32_t stripe_index) {
  const proto::BatchRecord& record = batch.record;
  if (contains_stripe(record.restripe().stripes(), stripe_index)) return false;
  if (record.has_current_stripes()) return !contains_stripe(record.current_stripes(), stripe_index);
  if (batch.find_stripe(stripe_index) != nullptr) return false;
  const uint32_t stripe_count = batch.manifest->stripe_count();
  return (stripe_count != 0 && stripe_index >= stripe_count) ||
         is_stripe_abandoned(batch.record, stripe_index);
}

proto::PagedValue find_part_reference(const proto::CatalogWrite& write) {
  if (write.key().ends_with(kPartPlanSuffix)) {
    proto::PartPlan plan;
    plan.ParseFromString(write.value());
    return plan.reservation().manifest();
  }
  proto::FinishedPart part;
  part.ParseFromString(write.value());
  return part.description();
}

}  // namespace fidelis
