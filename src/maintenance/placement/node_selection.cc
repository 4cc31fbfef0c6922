#include "maintenance/placement/node_selection.h"

#include <algorithm>
#include <optional>
#include <tuple>

namespace fidelis {
namespace {

/// Placement leaves this much free on a disk, for records and for writes in flight.
constexpr uint64_t kReservedBytes = 16 << 20;
/// Bytes on a disk count in units of this fraction of the mean, or of this many chunks if that is
/// more.
constexpr double kDiskCostFraction = 0.03;
constexpr double kDiskCostChunkCount = 2;
/// The cost of such a unit, where one more chunk in the same scan costs 1 (journal/placement.md).
constexpr double kClassWeight = 1.1;
constexpr double kDiskWeight = 0.3;
constexpr double kParityDiskWeight = 2;
/// Unequal racks keep some disks short of primaries. Beyond this many units from the mean,
/// position-major chunks make up for that, with this weight (journal/rack-placement.md).
constexpr double kToleratedUnitCount = 2;
constexpr double kCompensationWeight = 20;
/// A secondary avoids its stripe's machines only where that leaves most of the cluster to choose
/// from. The margin does not need it (journal/placement.md).
constexpr size_t kMinMachinesPerSlot = 5;

/// Lower is better.
enum class MachineRank : uint8_t { kPreferred, kAcceptable, kWeak, kColocated, kForbidden };

constexpr uint32_t kNoMachine = UINT32_MAX;

/// The machine indexes of a stripe's chunks, by slot.
struct StripeMachines {
  StripeMachines(const LoadModel& load, const proto::Stripe& stripe)
      : can_survive_four_losses(has_complete_secondaries(stripe)) {
    const auto get_machine = [&](const proto::Chunk& chunk) {
      return chunk.node_id() == 0 ? kNoMachine : load.get_node(chunk.node_id()).machine_index;
    };
    for (const proto::Slot& slot : stripe.slots()) {
      primaries.push_back(get_machine(slot.primary()));
      secondaries.push_back(get_machine(slot.secondary()));
    }
  }

  /// Returns the slot whose primary is on `machine`.
  std::optional<size_t> find_slot(uint32_t machine) const {
    const auto found = std::ranges::find(primaries, machine);
    if (machine == kNoMachine || found == primaries.end()) return std::nullopt;
    return found - primaries.begin();
  }

  bool is_weak_for_secondary(uint32_t slot_index, uint32_t machine) const {
    if (!can_survive_four_losses) return false;
    std::optional<size_t> holder = find_slot(machine);
    if (holder && *holder >= primaries.size() - kParitySlotCount) return true;
    for (uint32_t cycle_length = 1; holder && cycle_length <= kParitySlotCount + 1;
         ++cycle_length) {
      if (*holder == slot_index) return true;
      holder = find_slot(secondaries[*holder]);
    }
    return false;
  }

  std::vector<uint32_t> primaries;
  std::vector<uint32_t> secondaries;
  /// Otherwise the margin is at most 3 wherever the secondaries are.
  bool can_survive_four_losses;
};

class MachineRanks {
 public:
  explicit MachineRanks(size_t machine_count) : ranks_(machine_count, MachineRank::kPreferred) {}

  void lower_rank(uint32_t machine, MachineRank rank) {
    if (machine != kNoMachine) ranks_[machine] = std::max(ranks_[machine], rank);
  }
  MachineRank get_rank(const NodeLoad& node) const { return ranks_[node.machine_index]; }

 private:
  std::vector<MachineRank> ranks_;
};

MachineRanks rank_for_primary(const LoadModel& load, const StripeMachines& machines,
                              uint32_t slot_index) {
  MachineRanks ranks(load.get_machine_count());
  const bool is_parity = slot_index >= machines.primaries.size() - kParitySlotCount;
  for (const uint32_t machine : machines.secondaries) {
    ranks.lower_rank(machine, is_parity && machines.can_survive_four_losses
                                  ? MachineRank::kWeak
                                  : MachineRank::kAcceptable);
  }
  // The machines on which the primary would close a cycle of at most 4 slots.
  std::optional<size_t> holder = slot_index;
  for (uint32_t cycle_length = 1;
       machines.can_survive_four_losses && holder && cycle_length <= kParitySlotCount + 1;
       ++cycle_length) {
    ranks.lower_rank(machines.secondaries[*holder], MachineRank::kWeak);
    holder = machines.find_slot(machines.secondaries[*holder]);
  }
  // With 3 machines down this may be the only machine left; the secondary then moves away.
  ranks.lower_rank(machines.secondaries[slot_index], MachineRank::kColocated);
  for (const uint32_t machine : machines.primaries)
    ranks.lower_rank(machine, MachineRank::kForbidden);
  return ranks;
}

size_t count_accepting_machines(const LoadModel& load) {
  std::vector<bool> accepts_chunks(load.get_machine_count());
  size_t machine_count = 0;
  for (const NodeLoad& node : load.get_nodes()) {
    if (!node.accepts_chunks || accepts_chunks[node.machine_index]) continue;
    accepts_chunks[node.machine_index] = true;
    ++machine_count;
  }
  return machine_count;
}

MachineRanks rank_for_secondary(const LoadModel& load, const StripeMachines& machines,
                                uint32_t slot_index) {
  MachineRanks ranks(load.get_machine_count());
  const bool stays_outside =
      count_accepting_machines(load) >= kMinMachinesPerSlot * machines.primaries.size();
  for (const uint32_t machine : machines.primaries) {
    if (stays_outside) ranks.lower_rank(machine, MachineRank::kAcceptable);
    if (machines.is_weak_for_secondary(slot_index, machine)) {
      ranks.lower_rank(machine, MachineRank::kWeak);
    }
  }
  ranks.lower_rank(machines.primaries[slot_index], MachineRank::kForbidden);
  return ranks;
}

/// Tiles and site chunks mostly even out their class. Parity then evens out the disks.
class DiskCost {
 public:
  DiskCost(const LoadModel& load, ChunkClass chunk_class, double chunk_bytes)
      : chunk_class_(chunk_class) {
    const auto get_unit_bytes = [&](double mean_bytes) {
      return std::max(kDiskCostFraction * mean_bytes, kDiskCostChunkCount * chunk_bytes);
    };
    const double mean_bytes = load.compute_mean_stored_bytes();
    disk_unit_bytes_ = class_unit_bytes_ = get_unit_bytes(mean_bytes);
    if (chunk_class == kPositionMajorClass && load.get_capacity().labelled_rack_count != 0) {
      mean_unit_count_ = mean_bytes / disk_unit_bytes_;
    }
    if (chunk_class != kSiteClass) return;
    // Site chunks are a large part of what a sample scan reads, but so small that many of them
    // would gather on a disk that lacks one tile.
    disk_unit_bytes_ =
        std::max(disk_unit_bytes_, kDiskCostChunkCount * load.compute_typical_chunk_bytes());
    class_unit_bytes_ = get_unit_bytes(
        load.compute_mean([](const NodeLoad& node) { return node.class_bytes[kSiteClass]; }));
  }

  double compute_cost(const NodeLoad& node) const {
    const double disk_unit_count = static_cast<double>(node.stored_bytes) / disk_unit_bytes_;
    if (chunk_class_ == kParityClass) return kParityDiskWeight * disk_unit_count;
    const double deviation = disk_unit_count - mean_unit_count_.value_or(disk_unit_count);
    const double excess =
        deviation - std::clamp(deviation, -kToleratedUnitCount, kToleratedUnitCount);
    return (kCompensationWeight * excess) + (kDiskWeight * disk_unit_count) +
           (kClassWeight * static_cast<double>(node.class_bytes[chunk_class_]) / class_unit_bytes_);
  }

 private:
  ChunkClass chunk_class_;
  double disk_unit_bytes_;
  double class_unit_bytes_;
  /// Only for a chunk that compensates for unequal racks.
  std::optional<double> mean_unit_count_;
};

Error make_placement_error(const LoadModel& load, const proto::Stripe& stripe, uint64_t size_bytes,
                           size_t full_node_count) {
  if (full_node_count > 0) {
    return make_error(ErrorCode::kResourceExhausted,
                      "too little disk space for a chunk: size_bytes={} full_node_count={}",
                      size_bytes, full_node_count);
  }
  return make_error(
      ErrorCode::kUnavailable,
      "too few healthy machines for a stripe{}: required_machine_count={} "
      "writable_machine_count={}",
      load.get_capacity().requires_rack_spread() ? ", which uses at most 3 of each rack" : "",
      get_slot_count(stripe), count_accepting_machines(load));
}

}  // namespace

Result<NodeChoice> select_node(const LoadModel& load, const proto::Stripe& stripe,
                               ChunkPosition position, const NodePenalty& penalty,
                               RackLimit rack_limit, const NodeFilter& is_eligible) {
  FIDELIS_CHECK(get_chunk(stripe, position).node_id() == 0);
  const StripeMachines machines(load, stripe);
  const MachineRanks ranks = position.is_secondary
                                 ? rank_for_secondary(load, machines, position.slot_index)
                                 : rank_for_primary(load, machines, position.slot_index);
  const std::vector<double> scan_bytes = load.compute_scan_bytes(stripe, position);
  const uint64_t size_bytes = get_chunk(stripe, position).size_bytes();
  const double chunk_bytes = std::max(1.0, static_cast<double>(size_bytes));
  const DiskCost disk_cost(load, get_chunk_class(stripe, position), chunk_bytes);
  // The hash breaks ties differently for each chunk, so that coordinators with equal views of the
  // load do not send concurrent ingests to the same nodes.
  const uint64_t seed = std::hash<ChunkKey>()(make_chunk_key(stripe, position));

  struct Candidate {
    RackCost rack_cost;
    MachineRank rank;
    double cost;
    uint64_t hash;
    uint32_t node_id;

    NodeChoice get_choice() const { return {node_id, rank >= MachineRank::kWeak}; }
    auto operator<=>(const Candidate&) const = default;
  };
  std::optional<Candidate> best;
  const RackConstraints constraints(load, stripe, rack_limit.recorded_stripe);
  std::vector<std::optional<RackCost>> rack_costs(
      load.get_capacity().labelled_rack_count == 0 ? 0 : load.get_rack_count());
  const auto get_rack_cost = [&](const NodeLoad& node) -> RackCost {
    if (rack_costs.empty()) return 0;
    std::optional<RackCost>& cost = rack_costs[node.rack_index];
    if (!cost) cost = constraints.compute_cost(position, node.rack_index);
    return *cost;
  };
  size_t full_node_count = 0;
  for (size_t node_index = 0; node_index < scan_bytes.size(); ++node_index) {
    const NodeLoad& node = load.get_nodes()[node_index];
    if (!node.accepts_chunks || ranks.get_rank(node) == MachineRank::kForbidden) continue;
    const RackCost rack_cost = get_rack_cost(node);
    if (rack_cost > (best ? best->rack_cost : rack_limit.max_cost)) continue;
    if (node.available_bytes < size_bytes + kReservedBytes) {
      ++full_node_count;
      continue;
    }
    const double cost =
        scan_bytes[node_index] / chunk_bytes + disk_cost.compute_cost(node) + penalty(node);
    if (cost == kExcludedPenalty) continue;
    const Candidate candidate{rack_cost, ranks.get_rank(node), cost, mix_bits(seed + node.node_id),
                              node.node_id};
    if (best && *best < candidate) continue;
    if (!is_eligible || is_eligible(candidate.get_choice())) best = candidate;
  }
  if (!best) return make_placement_error(load, stripe, size_bytes, full_node_count);
  return best->get_choice();
}

Status assign_primaries(LoadModel& load, proto::Stripe& stripe, const NodePenalty& penalty) {
  RackLimit rack_limit;
  if (load.get_capacity().requires_rack_spread()) rack_limit.max_cost = kExcessPrimaryCost - 1;
  // Parity needs three racks, which the data chunks may not leave.
  const uint32_t first_index =
      load.get_capacity().labelled_rack_count == 0 ? 0 : get_data_slot_count(stripe);
  for (uint32_t offset = 0; offset < get_slot_count(stripe); ++offset) {
    const ChunkPosition position{(first_index + offset) % get_slot_count(stripe), false};
    if (get_chunk(stripe, position).node_id() != 0) continue;
    const NodeChoice choice = FIDELIS_TRY(select_node(load, stripe, position, penalty, rack_limit));
    load.move_chunk(stripe, position, choice.node_id);
    get_mutable_chunk(stripe, position).set_generation(stripe.generation());
  }
  return {};
}

std::vector<ChunkPosition> find_weak_secondaries(const LoadModel& load,
                                                 const proto::Stripe& stripe) {
  const StripeMachines machines(load, stripe);
  std::vector<ChunkPosition> positions;
  for (uint32_t slot_index = 0; slot_index < get_data_slot_count(stripe); ++slot_index) {
    if (machines.is_weak_for_secondary(slot_index, machines.secondaries[slot_index])) {
      positions.push_back({slot_index, true});
    }
  }
  return positions;
}

std::vector<ChunkPosition> find_weak_chunks(const LoadModel& load, const proto::Stripe& stripe) {
  std::vector<ChunkPosition> positions = find_weak_secondaries(load, stripe);
  if (positions.empty()) return positions;
  const StripeMachines machines(load, stripe);
  for (uint32_t slot_index = get_data_slot_count(stripe); slot_index < get_slot_count(stripe);
       ++slot_index) {
    const uint32_t machine = machines.primaries[slot_index];
    if (machine != kNoMachine && std::ranges::count(machines.secondaries, machine) != 0) {
      positions.push_back({slot_index, false});
    }
  }
  return positions;
}

}  // namespace fidelis
