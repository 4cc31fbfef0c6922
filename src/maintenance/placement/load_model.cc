#include "maintenance/placement/load_model.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace fidelis {
namespace {

using Bounds = LoadModel::Bounds;

/// A region scan ends when its busiest node does, so a node's densest position in an interval
/// counts for more than its mean there (journal/placement.md).
constexpr double kPeakWeight = 0.6;

std::pair<uint64_t, uint32_t> make_group_key(const proto::Stripe& stripe, const proto::Slot& slot) {
  return {stripe.attempt_id(),
          slot.kind() == proto::SLOT_KIND_SITE ? UINT32_MAX : slot.sample_group_index()};
}

/// Returns the start and end of `interval`, which is never empty.
Bounds get_bounds(const proto::Interval& interval) {
  return {interval.start(), std::max(interval.end(), interval.start() + 1)};
}

double get_length(Bounds bounds) { return static_cast<double>(bounds.second - bounds.first); }

double sum_interval_lengths(const proto::Slot& slot) {
  double length = 0;
  for (const proto::Interval& interval : slot.intervals())
    length += get_length(get_bounds(interval));
  return length;
}

bool has_same_chunk(const proto::Stripe& stripe, const proto::Stripe& other,
                    ChunkPosition position) {
  if (position.slot_index >= get_slot_count(other) &&
      find_sparse_slot(other, position.slot_index) == nullptr)
    return false;
  const proto::Chunk& chunk = get_chunk(stripe, position);
  const proto::Chunk& other_chunk = get_chunk(other, position);
  return chunk.node_id() == other_chunk.node_id() && chunk.size_bytes() == other_chunk.size_bytes();
}

}  // namespace

ChunkClass get_chunk_class(const proto::Stripe& stripe, ChunkPosition position) {
  const proto::SlotKind kind = get_slot(stripe, position).kind();
  if (position.is_sparse()) return kind == proto::SLOT_KIND_SITE ? kCountsClass : kSparseClass;
  if (kind == proto::SLOT_KIND_SITE) return kSiteClass;
  if (kind != proto::SLOT_KIND_TILE) return kParityClass;
  return position.is_secondary ? kPositionMajorClass : kSampleMajorClass;
}

bool LoadModel::update_nodes(std::span<const PlacementNode> nodes) {
  bool has_labels = false;
  bool has_new_label = false;
  for (NodeLoad& load : nodes_) load.accepts_chunks = false;
  for (const PlacementNode& node : nodes) {
    const uint32_t node_index = register_node(node.node_id);
    NodeLoad& load = nodes_[node_index];
    load.machine_index = register_machine(node.machine);
    load.accepts_chunks = node.accepts_chunks;
    load.available_bytes = node.available_bytes;
    const uint32_t rack_index = register_rack(node.machine, node.rack);
    has_new_label |= rack_index != load.rack_index && (load.has_rack_label || !node.rack.empty());
    load.rack_index = rack_index;
    load.has_rack_label = !node.rack.empty();
    has_labels |= load.has_rack_label;
  }
  StripeCapacity capacity = StripeCapacity::measure_capacity(nodes);
  undrained_machine_count_ = capacity.machine_count;
  if (!has_labels) capacity = {};
  return std::exchange(capacity_, capacity) != capacity || has_new_label;
}

void LoadModel::update_stripe(const proto::Stripe& previous, const proto::Stripe& current) {
  for (const ChunkPosition position : list_located_positions(previous)) {
    if (!has_same_chunk(previous, current, position)) remove_chunk(previous, position);
  }
  for (const ChunkPosition position : list_located_positions(current)) {
    if (!has_same_chunk(current, previous, position)) add_chunk(current, position);
  }
}

void LoadModel::move_chunk(proto::Stripe& stripe, ChunkPosition position, uint32_t node_id) {
  remove_chunk(stripe, position);
  get_mutable_chunk(stripe, position).set_node_id(node_id);
  add_chunk(stripe, position);
}

std::vector<double> LoadModel::compute_scan_bytes(const proto::Stripe& stripe,
                                                  ChunkPosition position) const {
  const proto::Slot& slot = get_slot(stripe, position);
  if (position.is_secondary || position.is_sparse()) return compute_region_bytes(stripe, position);
  std::vector<double> scan_bytes(nodes_.size());
  const auto group = groups_.find(make_group_key(stripe, slot));
  if (slot.kind() == proto::SLOT_KIND_PARITY || group == groups_.end()) return scan_bytes;
  for (const Share& share : group->second) scan_bytes[share.node_index] += share.size_bytes;
  return scan_bytes;
}

std::vector<double> LoadModel::compute_region_bytes(const proto::Stripe& stripe,
                                                    ChunkPosition position) const {
  const proto::Slot& slot = get_slot(stripe, position);
  std::vector<double> overlap_bytes(nodes_.size());
  std::vector<double> peak_densities(nodes_.size());
  for (const proto::Interval& interval : slot.intervals()) {
    const auto contig = contigs_.find(make_contig_key(stripe, position, interval));
    if (contig == contigs_.end()) continue;
    sweep_interval(contig->second, get_bounds(interval), overlap_bytes, peak_densities);
  }
  const double length = sum_interval_lengths(slot);
  for (size_t index = 0; index < nodes_.size(); ++index) {
    overlap_bytes[index] =
        std::lerp(overlap_bytes[index], peak_densities[index] * length, kPeakWeight);
  }
  return overlap_bytes;
}

void LoadModel::sweep_interval(const ContigLoad& contig, Bounds bounds,
                               std::span<double> overlap_bytes, std::span<double> peak_densities) {
  const auto [start, end] = bounds;
  std::vector<double> densities(peak_densities.size());
  // The intervals that cover the sweep's position, by their end.
  std::multimap<uint64_t, const std::pair<const Bounds, Shares>*> open_intervals;
  for (auto entry = contig.intervals.lower_bound({start - std::min(start, contig.max_length), 0});
       entry != contig.intervals.end() && entry->first.first < end; ++entry) {
    const auto [other_start, other_end] = entry->first;
    if (other_end <= start) continue;
    while (!open_intervals.empty() && open_intervals.begin()->first <= other_start) {
      const auto& [closed_bounds, shares] =
          *open_intervals.extract(open_intervals.begin()).mapped();
      const double scale = 1 / get_length(closed_bounds);
      for (const Share& share : shares) densities[share.node_index] -= scale * share.size_bytes;
    }
    open_intervals.emplace(other_end, &*entry);
    const double scale = 1 / get_length(entry->first);
    const double overlap = get_length({std::max(start, other_start), std::min(end, other_end)});
    for (const auto& [node_index, size_bytes] : entry->second) {
      overlap_bytes[node_index] += overlap * scale * size_bytes;
      densities[node_index] += scale * size_bytes;
      peak_densities[node_index] = std::max(peak_densities[node_index], densities[node_index]);
    }
  }
}

double LoadModel::compute_mean_stored_bytes() const {
  return compute_mean(&NodeLoad::stored_bytes);
}

double LoadModel::compute_mean(const std::function<uint64_t(const NodeLoad&)>& get_bytes) const {
  uint64_t size_bytes = 0;
  size_t node_count = 0;
  for (const NodeLoad& node : nodes_) {
    if (!node.accepts_chunks) continue;
    size_bytes += get_bytes(node);
    ++node_count;
  }
  return node_count == 0 ? 0 : static_cast<double>(size_bytes) / static_cast<double>(node_count);
}

double LoadModel::compute_typical_chunk_bytes() const {
  double stored_bytes = 0;
  for (const NodeLoad& node : nodes_) stored_bytes += static_cast<double>(node.stored_bytes);
  return stored_bytes == 0 ? 0 : squared_size_sum_ / stored_bytes;
}

uint32_t LoadModel::register_node(uint32_t node_id) {
  const auto [entry, is_new] = node_indexes_.try_emplace(node_id, nodes_.size());
  if (is_new) {
    const std::string placeholder = fmt::format("<machine of node {}>", node_id);
    nodes_.push_back({.node_id = node_id,
                      .machine_index = register_machine(placeholder),
                      .rack_index = register_rack(placeholder, "")});
  }
  return entry->second;
}

uint32_t LoadModel::register_machine(const std::string& machine) {
  return machine_indexes_.try_emplace(machine, machine_indexes_.size()).first->second;
}

uint32_t LoadModel::register_rack(const std::string& machine, const std::string& rack) {
  const auto [entry, is_new] = rack.empty()
                                   ? unlabelled_rack_indexes_.try_emplace(machine, rack_count_)
                                   : labelled_rack_indexes_.try_emplace(rack, rack_count_);
  rack_count_ += is_new ? 1 : 0;
  return entry->second;
}

LoadModel::ContigKey LoadModel::make_contig_key(const proto::Stripe& stripe, ChunkPosition position,
                                                const proto::Interval& interval) const {
  return {spreads_across_batches_ ? 0 : stripe.attempt_id(),
          position.is_sparse() ? get_chunk_class(stripe, position) : kPositionMajorClass,
          interval.contig()};
}

template <typename Visitor>
void LoadModel::visit_shares(const proto::Stripe& stripe, ChunkPosition position, Visitor visit) {
  const proto::Slot& slot = get_slot(stripe, position);
  const proto::Chunk& chunk = get_chunk(stripe, position);
  const auto make_share = [&](double fraction) {
    return Share{get_node_index(chunk.node_id()),
                 static_cast<float>(fraction * static_cast<double>(chunk.size_bytes()))};
  };
  if (slot.kind() == proto::SLOT_KIND_PARITY) return;
  if (!position.is_secondary && !position.is_sparse())
    return visit(groups_[make_group_key(stripe, slot)], make_share(1));
  const double total_length = sum_interval_lengths(slot);
  for (const proto::Interval& interval : slot.intervals()) {
    ContigLoad& contig = contigs_[make_contig_key(stripe, position, interval)];
    const auto bounds = get_bounds(interval);
    contig.max_length = std::max(contig.max_length, bounds.second - bounds.first);
    visit(contig.intervals[bounds], make_share(get_length(bounds) / total_length));
  }
}

void LoadModel::add_chunk(const proto::Stripe& stripe, ChunkPosition position) {
  const proto::Chunk& chunk = get_chunk(stripe, position);
  if (chunk.node_id() == 0) return;
  NodeLoad& node = nodes_[register_node(chunk.node_id())];
  node.stored_bytes += chunk.size_bytes();
  ++node.chunk_count;
  squared_size_sum_ += std::pow(chunk.size_bytes(), 2);
  node.class_bytes[get_chunk_class(stripe, position)] += chunk.size_bytes();
  visit_shares(stripe, position, [](Shares& shares, Share share) { shares.push_back(share); });
}

void LoadModel::remove_chunk(const proto::Stripe& stripe, ChunkPosition position) {
  const proto::Chunk& chunk = get_chunk(stripe, position);
  if (chunk.node_id() == 0) return;
  NodeLoad& node = nodes_[get_node_index(chunk.node_id())];
  node.stored_bytes -= chunk.size_bytes();
  --node.chunk_count;
  squared_size_sum_ -= std::pow(chunk.size_bytes(), 2);
  node.class_bytes[get_chunk_class(stripe, position)] -= chunk.size_bytes();
  visit_shares(stripe, position, [](Shares& shares, Share share) {
    const auto found = std::ranges::find(shares, share);
    if (found == shares.end()) return;
    *found = shares.back();
    shares.pop_back();
  });
}

}  // namespace fidelis
