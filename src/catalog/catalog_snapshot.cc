#include "catalog/catalog_snapshot.h"

#include <algorithm>

#include "base/byte_io.h"
#include "base/digest.h"
#include "catalog/catalog_keys.h"

namespace fidelis {

uint64_t compute_freeze_id(const proto::FreezeRecord& freeze) {
  const std::string identity = fmt::format("{} {}", freeze.creation_unix_seconds(), freeze.name());
  const Digest digest = compute_digest(view_as_bytes(identity));
  return ByteReader(digest.bytes).read_fixed<uint64_t>();
}

uint64_t get_order_sequence(const proto::BatchRecord& batch) {
  return batch.former_commit_sequence() != 0 ? batch.former_commit_sequence()
                                             : batch.commit_sequence();
}

bool is_in_freeze(const proto::BatchRecord& batch, const proto::FreezeRecord& freeze) {
  if (!batch.rejoined_freeze_ids().empty() &&
      std::ranges::count(batch.rejoined_freeze_ids(), compute_freeze_id(freeze)) != 0) {
    return true;
  }
  return batch.commit_sequence() < freeze.sequence() &&
         std::ranges::count(freeze.excluded_attempt_ids(), batch.attempt_id()) == 0;
}

uint64_t CatalogSnapshot::get_last_sequence() const {
  return parse_value<proto::CatalogHead>(kHeadKey).last_sequence();
}

const Batch* CatalogSnapshot::find_batch(uint64_t attempt_id) const {
  const auto found = batches_.find(attempt_id);
  return found == batches_.end() ? nullptr : found->second.get();
}

const Batch* CatalogSnapshot::find_committed_batch(std::string_view batch_name) const {
  for (const auto& [attempt_id, batch] : batches_) {
    if (batch->is_committed() && batch->record.batch_name() == batch_name) return batch.get();
  }
  return nullptr;
}

std::vector<const Batch*> CatalogSnapshot::list_committed_batches() const {
  std::vector<const Batch*> batches;
  for (const auto& [attempt_id, batch] : batches_) {
    if (batch->is_committed()) batches.push_back(batch.get());
  }
  std::ranges::sort(batches, {}, [](const Batch* batch) {
    return std::pair(get_order_sequence(batch->record), batch->record.commit_sequence());
  });
  return batches;
}

const proto::NodeRecord* CatalogSnapshot::find_node(uint32_t node_id) const {
  const auto found = nodes_->find(node_id);
  return found == nodes_->end() ? nullptr : &found->second.record;
}

const KeyValue* CatalogSnapshot::find_value(std::string_view key) const {
  const auto found = values_->find(key);
  return found == values_->end() ? nullptr : found->second.get();
}

int64_t CatalogSnapshot::get_mod_revision(std::string_view key) const {
  const KeyValue* entry = find_value(key);
  return entry != nullptr ? entry->mod_revision : 0;
}

std::vector<const KeyValue*> CatalogSnapshot::list_values(std::string_view prefix) const {
  std::vector<const KeyValue*> entries;
  for (auto entry = values_->lower_bound(prefix);
       entry != values_->end() && entry->first.starts_with(prefix); ++entry) {
    entries.push_back(entry->second.get());
  }
  return entries;
}

Result<std::string> CatalogSnapshot::read_paged_value(const proto::PagedValue& reference) const {
  if (const std::string key = make_replacement_key(reference.key_prefix()); find_value(key))
    return read_paged_value(parse_value<proto::PagedValue>(key));
  std::string value;
  for (uint32_t page_index = 0; page_index < reference.page_count(); ++page_index) {
    const std::string key = make_page_key(reference.key_prefix(), page_index);
    const KeyValue* page = find_value(key);
    if (page == nullptr) return make_error(ErrorCode::kNotFound, "missing page: key={}", key);
    value += page->value;
  }
  if (compute_digest(view_as_bytes(value)).serialize_bytes() != reference.digest()) {
    return make_error(ErrorCode::kCorruption, "digest mismatch: key_prefix={}",
                      reference.key_prefix());
  }
  return value;
}

void visit_stripe_changes(const CatalogSnapshot& previous, const CatalogSnapshot& current,
                          const std::function<void(const StoredStripe* before,
                                                   const StoredStripe* after)>& visit_change) {
  static const Batch kEmptyBatch;
  const auto compare_batches = [&](const Batch& before, const Batch& after) {
    if (&before == &after) return;
    const size_t stripe_count = std::max(before.stripes.size(), after.stripes.size());
    for (uint32_t index = 0; index < stripe_count; ++index) {
      if (before.find_stripe(index) != after.find_stripe(index)) {
        visit_change(before.find_stripe(index), after.find_stripe(index));
      }
    }
  };
  for (const auto& [attempt_id, batch] : previous.get_batches()) {
    if (current.find_batch(attempt_id) == nullptr) compare_batches(*batch, kEmptyBatch);
  }
  for (const auto& [attempt_id, batch] : current.get_batches()) {
    const Batch* before = previous.find_batch(attempt_id);
    compare_batches(before != nullptr ? *before : kEmptyBatch, *batch);
  }
}

}  // namespace fidelis
