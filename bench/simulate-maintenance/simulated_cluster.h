#pragma once

#include <algorithm>
#include <random>

#include "maintenance/placement/repair_scheduler.h"
#include "maintenance/placement/stripe_placer.h"
#include "maintenance/placement/stripe_update.h"

namespace fidelis {

struct BatchShape {
  uint32_t sample_group_count = 8;
  uint32_t site_group_count = 20;
  bool has_partial_secondaries = false;
  uint32_t min_tile_percent = 100;
  /// Adds site slots too.
  bool has_sparse_slots = false;
};

/// A catalog and nodes in memory, around the real RepairScheduler. Nodes are numbered from 1. The
/// unit tests use it too.
class SimulatedCluster {
 public:
  static constexpr uint64_t kGenomeLength = 3'000'000'000;
  static constexpr uint64_t kChunkBytes = 128 << 20;

  SimulatedCluster(uint32_t machine_count, uint32_t nodes_per_machine, SchedulerOptions options,
                   uint64_t seed)
      : scheduler(options), random_(seed), nodes_per_machine_(nodes_per_machine) {
    add_machines(machine_count);
  }

  void add_machines(uint32_t machine_count, const std::string& rack = "") {
    for (uint32_t count = 0; count < machine_count * nodes_per_machine_; ++count) {
      const auto node_id = static_cast<uint32_t>(nodes.size() + 1);
      nodes[node_id].rack = rack;
      changed_node_ids_.insert(node_id);
    }
    publish_nodes();
  }

  /// Labels the machines in order, `rack_sizes[I]` of them with I.
  void label_racks(const std::vector<uint32_t>& rack_sizes) {
    uint32_t node_id = 1;
    for (size_t rack_index = 0; rack_index < rack_sizes.size(); ++rack_index) {
      for (uint32_t count = 0; count < rack_sizes[rack_index] * nodes_per_machine_; ++count) {
        nodes.at(node_id++).rack = std::to_string(rack_index);
      }
    }
    publish_nodes();
  }

  void set_rack_state(const std::string& rack, bool is_live) {
    for (auto& [node_id, node] : nodes) {
      if (node.rack != rack) continue;
      node.is_live = is_live;
      changed_node_ids_.insert(node_id);
    }
    publish_nodes();
  }

  uint32_t get_machine(uint32_t node_id) const { return (node_id - 1) / nodes_per_machine_; }

  void set_machine_state(uint32_t machine, bool is_live, bool is_drained = false) {
    for (auto& [node_id, node] : nodes) {
      if (get_machine(node_id) != machine) continue;
      node.is_live = is_live;
      node.is_drained = is_drained;
      changed_node_ids_.insert(node_id);
    }
    publish_nodes();
  }

  /// Returns the node's chunks, for changes that its next inventory reports.
  std::map<ChunkKey, InventoryChunk>& get_mutable_chunks(uint32_t node_id) {
    changed_node_ids_.insert(node_id);
    return nodes.at(node_id).chunks;
  }

  /// With `builds_secondaries` they are placed at once, which skips the scheduler.
  void ingest_batch(BatchShape shape, bool builds_secondaries = false) {
    const uint64_t attempt_id = random_();
    const std::vector<proto::Slot> slots = make_slots(shape);
    const size_t data_slot_count = choose_data_slot_count(
        StripeCapacity::measure_capacity(get_table().get_nodes()).get_max_slot_count());
    get_table().update_batch(
        attempt_id, {.is_committed = true,
                     .sparse_layout = shape.has_sparse_slots
                                          ? SparseLayout{shape.sample_group_count, true, true}
                                          : SparseLayout()});
    for (size_t first = 0; first < slots.size(); first += data_slot_count) {
      proto::Stripe stripe;
      stripe.set_attempt_id(attempt_id);
      stripe.set_stripe_index(first / data_slot_count);
      stripe.set_generation(1);
      for (size_t index = first; index < std::min(first + data_slot_count, slots.size()); ++index) {
        *stripe.add_slots() = slots[index];
      }
      for (uint32_t index = 0; index < kParitySlotCount; ++index) {
        proto::Slot& parity = *stripe.add_slots();
        parity.set_kind(proto::SLOT_KIND_PARITY);
        parity.mutable_primary()->set_size_bytes(kChunkBytes);
      }
      place_stripe(stripe, builds_secondaries);
    }
  }

  /// Reports the changed inventories, as the leader's poller would.
  void poll_nodes() {
    for (const uint32_t node_id : std::exchange(changed_node_ids_, {})) {
      std::vector<InventoryChunk> chunks;
      for (const auto& [key, chunk] : nodes[node_id].chunks) chunks.push_back(chunk);
      nodes[node_id].is_live ? get_table().update_inventory(node_id, std::move(chunks), revision_)
                             : get_table().mark_unreachable(node_id, now);
    }
    get_table().assess_changes();
    for (const uint32_t node_id : get_table().list_unconfirmed_nodes()) {
      get_table().update_inventory(node_id, std::nullopt, revision_);
    }
    get_table().assess_changes();
  }

  std::vector<StripeJob> plan_jobs() {
    poll_nodes();
    return scheduler.plan_jobs(now, {.skips_grace_period = skips_grace_period});
  }

  /// Each transfer stores its chunk, but with `failure_rate` is not published.
  void execute_job(const StripeJob& job, double failure_rate = 0) {
    proto::Stripe stripe = make_started_record(job);
    JobOutcome outcome;
    std::vector<Transfer> transfers = job.transfers;
    transfers.insert(transfers.end(), job.dependent_transfers.begin(),
                     job.dependent_transfers.end());
    for (const Transfer& transfer : transfers) {
      proto::Chunk content = get_chunk(job.readable_stripe, transfer.position);
      content.set_digest(std::string(16, 'x'));
      proto::Stripe published_stripe = stripe;
      publish_job_transfer(job, transfer, content, published_stripe);
      store_chunk(published_stripe, transfer.position, transfer.target_node_id);
      if (std::bernoulli_distribution(failure_rate)(random_)) {
        outcome.has_failed = true;
      } else {
        stripe = std::move(published_stripe);
      }
      ++transfer_counts[transfer.reason];
    }
    if (outcome.has_failed && !job.dependent_transfers.empty()) stripe = make_started_record(job);
    for (const proto::Tombstone& tombstone : job.tombstones) {
      auto& chunks = get_mutable_chunks(tombstone.node_id());
      const auto copy = chunks.find(make_chunk_key(tombstone.chunk_id()));
      if (copy != chunks.end() && copy->second.generation <= tombstone.generation())
        chunks.erase(copy);
      remove_covered_tombstones(tombstone, stripe);
    }
    commit_stripe(stripe);
    scheduler.finish_job(job, outcome, now);
  }

  /// Runs rounds of a second each until 20 in a row have started no job. Returns the other rounds.
  size_t run_until_idle(double failure_rate = 0) {
    // The rebalancer's passes over a large catalog take further rounds.
    const int64_t max_idle_count = 20 + (get_table().get_totals()[Total::kChunkCount] / 5000);
    size_t busy_round_count = 0;
    for (int idle_round_count = 0; idle_round_count < max_idle_count; now += 1s) {
      const std::vector<StripeJob> jobs = plan_jobs();
      for (const StripeJob& job : jobs) execute_job(job, failure_rate);
      idle_round_count = jobs.empty() ? idle_round_count + 1 : 0;
      busy_round_count += jobs.empty() ? 0 : 1;
    }
    return busy_round_count;
  }

  void commit_stripe(const proto::Stripe& stripe) {
    get_table().update_stripe({stripe.SerializeAsString(), ++revision_});
  }

  StripeTable& get_table() { return scheduler.get_table(); }
  int get_margin() { return get_table().get_margin_counts().begin()->first; }
  int get_rack_margin() { return get_table().get_rack_margin_counts().begin()->first; }

  void visit_stripes(const std::function<void(const proto::Stripe&)>& visit_stripe) {
    for (auto id = get_table().find_next_stripe({}); id;
         id = get_table().find_next_stripe({id->attempt_id, id->stripe_index + 1})) {
      visit_stripe(get_table().find_record(*id)->parse_stripe());
    }
  }

  struct Node {
    bool is_live = true;
    bool is_drained = false;
    std::string rack;
    std::map<ChunkKey, InventoryChunk> chunks;
  };

  RepairScheduler scheduler;
  std::map<uint32_t, Node> nodes;
  TimePoint now;
  bool skips_grace_period = true;
  /// An ingest adds a cost of up to this to each node. 3 leaves disks within about 6% of the mean,
  /// as concurrent ingests on real machines do.
  double placement_bias = 0;
  std::map<TransferReason, uint64_t> transfer_counts;

 private:
  void publish_nodes() {
    std::vector<PlacementNode> descriptions;
    descriptions.reserve(nodes.size());
    for (const auto& [node_id, node] : nodes) {
      descriptions.push_back({node_id, std::to_string(get_machine(node_id)), !node.is_drained,
                              UINT64_MAX, node.is_drained, node.rack});
    }
    get_table().update_nodes(descriptions);
    poll_nodes();
  }

  /// Each batch has site group boundaries of its own, as its site list differs.
  std::vector<proto::Slot> make_slots(BatchShape shape) {
    std::vector<proto::Slot> slots;
    const uint64_t length = kGenomeLength / shape.site_group_count;
    const uint64_t first_length = (length / 2) + (random_() % length);
    uint64_t start = 0;
    for (uint32_t site_group = 1; site_group <= shape.site_group_count; ++site_group) {
      const uint64_t end =
          start == 0 ? first_length : start + (length * 19 / 20) + (random_() % (length / 8));
      const uint64_t percent =
          shape.min_tile_percent == 100
              ? 100
              : shape.min_tile_percent + (random_() % (101 - shape.min_tile_percent));
      for (uint32_t sample_group = 0; sample_group < shape.sample_group_count; ++sample_group) {
        proto::Slot& slot = slots.emplace_back();
        slot.set_kind(proto::SLOT_KIND_TILE);
        slot.set_site_group_index(site_group - 1);
        slot.set_sample_group_index(sample_group);
        slot.set_is_secondary_partial(shape.has_partial_secondaries);
        proto::Interval& interval = *slot.add_intervals();
        interval.set_start(start);
        interval.set_end(end);
        const uint64_t size_bytes = (kChunkBytes - (random_() % (kChunkBytes / 10))) *
                                    (end - start) / length * percent / 100;
        for (proto::Chunk* chunk : {slot.mutable_primary(), slot.mutable_secondary()}) {
          chunk->set_size_bytes(size_bytes);
          chunk->set_digest(std::string(16, 'x'));
        }
      }
      if (shape.has_sparse_slots) {
        proto::Slot site_slot = slots.back();
        site_slot.set_kind(proto::SLOT_KIND_SITE);
        site_slot.mutable_primary()->set_size_bytes(kChunkBytes / 16);
        site_slot.mutable_secondary()->set_size_bytes(kChunkBytes / 16);
        slots.push_back(std::move(site_slot));
      }
      start = end;
    }
    return slots;
  }

  void place_stripe(proto::Stripe& stripe, bool builds_secondaries) {
    LoadModel& load = get_table().get_mutable_load();
    const auto get_bias = [this](const NodeLoad& node) {
      return placement_bias * static_cast<double>(mix_bits(node.node_id) % 100) / 100;
    };
    FIDELIS_CHECK(assign_primaries(load, stripe, get_bias));
    for (const ChunkPosition position : list_chunk_positions(stripe)) {
      if (position.is_secondary) {
        if (!builds_secondaries) continue;
        load.move_chunk(stripe, position, select_node(load, stripe, position, get_bias)->node_id);
        get_mutable_chunk(stripe, position).set_generation(1);
      }
      store_chunk(stripe, position, get_chunk(stripe, position).node_id());
    }
    get_table().reserve_load(stripe);
    commit_stripe(stripe);
    get_table().release_load(get_stripe_id(stripe));
  }

  void store_chunk(const proto::Stripe& stripe, ChunkPosition position, uint32_t node_id) {
    const ChunkKey key = make_chunk_key(stripe, position);
    get_mutable_chunks(node_id)[key] = {key, stripe.generation()};
  }

  std::mt19937_64 random_;
  const uint32_t nodes_per_machine_;
  std::set<uint32_t> changed_node_ids_;
  int64_t revision_ = 0;
};

}  // namespace fidelis
