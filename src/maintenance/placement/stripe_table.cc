#include "maintenance/placement/stripe_table.h"

#include <algorithm>
#include <unordered_set>

namespace fidelis {

proto::Stripe StripeRecord::parse_stripe() const {
  proto::Stripe stripe;
  if (!stripe.ParseFromString(serialized_stripe)) stripe.Clear();
  return stripe;
}

void StripeTable::update_nodes(std::vector<PlacementNode> nodes) {
  for (const PlacementNode& node : nodes) {
    const bool is_new = inventories_.find_node(node.node_id) == nullptr;
    const bool was_drained =
        std::exchange(inventories_.get_mutable_node(node.node_id).is_drained, node.is_drained);
    if (is_new || was_drained != node.is_drained) changed_node_ids_.insert(node.node_id);
  }
  nodes_ = std::move(nodes);
}

void StripeTable::update_batch(uint64_t attempt_id, BatchPolicy batch) {
  if (std::exchange(batches_[attempt_id], batch) == batch) return;
  for (auto entry = entries_.lower_bound({attempt_id, 0});
       entry != entries_.end() && entry->first.attempt_id == attempt_id; ++entry) {
    changed_stripe_ids_.insert(entry->first);
  }
}

BatchPolicy StripeTable::get_batch(uint64_t attempt_id) const {
  const auto batch = batches_.find(attempt_id);
  return batch == batches_.end() ? BatchPolicy{} : batch->second;
}

void StripeTable::update_stripe(const StripeRecord& record) {
  const proto::Stripe stripe = record.parse_stripe();
  if (!validate_stripe(stripe)) return;
  const StripeId stripe_id = get_stripe_id(stripe);
  const auto [found, is_new] = entries_.try_emplace(stripe_id);
  Entry& entry = found->second;
  if (!is_new && record.revision <= entry.record.revision) return;

  const proto::Stripe previous = is_new ? proto::Stripe() : entry.record.parse_stripe();
  if (!planned_stripes_.contains(stripe_id)) load_.update_stripe(previous, stripe);
  if (stripe.version() != previous.version() ||
      stripe.sparse_slots_size() < previous.sparse_slots_size()) {
    last_rewrite_revision_ = std::max(last_rewrite_revision_, record.revision);
  }
  entry.record = record;
  entry.chunk_revisions.resize(size_t{2} * get_slot_count(stripe));
  for (const ChunkPosition position : list_chunk_positions(stripe)) {
    if (has_same_copy(stripe, previous, position)) continue;
    entry.chunk_revisions[get_chunk_revision_index(position)] = record.revision;
  }
  entry.node_ids.clear();
  for (const ChunkPosition position : list_located_positions(stripe)) {
    entry.node_ids.push_back(get_chunk(stripe, position).node_id());
  }
  for (const auto& tombstone : stripe.tombstones()) entry.node_ids.push_back(tombstone.node_id());
  changed_stripe_ids_.insert(stripe_id);
}

void StripeTable::remove_stripe(StripeId stripe_id) {
  const auto found = entries_.find(stripe_id);
  if (found == entries_.end()) return;
  release_load(stripe_id);
  load_.update_stripe(found->second.record.parse_stripe(), {});
  retract_assessment(found->second);
  entries_.erase(found);
}

void StripeTable::update_inventory(uint32_t node_id,
                                   std::optional<std::vector<InventoryChunk>> chunks,
                                   int64_t revision) {
  NodeInventory& node = inventories_.get_mutable_node(node_id);
  if (!node.is_reachable()) changed_node_ids_.insert(node_id);
  node.unreachable_since.reset();
  node.revision = revision;
  if (chunks) {
    const std::vector<StripeId> stripe_ids =
        inventories_.replace_chunks(node_id, std::move(*chunks));
    changed_stripe_ids_.insert(stripe_ids.begin(), stripe_ids.end());
  }
  if (auto waiting = unconfirmed_stripes_.extract(node_id))
    changed_stripe_ids_.merge(waiting.mapped());
}

void StripeTable::mark_unreachable(uint32_t node_id, TimePoint now) {
  NodeInventory& node = inventories_.get_mutable_node(node_id);
  if (node.unreachable_since) return;
  node.unreachable_since = now;
  changed_node_ids_.insert(node_id);
  if (auto waiting = unconfirmed_stripes_.extract(node_id))
    changed_stripe_ids_.merge(waiting.mapped());
}

void StripeTable::set_sends_heartbeats(uint32_t node_id, bool sends_heartbeats) {
  NodeInventory& node = inventories_.get_mutable_node(node_id);
  const bool was_retired = node.is_retired();
  node.sends_heartbeats = sends_heartbeats;
  if (node.is_retired() != was_retired) changed_node_ids_.insert(node_id);
}

void StripeTable::set_refuses_deletions(uint32_t node_id, bool refuses_deletions) {
  NodeInventory& node = inventories_.get_mutable_node(node_id);
  if (std::exchange(node.refuses_deletions, refuses_deletions) != refuses_deletions) {
    changed_node_ids_.insert(node_id);
  }
}

bool StripeTable::mark_corrupt(uint32_t node_id, const ChunkKey& key, uint64_t generation) {
  changed_stripe_ids_.insert({key.attempt_id, key.stripe_index});
  return inventories_.mark_corrupt(node_id, key, generation);
}

void StripeTable::mark_foreign_copy(StripeId stripe_id, const proto::Tombstone& tombstone) {
  changed_stripe_ids_.insert(stripe_id);
  inventories_.mark_foreign_copy(stripe_id, tombstone);
}

void StripeTable::assess_changes() {
  publish_nodes();
  invalidate_node_stripes();
  for (const StripeId stripe_id : std::exchange(changed_stripe_ids_, {})) {
    const auto found = entries_.find(stripe_id);
    if (found != entries_.end()) assess_entry(stripe_id, found->second);
  }
}

std::vector<uint32_t> StripeTable::list_unconfirmed_nodes() const {
  std::vector<uint32_t> node_ids;
  node_ids.reserve(unconfirmed_stripes_.size());
  for (const auto& [node_id, stripe_ids] : unconfirmed_stripes_) node_ids.push_back(node_id);
  return node_ids;
}

std::set<uint32_t> StripeTable::list_replaced_copy_holders() const {
  std::set<uint32_t> node_ids;
  if (totals_[Total::kReplacedCopyCount] == 0) return node_ids;
  for (const auto& [stripe_id, entry] : entries_) {
    if (entry.totals[Total::kReplacedCopyCount] == 0) continue;
    const proto::Stripe stripe = entry.record.parse_stripe();
    for (const ChunkCopy& copy : inventories_.get_copies(stripe_id)) {
      if (!is_current_version(stripe, copy)) node_ids.insert(copy.node_id);
    }
  }
  return node_ids;
}

uint32_t StripeTable::find_blocked_erasure_slot_count() const {
  if (totals_[Total::kUnerasedStripeCount] == 0) return 0;
  std::set<uint32_t> machine_indexes;
  for (const uint32_t node_id : accepting_node_ids_) {
    machine_indexes.insert(load_.get_node(node_id).machine_index);
  }
  if (machine_indexes.size() >= kMaxDataSlotCount + kParitySlotCount) return 0;
  uint32_t max_slot_count = 0;
  for (const auto& [stripe_id, entry] : entries_) {
    if (entry.totals[Total::kUnerasedStripeCount] == 0 ||
        entry.totals[Total::kMissingChunkCount] == 0) {
      continue;
    }
    const proto::Stripe stripe = entry.record.parse_stripe();
    if (get_slot_count(stripe) <= std::max<size_t>(max_slot_count, machine_indexes.size()))
      continue;
    const StripeAssessment assessment = assess_record(stripe, entry.record.revision);
    if (assessment.count_absent_primaries() > kParitySlotCount) {
      max_slot_count = get_slot_count(stripe);
    }
  }
  return max_slot_count;
}

std::set<StripeId> StripeTable::list_possibly_unreadable_stripes(StripeId first_stripe_id) const {
  std::set<StripeId> stripe_ids;
  for (const auto& [node_id, unconfirmed_ids] : unconfirmed_stripes_) {
    std::copy_if(unconfirmed_ids.lower_bound(first_stripe_id), unconfirmed_ids.end(),
                 std::inserter(stripe_ids, stripe_ids.end()),
                 [&](StripeId stripe_id) { return entries_.contains(stripe_id); });
  }
  if (!margin_counts_.contains(-1)) return stripe_ids;
  for (auto entry = entries_.lower_bound(first_stripe_id); entry != entries_.end(); ++entry) {
    if (entry->second.margin < 0) stripe_ids.insert(entry->first);
  }
  return stripe_ids;
}

bool StripeTable::is_batch_readable(uint64_t attempt_id) const {
  if (!margin_counts_.contains(-1)) return true;
  const BatchPolicy batch = get_batch(attempt_id);
  return std::none_of(entries_.lower_bound({attempt_id, batch.first_stripe_index}),
                      entries_.lower_bound({attempt_id, batch.end_stripe_index}),
                      [](const auto& entry) { return entry.second.margin < 0; });
}

size_t StripeTable::count_unreadable_stripes(const std::set<uint32_t>& stopped_node_ids) const {
  std::set<uint32_t> machine_indexes;
  std::set<uint32_t> rack_indexes;
  for (const uint32_t node_id : stopped_node_ids) {
    machine_indexes.insert(load_.get_node(node_id).machine_index);
    rack_indexes.insert(load_.get_node(node_id).rack_index);
  }
  const auto is_stopped = [&](uint32_t node_id) { return stopped_node_ids.contains(node_id); };
  size_t stripe_count = 0;
  for (const auto& [stripe_id, entry] : entries_) {
    if (entry.rack_margin >= std::ssize(rack_indexes) ||
        (entry.priority && entry.margin >= std::ssize(machine_indexes)) ||
        std::ranges::none_of(entry.node_ids, is_stopped)) {
      continue;
    }
    const StripeAssessment assessment =
        assess_stripe(entry.record.parse_stripe(), entry.record.revision, {}, inventories_, load_,
                      stopped_node_ids, nullptr, entry.chunk_revisions);
    if (assessment.margin < 0) ++stripe_count;
  }
  return stripe_count;
}

bool StripeTable::awaits_drain_or_erasure(StripeId stripe_id) const {
  const auto found = entries_.find(stripe_id);
  if (found == entries_.end()) return false;
  const Totals& totals = found->second.totals;
  // A missing chunk may be on a drained machine.
  return totals[Total::kDrainingChunkCount] != 0 || totals[Total::kMissingChunkCount] != 0 ||
         totals[Total::kUnerasedStripeCount] != 0;
}

const StripeRecord* StripeTable::find_record(StripeId stripe_id) const {
  const auto found = entries_.find(stripe_id);
  return found == entries_.end() ? nullptr : &found->second.record;
}

std::optional<StripeId> StripeTable::find_next_stripe(StripeId stripe_id) const {
  const auto found = entries_.lower_bound(stripe_id);
  return found == entries_.end() ? std::nullopt : std::optional(found->first);
}

StripeAssessment StripeTable::assess_record(const proto::Stripe& stripe, int64_t revision) const {
  const BatchPolicy batch = get_batch(stripe.attempt_id());
  std::span<const int64_t> chunk_revisions;
  if (const auto entry = entries_.find(get_stripe_id(stripe));
      entry != entries_.end() && entry->second.record.revision == revision) {
    chunk_revisions = entry->second.chunk_revisions;
  }
  return assess_stripe(stripe, revision,
                       batch.covers_stripe(stripe.stripe_index()) ? batch : BatchPolicy(),
                       inventories_, load_, {}, nullptr, chunk_revisions);
}

void StripeTable::reserve_load(const proto::Stripe& planned_stripe) {
  planned_stripes_[get_stripe_id(planned_stripe)] = planned_stripe;
}

void StripeTable::release_load(StripeId stripe_id) {
  const auto planned = planned_stripes_.extract(stripe_id);
  if (planned) load_.update_stripe(planned.mapped(), entries_.at(stripe_id).record.parse_stripe());
}

void StripeTable::publish_nodes() {
  std::vector<PlacementNode> nodes = nodes_;
  std::vector<uint32_t> accepting_node_ids;
  for (PlacementNode& node : nodes) {
    node.accepts_chunks &= inventories_.find_node(node.node_id)->is_reachable();
    if (node.accepts_chunks) accepting_node_ids.push_back(node.node_id);
  }
  if (load_.update_nodes(nodes)) {
    ++topology_version_;
    for (const auto& [stripe_id, entry] : entries_) {
      changed_stripe_ids_.insert(changed_stripe_ids_.end(), stripe_id);
    }
  }
  if (accepting_node_ids != accepting_node_ids_ || !changed_node_ids_.empty()) ++topology_version_;
  accepting_node_ids_ = std::move(accepting_node_ids);
}

void StripeTable::invalidate_node_stripes() {
  if (changed_node_ids_.empty()) return;
  const std::unordered_set<uint32_t> node_ids(changed_node_ids_.begin(), changed_node_ids_.end());
  for (const auto& [stripe_id, entry] : entries_) {
    if (std::ranges::any_of(entry.node_ids, [&](uint32_t id) { return node_ids.contains(id); })) {
      changed_stripe_ids_.insert(changed_stripe_ids_.end(), stripe_id);
    }
  }
  for (const uint32_t node_id : std::exchange(changed_node_ids_, {})) {
    for (const InventoryChunk& chunk : inventories_.find_node(node_id)->chunks) {
      changed_stripe_ids_.insert({chunk.key.attempt_id, chunk.key.stripe_index});
    }
  }
}

void StripeTable::assess_entry(StripeId stripe_id, Entry& entry) {
  retract_assessment(entry);
  const StripeAssessment assessment =
      assess_record(entry.record.parse_stripe(), entry.record.revision);
  TransferReason reason = TransferReason::kDrain;
  if (assessment.needs_erasure()) reason = TransferReason::kErasure;
  for (const ChunkNeed& need : assessment.needs) reason = std::min(reason, need.reason);
  entry.priority = {assessment.margin, reason, stripe_id};
  if (!assessment.sparse_needs.empty()) {
    // Before the transpositions of the stripes that have one layout.
    entry.priority =
        std::min(*entry.priority, {int{kParitySlotCount}, TransferReason::kSparse, stripe_id});
  }
  entry.margin = assessment.margin;
  entry.totals = assessment.totals;
  totals_.add_totals(entry.totals, 1);
  ++margin_counts_[assessment.margin];
  entry.rack_margin = assessment.rack_margin;
  ++rack_margin_counts_[entry.rack_margin];
  for (const uint32_t node_id : assessment.unconfirmed_node_ids) {
    unconfirmed_stripes_[node_id].insert(stripe_id);
  }
  if (assessment.has_work() && assessment.unconfirmed_node_ids.empty()) {
    queue_.insert(*entry.priority);
  }
}

void StripeTable::retract_assessment(Entry& entry) {
  if (!entry.priority) return;
  queue_.erase(*entry.priority);
  totals_.add_totals(entry.totals, -1);
  if (--margin_counts_[entry.margin] == 0) margin_counts_.erase(entry.margin);
  if (--rack_margin_counts_[entry.rack_margin] == 0) rack_margin_counts_.erase(entry.rack_margin);
  entry.priority.reset();
}

}  // namespace fidelis
