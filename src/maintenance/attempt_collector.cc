#include "maintenance/attempt_collector.h"

#include <algorithm>
#include <functional>

#include "base/log.h"
#include "catalog/attempt_evidence.h"
#include "catalog/batch_origins.h"
#include "catalog/block_ends.h"
#include "catalog/event_history.h"
#include "catalog/omitted_batches.h"
#include "catalog/part_set.h"

namespace fidelis {
namespace {

/// Leaves time for the next inventory.
constexpr Duration kRetryInterval = 1s;

std::map<uint64_t, std::vector<uint64_t>> list_omitted_attempts(const CatalogSnapshot& snapshot) {
  // Of the withdrawn or replaced batches that a restore had added, by batch ID.
  std::map<uint64_t, uint64_t> withdrawn_ids;
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (batch->record.state() != proto::BATCH_STATE_WITHDRAWN && !batch->has_erased_ends) continue;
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

std::map<uint64_t, std::set<std::string>> list_record_names(const CatalogSnapshot& snapshot) {
  std::map<uint64_t, std::set<std::string>> names;
  for (const proto::CatalogEvent& event : list_events(snapshot)) {
    const bool has_content = publishes_content(event);
    for (const uint64_t attempt_id : list_written_attempts(event)) {
      if (has_content) names[attempt_id].insert(make_record_name(event));
      names[attempt_id].insert(event.merged_record_names().begin(),
                               event.merged_record_names().end());
    }
  }
  return names;
}

}  // namespace

void AttemptCollector::update_attempts(const CatalogSnapshot& snapshot, Duration erasure_delay) {
  const std::vector<uint64_t> previous_ids = std::exchange(removed_attempt_ids_, {});
  const auto previous_commits = std::exchange(committed_batches_, {});
  const auto previous_batches = std::exchange(ingesting_batches_, {});
  const std::set<uint64_t> previous_replaced_ids = std::exchange(replaced_attempt_ids_, {});
  outdated_attempt_ids_.clear();
  unmeasured_attempt_ids_.clear();
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (batch->is_ingesting()) ingesting_batches_[attempt_id] = batch;
    if (batch->is_removed()) removed_attempt_ids_.push_back(attempt_id);
    if (batch->record.state() == proto::BATCH_STATE_WITHDRAWN) {
      delay_end_times_.try_emplace(attempt_id, Clock::now() + erasure_delay);
    }
    if (!batch->is_committed()) continue;
    committed_batches_[attempt_id] = batch;
    if (batch->has_erased_ends) replaced_attempt_ids_.insert(attempt_id);
    if (has_outdated_block_ends(snapshot, *batch)) outdated_attempt_ids_.push_back(attempt_id);
    if (needs_block_ends(snapshot, *batch)) unmeasured_attempt_ids_.push_back(attempt_id);
    const auto previous = previous_commits.find(attempt_id);
    has_changed_attempts_ |= previous == previous_commits.end() ||
                             (batch->record.issued_stripe_count() != 0 &&
                              previous->second->mod_revision != batch->mod_revision);
  }
  if (removed_attempt_ids_ != previous_ids || replaced_attempt_ids_ != previous_replaced_ids) {
    has_changed_attempts_ = true;
    record_names_ = list_record_names(snapshot);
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
      const size_t chunk_count = list_abandoned_chunks(*batch, {node_id}).size() +
                                 list_record_contents(attempt_id, {node_id}).size();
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
  const bool is_replaced = replaced_attempt_ids_.contains(attempt_id);
  if (!is_replaced &&
      (committed_batches_.contains(attempt_id) || ingesting_batches_.contains(attempt_id))) {
    return contents;
  }
  const auto add_contents = [&](uint64_t owner_id) {
    const auto names = record_names_.find(owner_id);
    for (const uint32_t node_id : node_ids) {
      const auto find_contents = [&](uint64_t id) {
        return std::ranges::equal_range(poller_.get_record_contents(node_id), id, {},
                                        &RecordContent::attempt_id);
      };
      for (const RecordContent& content : find_contents(owner_id)) {
        if (!is_replaced || content.has_original_ends) contents.insert(content);
      }
      for (const RecordContent& damaged : find_contents(0)) {
        if (names != record_names_.end() && names->second.contains(damaged.damaged_record_name))
          contents.insert(damaged);
      }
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

Status AttemptCollector::erase_contents(const proto::BatchRecord& record,
                                        const std::set<uint32_t>& node_ids,
                                        const std::set<RecordContent>& contents) {
  const bool is_committed = record.state() == proto::BATCH_STATE_COMMITTED;
  if (is_committed && contents.empty()) return {};
  const auto send_requests = [&](const std::set<uint32_t>& ids, bool allows_deletion) {
    return is_committed ? deleter_.replace_contents(ids, contents, allows_deletion)
                        : deleter_.delete_attempt(record, ids, contents, allows_deletion);
  };
  if (Status status = send_requests(node_ids, false);
      !status.has_code(ErrorCode::kResourceExhausted)) {
    return status;
  }
  for (const uint32_t node_id : node_ids) {
    Status status = send_requests({node_id}, false);
    if (status.has_code(ErrorCode::kResourceExhausted) && has_all_record_copies(contents))
      status = send_requests({node_id}, true);
    FIDELIS_TRY(status);
  }
  return {};
}

bool AttemptCollector::has_all_record_copies(const std::set<RecordContent>& contents) const {
  if (!context_.event_log.replicate_events()) return false;
  const RecordReplicas replicas = context_.event_log.list_replicas();
  const auto has_content = [&](uint64_t attempt_id) {
    return std::ranges::count(contents, attempt_id, &RecordContent::attempt_id) != 0;
  };
  return std::ranges::all_of(list_events(*context_.catalog.get_snapshot()), [&](const auto& event) {
    return !publishes_content(event) ||
           std::ranges::none_of(list_written_attempts(event), has_content) ||
           replicas.list_holders(make_record_name(event)).size() >= kRecordCopyCount;
  });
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
    if (!abandoned_chunks.empty()) {
      status = deleter_.delete_abandoned_chunks(*batch, abandoned_chunks,
                                                [&] { return check_record_is_current(*batch); });
    }
    if (status) status = erase_contents(record, node_ids, contents);
  } else {
    status = erase_contents(record, node_ids, contents);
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
  uint64_t chunk_count = outdated_attempt_ids_.size();
  for (const auto& [node_id, remainder] : remainders_) {
    if (!inventories_.find_node(node_id)->is_retired()) chunk_count += remainder.chunk_count;
  }
  return chunk_count;
}

bool AttemptCollector::has_due_deletion() const {
  const auto is_readable = [&](uint64_t id) { return table_.is_batch_readable(id); };
  if (!outdated_attempt_ids_.empty() || std::ranges::any_of(unmeasured_attempt_ids_, is_readable))
    return true;
  return std::ranges::any_of(remainders_, [&](const auto& entry) {
    return inventories_.find_node(entry.first)->accepts_deletions();
  });
}

}  // namespace fidelis
