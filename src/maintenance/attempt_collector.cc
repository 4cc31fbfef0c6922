#include "maintenance/attempt_collector.h"

#include <algorithm>
#include <functional>

#include "base/log.h"
#include "catalog/part_set.h"

namespace fidelis {
namespace {

/// Leaves time for the next inventory.
constexpr Duration kRetryInterval = 1s;

}  // namespace

void AttemptCollector::update_attempts(const CatalogSnapshot& snapshot) {
  const std::vector<uint64_t> previous_ids = std::exchange(removed_attempt_ids_, {});
  const auto previous_records = std::exchange(abandoning_records_, {});
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (batch->is_removed()) removed_attempt_ids_.push_back(attempt_id);
    if (!batch->is_committed() || batch->record.abandoned_stripe_bounds().empty()) continue;
    proto::BatchRecord& record = abandoning_records_[attempt_id];
    record.set_attempt_id(attempt_id);
    *record.mutable_abandoned_stripe_bounds() = batch->record.abandoned_stripe_bounds();
    has_changed_attempts_ |= !previous_records.contains(attempt_id);
  }
  has_changed_attempts_ |= removed_attempt_ids_ != previous_ids;
}

void AttemptCollector::update_remainders(std::span<const uint32_t> changed_node_ids) {
  if (std::exchange(has_changed_attempts_, false)) {
    for (const auto& [node_id, inventory] : inventories_.get_nodes()) check_node(node_id);
  } else {
    for (const uint32_t node_id : changed_node_ids) check_node(node_id);
  }
}

void AttemptCollector::check_node(uint32_t node_id) {
  Remainder remainder;
  for (const uint64_t attempt_id : removed_attempt_ids_) {
    const size_t chunk_count = inventories_.find_node(node_id)->count_attempt_chunks(attempt_id);
    if (chunk_count != 0) remainder.attempt_ids.push_back(attempt_id);
    remainder.chunk_count += chunk_count;
  }
  for (const auto& [attempt_id, record] : abandoning_records_) {
    const size_t chunk_count = list_abandoned_chunks(record, {node_id}).size();
    if (chunk_count != 0) remainder.attempt_ids.push_back(attempt_id);
    remainder.chunk_count += chunk_count;
  }
  remainders_.erase(node_id);
  if (remainder.chunk_count != 0) remainders_.emplace(node_id, std::move(remainder));
}

std::vector<proto::Tombstone> AttemptCollector::list_abandoned_chunks(
    const proto::BatchRecord& record, const std::set<uint32_t>& node_ids) const {
  std::vector<proto::Tombstone> tombstones;
  for (const uint32_t node_id : node_ids) {
    for (const InventoryChunk& chunk : std::ranges::equal_range(
             inventories_.find_node(node_id)->chunks, record.attempt_id(), {},
             [](const InventoryChunk& entry) { return entry.key.attempt_id; })) {
      if (!is_stripe_abandoned(record, chunk.key.stripe_index)) continue;
      proto::Tombstone& tombstone = tombstones.emplace_back();
      *tombstone.mutable_chunk_id() = make_chunk_id(chunk.key);
      tombstone.set_node_id(node_id);
      tombstone.set_generation(chunk.generation);
    }
  }
  return tombstones;
}

void AttemptCollector::start_deletions(const CatalogSnapshot& snapshot) {
  std::map<uint64_t, std::set<uint32_t>> node_ids_by_attempt;
  for (const auto& [node_id, remainder] : remainders_) {
    if (!inventories_.find_node(node_id)->is_reachable()) continue;
    for (const uint64_t attempt_id : remainder.attempt_ids) {
      node_ids_by_attempt[attempt_id].insert(node_id);
    }
  }
  for (auto& [attempt_id, node_ids] : node_ids_by_attempt) {
    if (Clock::now() < start_times_[attempt_id]) continue;
    start_times_[attempt_id] = TimePoint::max();
    const proto::BatchRecord& record = snapshot.find_batch(attempt_id)->record;
    pool_.submit_task(std::bind_front(&AttemptCollector::delete_attempt, this, record, node_ids,
                                      list_abandoned_chunks(record, node_ids)));
  }
}

void AttemptCollector::delete_attempt(const proto::BatchRecord& record,
                                      const std::set<uint32_t>& node_ids,
                                      const std::vector<proto::Tombstone>& abandoned_chunks) {
  const Status status = record.state() == proto::BATCH_STATE_COMMITTED
                            ? deleter_.delete_abandoned_chunks(record, abandoned_chunks)
                            : deleter_.delete_attempt(record, node_ids);
  if (!status && !status.has_code(ErrorCode::kCancelled)) {
    log_warning("cannot delete attempt_id={:016x}: {}", record.attempt_id(),
                status.get_error().message);
  }
  events_.post_event([this, attempt_id = record.attempt_id(), node_ids] {
    start_times_[attempt_id] = Clock::now() + kRetryInterval;
    for (const uint32_t node_id : node_ids) poller_.request_poll(node_id);
  });
}

uint64_t AttemptCollector::count_remaining_chunks() const {
  uint64_t chunk_count = 0;
  for (const auto& [node_id, remainder] : remainders_) {
    if (!inventories_.find_node(node_id)->is_retired()) chunk_count += remainder.chunk_count;
  }
  return chunk_count;
}

bool AttemptCollector::has_due_deletion() const {
  return std::ranges::any_of(remainders_, [&](const auto& entry) {
    return inventories_.find_node(entry.first)->is_reachable();
  });
}

}  // namespace fidelis
