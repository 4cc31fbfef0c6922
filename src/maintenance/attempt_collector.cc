#include "maintenance/attempt_collector.h"

#include <algorithm>
#include <functional>

#include "base/log.h"
#include "catalog/attempt_evidence.h"
#include "catalog/batch_origins.h"
#include "catalog/omitted_batches.h"
#include "catalog/part_set.h"

namespace fidelis {
namespace {

/// Leaves time for the next inventory.
constexpr Duration kRetryInterval = 1s;

std::map<uint64_t, std::vector<uint64_t>> list_omitted_attempts(const CatalogSnapshot& snapshot) {
  // Of the withdrawn batches that a restore had added, by batch ID.
  std::map<uint64_t, uint64_t> withdrawn_ids;
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (batch->record.state() != proto::BATCH_STATE_WITHDRAWN) continue;
    const uint64_t batch_id = get_batch_origin(snapshot, *batch).batch_id();
    if (batch_id != attempt_id) withdrawn_ids[batch_id] = attempt_id;
  }
  std::map<uint64_t, std::vector<uint64_t>> omitted_ids;
  if (withdrawn_ids.empty()) return omitted_ids;
  for (const proto::BatchRecord& record : list_omitted_batches(snapshot)) {
    const auto withdrawn =
        withdrawn_ids.find(get_batch_origin(snapshot, {.record = record}).batch_id());
    if (withdrawn != withdrawn_ids.end())
      omitted_ids[withdrawn->second].push_back(record.attempt_id());
  }
  return omitted_ids;
}

}  // namespace

void AttemptCollector::update_attempts(const CatalogSnapshot& snapshot, Duration erasure_delay) {
  const std::vector<uint64_t> previous_ids = std::exchange(removed_attempt_ids_, {});
  const auto previous_commits = std::exchange(committed_batches_, {});
  const auto previous_batches = std::exchange(ingesting_batches_, {});
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (batch->is_ingesting()) ingesting_batches_[attempt_id] = batch;
    if (batch->is_removed()) removed_attempt_ids_.push_back(attempt_id);
    if (batch->record.state() == proto::BATCH_STATE_WITHDRAWN) {
      delay_end_times_.try_emplace(attempt_id, Clock::now() + erasure_delay);
    }
    if (!batch->is_committed()) continue;
    committed_batches_[attempt_id] = batch;
    const auto previous = previous_commits.find(attempt_id);
    has_changed_attempts_ |= previous == previous_commits.end() ||
                             (batch->record.issued_stripe_count() != 0 &&
                              previous->second->mod_revision != batch->mod_revision);
  }
  if (removed_attempt_ids_ != previous_ids) {
    has_changed_attempts_ = true;
    omitted_attempt_ids_ = list_omitted_attempts(snapshot);
  }
  has_changed_ingests_ |= ingesting_batches_ != previous_batches;
}

void AttemptCollector::update_remainders(std::span<const uint32_t> changed_node_ids) {
  if (std::exchange(has_changed_attempts_, false)) {
    for (const auto& [node_id, inventory] : inventories_.get_nodes()) check_node(node_id);
  } else {
    for (const uint32_t node_id : changed_node_ids) check_node(node_id);
  }
  const bool has_changed_ingests = std::exchange(has_changed_ingests_, false);
  const std::set<uint32_t> previous_ids = std::exchange(drained_node_ids_, {});
  for (const auto& [node_id, inventory] : inventories_.get_nodes()) {
    if (inventory.is_drained) drained_node_ids_.insert(node_id);
    if (inventory.is_drained != previous_ids.contains(node_id) ||
        (inventory.is_drained && has_changed_ingests)) {
      check_node(node_id);
    }
  }
}

void AttemptCollector::check_node(uint32_t node_id) {
  Remainder remainder;
  for (const uint64_t attempt_id : removed_attempt_ids_) {
    const size_t chunk_count = inventories_.find_node(node_id)->count_attempt_chunks(attempt_id) +
                               list_record_contents(attempt_id, {node_id}).size();
    if (chunk_count != 0) remainder.attempt_ids.push_back(attempt_id);
    remainder.chunk_count += chunk_count;
  }
  for (const CatalogSnapshot::BatchMap* batches : {&committed_batches_, &ingesting_batches_}) {
    for (const auto& [attempt_id, batch] : *batches) {
      const size_t chunk_count = list_abandoned_chunks(*batch, {node_id}).size();
      if (chunk_count != 0) remainder.attempt_ids.push_back(attempt_id);
      remainder.chunk_count += chunk_count;
    }
  }
  remainders_.erase(node_id);
  if (remainder.chunk_count != 0) remainders_.emplace(node_id, std::move(remainder));
}

bool AttemptCollector::is_abandoned_on_node(const Batch& batch, uint32_t stripe_index,
                                            const NodeInventory& node) {
  if (!batch.is_ingesting())
    return batch.is_committed() && is_stripe_abandoned(batch, stripe_index);
  return node.is_drained && batch.find_stripe(stripe_index) == nullptr;
}

std::vector<proto::Tombstone> AttemptCollector::list_abandoned_chunks(
    const Batch& batch, const std::set<uint32_t>& node_ids) const {
  // Most batches have no gap, so only the chunks past their last stripe are visited.
  const bool is_contiguous = batch.is_committed() &&
                             batch.record.abandoned_stripe_bounds().empty() &&
                             !batch.record.has_current_stripes();
  const ChunkKey first_key{.attempt_id = batch.record.attempt_id(),
                           .stripe_index = is_contiguous ? batch.manifest->stripe_count() : 0};
  std::vector<proto::Tombstone> tombstones;
  for (const uint32_t node_id : node_ids) {
    const NodeInventory& node = *inventories_.find_node(node_id);
    const auto first = std::ranges::lower_bound(node.chunks, first_key, {}, &InventoryChunk::key);
    for (const InventoryChunk& chunk : std::ranges::subrange(first, node.chunks.end())) {
      if (chunk.key.attempt_id != first_key.attempt_id) break;
      if (!is_abandoned_on_node(batch, chunk.key.stripe_index, node)) continue;
      proto::Tombstone& tombstone = tombstones.emplace_back();
      *tombstone.mutable_chunk_id() = make_chunk_id(chunk.key);
      tombstone.set_node_id(node_id);
      tombstone.set_generation(chunk.generation);
    }
  }
  return tombstones;
}

std::set<RecordContent> AttemptCollector::list_record_contents(
    uint64_t attempt_id, const std::set<uint32_t>& node_ids) const {
  std::set<RecordContent> contents;
  const auto add_contents = [&](uint64_t owner_id) {
    for (const uint32_t node_id : node_ids) {
      const auto found = std::ranges::equal_range(poller_.get_record_contents(node_id), owner_id,
                                                  {}, &RecordContent::attempt_id);
      contents.insert(found.begin(), found.end());
    }
  };
  add_contents(attempt_id);
  if (const auto omitted = omitted_attempt_ids_.find(attempt_id);
      omitted != omitted_attempt_ids_.end())
    std::ranges::for_each(omitted->second, add_contents);
  return contents;
}

void AttemptCollector::start_deletions(const CatalogSnapshot& snapshot, bool skips_erasure_delay) {
  std::map<uint64_t, std::set<uint32_t>> node_ids_by_attempt;
  for (const auto& [node_id, remainder] : remainders_) {
    if (!inventories_.find_node(node_id)->accepts_deletions()) continue;
    for (const uint64_t attempt_id : remainder.attempt_ids) {
      node_ids_by_attempt[attempt_id].insert(node_id);
    }
  }
  for (auto& [attempt_id, node_ids] : node_ids_by_attempt) {
    if (Clock::now() < start_times_[attempt_id]) continue;
    if (!skips_erasure_delay && Clock::now() < delay_end_times_[attempt_id]) continue;
    const std::shared_ptr<const Batch>& batch = snapshot.get_batches().at(attempt_id);
    // The abandoned stripes may be those of a restripe whose commit this catalog lacks.
    if (batch->is_committed() && !table_.is_batch_readable(attempt_id)) continue;
    start_times_[attempt_id] = TimePoint::max();
    pool_.submit_task(std::bind_front(&AttemptCollector::delete_attempt, this, batch, node_ids,
                                      list_abandoned_chunks(*batch, node_ids),
                                      list_record_contents(attempt_id, node_ids)));
  }
}

/// A restripe that began after `batch` may have written the chunks past its last stripe.
Status AttemptCollector::check_record_is_current(const Batch& batch) const {
  const SnapshotPointer snapshot = FIDELIS_TRY(context_.catalog.synchronize_snapshot());
  const Batch* current = snapshot->find_batch(batch.record.attempt_id());
  if (current != nullptr && current->record.SerializeAsString() == batch.record.SerializeAsString())
    return {};
  return make_error(ErrorCode::kCancelled, "the record of attempt_id={:016x} has changed",
                    batch.record.attempt_id());
}

/// The drain may be cancelled and a stripe recorded right afterwards. Its acknowledgment then finds
/// the chunk absent and awaits the repair, or removes its mark, which prevents the deletion.
Status AttemptCollector::check_stripes_are_unrecorded(
    uint64_t attempt_id, std::span<const proto::Tombstone> tombstones) const {
  const SnapshotPointer snapshot = FIDELIS_TRY(context_.catalog.synchronize_snapshot());
  const Batch* batch = snapshot->find_batch(attempt_id);
  if (batch == nullptr || std::ranges::any_of(tombstones, [&](const proto::Tombstone& tombstone) {
        return batch->find_stripe(tombstone.chunk_id().stripe_index()) != nullptr;
      })) {
    return make_error(ErrorCode::kCancelled, "the stripes of attempt_id={:016x} have changed",
                      attempt_id);
  }
  return AttemptEvidence(context_, attempt_id).check_not_committed();
}

void AttemptCollector::delete_attempt(const std::shared_ptr<const Batch>& batch,
                                      const std::set<uint32_t>& node_ids,
                                      const std::vector<proto::Tombstone>& abandoned_chunks,
                                      const std::set<RecordContent>& contents) {
  const proto::BatchRecord& record = batch->record;
  Status status;
  if (record.state() == proto::BATCH_STATE_INGESTING) {
    status = deleter_.delete_copies(abandoned_chunks, [&] {
      return check_stripes_are_unrecorded(record.attempt_id(), abandoned_chunks);
    });
  } else if (record.state() == proto::BATCH_STATE_COMMITTED) {
    status = deleter_.delete_abandoned_chunks(*batch, abandoned_chunks,
                                              [&] { return check_record_is_current(*batch); });
  } else {
    status = deleter_.delete_attempt(record, node_ids, contents);
  }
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
    return inventories_.find_node(entry.first)->accepts_deletions();
  });
}

}  // namespace fidelis
