#include <gtest/gtest.h>

#include <algorithm>

#include "executor/decoder_choice.h"
#include "executor/disk_speeds.h"
#include "executor/parity_read.h"
#include "executor/slot_read.h"
#include "executor/tuning.h"
#include "tests/unit/executor/simulated_nodes.h"

namespace fidelis {
namespace {

class InlineEventLoop final : public EventLoop {
 public:
  void submit_task(ThreadPool&, std::function<void()> task) override { task(); }
};

/// Runs one task on each tile of `nodes`, with the executor's real failover. A third of them run
/// in the client, on pages.
class FailoverSimulation {
 public:
  explicit FailoverSimulation(uint64_t seed, uint32_t stripe_count = 4)
      : nodes(std::make_shared<SimulatedNodes>(seed, seed % 2 == 0 ? 1000 : 14, stripe_count)) {
    task_->add_first_site_indexes(nodes->random() % (SimulatedStripe::kSiteCount - 30));
    task_->add_site_counts(30);
    task_->add_field_ids(0);
    task_->mutable_cells()->set_frame_site_count(256);
  }

  void inject_fault(uint32_t slot_index, bool is_secondary, NodeFault fault) const {
    nodes->faults[get_chunk(nodes->stripes[0], slot_index, is_secondary).node_id()] = fault;
  }

  /// Checks each result. Returns the simulated duration.
  Result<Duration> run_tasks() {
    ClientLink link;
    LinkShare other_scan(link, [] {});
    ScanResources resources(nodes, [this] { return nodes->now; }, link,
                            {.thread_pool = std::make_shared<ThreadPool>(1)});
    FetchContext context(resources, std::make_shared<InlineEventLoop>(), {}, 1 << 20, stats);
    context.fetcher.update_nodes(nodes->endpoints);
    std::vector<std::shared_ptr<SlotRead>> reads;
    for (const proto::Stripe& stripe : nodes->stripes) {
      for (uint32_t slot_index = 0; slot_index < SimulatedStripe::kTileCount; ++slot_index) {
        reads.push_back(start_read(context, stripe, slot_index));
      }
    }
    while (
        !std::ranges::all_of(reads, [](const auto& read) { return read->get_data() != nullptr; })) {
      if (nodes->now > TimePoint(timeout))
        return Error{ErrorCode::kTimeout, "the reads do not end"};
      nodes->advance_time(2ms);
      if (other_scan_delay > 0s)
        other_scan.record_response(1 << 20, other_scan_delay, 0s, nodes->now);
      context.run_events(/*waits_for_event=*/false);
      FIDELIS_TRY(context.get_status());
    }
    for (size_t index = 0; index < reads.size(); ++index) {
      const TaskResult expected = SimulatedStripe::get_stripe().run_task(
          *task_, index % SimulatedStripe::kTileCount, false);
      const TaskResult actual = reads[index]->get_data()->task_result.value_or(TaskResult());
      EXPECT_TRUE(std::ranges::equal(actual.bytes, expected.bytes)) << "read_index=" << index;
    }
    return nodes->now.time_since_epoch();
  }

  const std::shared_ptr<SimulatedNodes> nodes;
  ScanStats stats;
  Duration timeout = 200s;
  /// The link delay of another scan of the process, if there is one.
  Duration other_scan_delay{};

 private:
  std::shared_ptr<SlotRead> start_read(FetchContext& context, const proto::Stripe& stripe,
                                       uint32_t slot_index) {
    const proto::Slot& slot = stripe.slots(static_cast<int>(slot_index));
    constexpr uint32_t kSampleCount = SimulatedStripe::kSampleCount;
    SlotSources sources{
        std::make_shared<SlotState>(SlotState{&batch_, stripe.stripe_index(), slot_index, slot}),
        rank_tile_sources(slot, {SimulatedStripe::kSiteCount, kSampleCount, 30, 1, kSampleCount},
                          {}),
        std::make_shared<std::string>("simulation")};
    const bool runs_on_node = nodes->random() % 3 != 0;
    for (RankedSource& ranked : sources.ranking) {
      ranked.runs_on_node = runs_on_node;
    }
    auto read = SlotRead::start_read(
        context, std::make_shared<SlotSources>(std::move(sources)),
        {.make_task = [this] { return task_; }, .estimated_result_bytes = 100'000});
    read->mark_blocking_output();
    return read;
  }

  const ScanBatch batch_{std::make_shared<proto::Manifest>()};
  const std::shared_ptr<proto::TileTask> task_ = std::make_shared<proto::TileTask>();
};

/// Gives faults to both chunks of one tile and to another chunk of its stripe. 125 consecutive
/// seeds have every combination of the 5 faults.
Result<Duration> run_with_three_faults(FailoverSimulation& simulation, uint64_t seed) {
  simulation.inject_fault(0, true, static_cast<NodeFault>(1 + (seed % 5)));
  simulation.inject_fault(0, false, static_cast<NodeFault>(1 + (seed / 5 % 5)));
  simulation.inject_fault(1 + (simulation.nodes->random() % 7), false,
                          static_cast<NodeFault>(1 + (seed / 25 % 5)));
  return simulation.run_tasks();
}

TEST(FailoverSimulation, ThreeFaultsChangeNoResultAndNeedNoTimeout) {
  uint64_t parity_read_count = 0;
  uint64_t declined_task_count = 0;
  for (uint64_t seed = 0; seed < 125; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    FailoverSimulation simulation(seed);
    const Result<Duration> duration = run_with_three_faults(simulation, seed);
    ASSERT_TRUE(duration.is_ok()) << duration.get_error().message;
    // Three pauses in a row take 250 ms each, and a slow disk 200 ms for the index and the pages.
    EXPECT_LT(convert_to_seconds(*duration), 1.5);
    parity_read_count += simulation.stats.parity_read_count;
    declined_task_count += simulation.stats.declined_task_count;
  }
  EXPECT_GE(parity_read_count, 3 * 3 * 5);
  EXPECT_GT(declined_task_count, 0);
}

TEST(FailoverSimulation, LostTileIsDecodedOnANodeAndInTheClientOnlyAfterItsError) {
  for (const NodeFault fault :
       {NodeFault::kNone, NodeFault::kKilled, NodeFault::kPaused, NodeFault::kCorrupt}) {
    SCOPED_TRACE(static_cast<int>(fault));
    FailoverSimulation simulation(2, 1);
    simulation.inject_fault(0, false, NodeFault::kKilled);
    simulation.inject_fault(0, true, NodeFault::kKilled);
    simulation.nodes->faults[rank_decoder_nodes(simulation.nodes->stripes[0], 0).front()] = fault;
    EXPECT_LT(convert_to_seconds(simulation.run_tasks().take_value()), 1.5);
    EXPECT_EQ(simulation.stats.parity_read_count, 1);
    EXPECT_EQ(simulation.stats.bytes_read.parity > 0, fault == NodeFault::kCorrupt);
  }
}

TEST(FailoverSimulation, SeedDeterminesTheRun) {
  FailoverSimulation first(31);
  FailoverSimulation second(31);
  EXPECT_EQ(run_with_three_faults(first, 31).take_value(),
            run_with_three_faults(second, 31).take_value());
  EXPECT_EQ(first.stats.bytes_read.get_total(), second.stats.bytes_read.get_total());
}

TEST(FailoverSimulation, FarSlowerDiskIsHedgedEvenOnABusyLink) {
  FailoverSimulation simulation(2);
  simulation.other_scan_delay = tuning::kTargetQueueDelay;
  simulation.nodes->slow_disk_time = 100s;
  simulation.inject_fault(0, true, NodeFault::kSlow);
  EXPECT_LT(convert_to_seconds(simulation.run_tasks().take_value()), 1.5);
  EXPECT_EQ(simulation.stats.hedged_read_count, 1);
}

TEST(FailoverSimulation, HedgeOnAnotherSlowDiskIsHedgedAgain) {
  FailoverSimulation simulation(2);
  simulation.nodes->slow_disk_time = 100s;
  simulation.inject_fault(0, true, NodeFault::kSlow);
  simulation.inject_fault(0, false, NodeFault::kSlow);
  EXPECT_LT(convert_to_seconds(simulation.run_tasks().take_value()), 1.5);
  EXPECT_EQ(simulation.stats.parity_read_count, 1);
}

TEST(FailoverSimulation, ParityReadDoesNotWaitForAStragglerThatItHasHedged) {
  FailoverSimulation simulation(2, 1);
  simulation.nodes->slow_disk_time = 100s;
  // The first one is hedged with the only spare chunk.
  simulation.inject_fault(1, false, NodeFault::kSlow);
  simulation.inject_fault(2, false, NodeFault::kSlow);
  const auto& nodes = simulation.nodes;
  ClientLink link;
  ScanResources resources(nodes, [&] { return nodes->now; }, link,
                          {.thread_pool = std::make_shared<ThreadPool>(1)});
  FetchContext context(resources, std::make_shared<InlineEventLoop>(), {}, 1 << 20,
                       simulation.stats);
  context.fetcher.update_nodes(nodes->endpoints);
  bool has_succeeded = false;
  const auto read = ParityRead::start_read(
      context, std::make_shared<LocatedStripe>(LocatedStripe{.stripe = nodes->stripes[0]}), 0,
      {{0, 100}},
      [&](const Result<ChunkFragments>& fragments) { has_succeeded = fragments.is_ok(); });
  while (!has_succeeded && nodes->now < TimePoint(5s)) {
    nodes->advance_time(2ms);
    context.run_events(/*waits_for_event=*/false);
  }
  EXPECT_TRUE(has_succeeded);
  EXPECT_EQ(simulation.stats.hedged_read_count, 1);
}

TEST(FailoverSimulation, TileOnTwoNodesThatReportSlowDisksIsReadFromParity) {
  FailoverSimulation simulation(2, 1);
  for (const bool is_secondary : {false, true}) {
    const uint32_t node_id = get_chunk(simulation.nodes->stripes[0], 0, is_secondary).node_id();
    simulation.nodes->endpoints[static_cast<int>(node_id) - 1]
        .mutable_load()
        ->set_disk_bytes_per_second(1e4);
  }
  EXPECT_TRUE(simulation.run_tasks().is_ok());
  EXPECT_EQ(simulation.stats.parity_read_count, 1);
}

TEST(FailoverSimulation, SlowDiskIsNotHedgedWhileAnotherScanCongestsTheLink) {
  FailoverSimulation simulation(2);
  simulation.nodes->slow_disk_time = 500ms;
  simulation.other_scan_delay = 300ms;
  simulation.inject_fault(0, true, NodeFault::kSlow);
  EXPECT_TRUE(simulation.run_tasks().is_ok());
  EXPECT_EQ(simulation.stats.hedged_read_count, 0);
}

/// The plan reports `load` for the first tile's position-major node, or else for all nodes.
ScanStats run_with_reported_load(float user_count, float bytes_per_second, bool is_on_all_nodes) {
  FailoverSimulation simulation(2, 1);
  const uint32_t node_id = get_chunk(simulation.nodes->stripes[0], 0, true).node_id();
  for (proto::NodeEndpoint& endpoint : simulation.nodes->endpoints) {
    if (!is_on_all_nodes && endpoint.node_id() != node_id) continue;
    endpoint.mutable_load()->set_active_user_count(user_count);
    endpoint.mutable_load()->set_disk_bytes_per_second(bytes_per_second);
  }
  EXPECT_TRUE(simulation.run_tasks().is_ok());
  EXPECT_EQ(simulation.stats.nodes.contains(node_id), simulation.stats.degraded_read_count == 0);
  return simulation.stats;
}

TEST(FailoverSimulation, NodeThatReportsASlowDiskOrManyUsersGetsNoRequest) {
  EXPECT_EQ(run_with_reported_load(0, 1e4, false).degraded_read_count, 1);
  EXPECT_EQ(run_with_reported_load(100, 1e6, false).degraded_read_count, 1);
  EXPECT_EQ(run_with_reported_load(1, 1e6, false).degraded_read_count, 0);
}

/// The position-major nodes of all tiles report `load`, and the other nodes a busy SSD.
uint64_t count_degraded_reads(const std::function<void(proto::NodeLoad&)>& change_load) {
  FailoverSimulation simulation(2, 1);
  for (proto::NodeEndpoint& endpoint : simulation.nodes->endpoints) {
    endpoint.mutable_load()->set_active_user_count(10);
    endpoint.mutable_load()->set_disk_bytes_per_second(50e6);
    endpoint.mutable_load()->set_disk_seek_seconds(0.0005F);
  }
  for (uint32_t index = 0; index < SimulatedStripe::kTileCount; ++index) {
    const uint32_t node_id = get_chunk(simulation.nodes->stripes[0], index, true).node_id();
    change_load(*simulation.nodes->endpoints[static_cast<int>(node_id) - 1].mutable_load());
  }
  EXPECT_TRUE(simulation.run_tasks().is_ok());
  return simulation.stats.degraded_read_count;
}

TEST(FailoverSimulation, NewClientAvoidsFourSlowDisksButNoBusyOrRotatingOne) {
  EXPECT_EQ(count_degraded_reads([](auto& load) { load.set_disk_slowdown(10); }),
            tuning::kMaxExemptMachineCount);
  EXPECT_EQ(count_degraded_reads([](auto& load) { load.set_active_user_count(1000); }), 0);
  EXPECT_EQ(count_degraded_reads([](auto& load) {
              load.set_disk_bytes_per_second(10e6);
              load.set_disk_seek_seconds(0.08F);
            }),
            0);
}

TEST(DiskSpeeds, DiskIsSlowOnlyComparedWithTheOthers) {
  const auto is_slow = [](float rate, float slowdown, float other_rate, float other_slowdown) {
    std::array<proto::NodeLoad, 2> loads;
    loads[0].set_disk_bytes_per_second(rate);
    loads[0].set_disk_slowdown(slowdown);
    loads[1].set_disk_bytes_per_second(other_rate);
    loads[1].set_disk_slowdown(other_slowdown);
    const std::array<const proto::NodeLoad*, 3> pointers{loads.data(), &loads[1], &loads[1]};
    return DiskSpeeds(pointers).is_slow(loads[0]);
  };
  EXPECT_TRUE(is_slow(500e6, 10, 500e6, 1));
  EXPECT_TRUE(is_slow(1.5e6, 1, 15e6, 1));
  // The rate of a node that has only read single pages.
  EXPECT_FALSE(is_slow(13e6, 1, 500e6, 1));
  EXPECT_FALSE(is_slow(500e6, 3, 500e6, 1));
  EXPECT_FALSE(is_slow(500e6, 10, 500e6, 8));
  EXPECT_FALSE(is_slow(500e6, 1, 5000e6, 1));
}

TEST(FailoverSimulation, EquallyBusyNodesKeepTheirReads) {
  EXPECT_EQ(run_with_reported_load(100, 1e4, true).degraded_read_count, 0);
}

TEST(FailoverSimulation, OnlyAFewBusyNodesAreAvoidedWithoutTokens) {
  static_assert(SimulatedStripe::kTileCount > tuning::kMaxExemptMachineCount);
  // A new client has no tokens.
  FailoverSimulation simulation(2, 1);
  for (uint32_t index = 0; index < SimulatedStripe::kTileCount; ++index) {
    const uint32_t node_id = get_chunk(simulation.nodes->stripes[0], index, true).node_id();
    auto& load = *simulation.nodes->endpoints[static_cast<int>(node_id) - 1].mutable_load();
    load.set_active_user_count(100);
    load.set_disk_bytes_per_second(1e6);
  }
  EXPECT_TRUE(simulation.run_tasks().is_ok());
  EXPECT_EQ(simulation.stats.degraded_read_count, tuning::kMaxExemptMachineCount);
}

TEST(FailoverSimulation, AllBusyNodesOfOneMachineAreAvoidedWithoutTokens) {
  FailoverSimulation simulation(2, 1);
  for (uint32_t index = 0; index < SimulatedStripe::kTileCount; ++index) {
    const uint32_t node_id = get_chunk(simulation.nodes->stripes[0], index, true).node_id();
    proto::NodeEndpoint& endpoint = simulation.nodes->endpoints[static_cast<int>(node_id) - 1];
    endpoint.set_machine("busy-machine");
    endpoint.mutable_load()->set_active_user_count(100);
    endpoint.mutable_load()->set_disk_bytes_per_second(1e6);
  }
  EXPECT_TRUE(simulation.run_tasks().is_ok());
  EXPECT_EQ(simulation.stats.degraded_read_count, SimulatedStripe::kTileCount);
}

TEST(FailoverSimulation, ReadsWaitInTheQueuesOfSaturatedDisks) {
  FailoverSimulation simulation(1, 1);
  simulation.nodes->slow_disk_time = 130s;
  simulation.timeout = 600s;
  for (const proto::NodeEndpoint& endpoint : simulation.nodes->endpoints) {
    simulation.nodes->faults[endpoint.node_id()] = NodeFault::kSlow;
  }
  const Result<Duration> duration = simulation.run_tasks();
  EXPECT_TRUE(duration.is_ok()) << duration.get_error().message;
}

TEST(FailoverSimulation, CongestedLinkCausesNoSecondRead) {
  FailoverSimulation simulation(2, 40);
  simulation.nodes->transfer_time = 20ms;
  EXPECT_GT(convert_to_seconds(simulation.run_tasks().take_value()), 4);
  EXPECT_EQ(simulation.stats.hedged_read_count + simulation.stats.degraded_read_count, 0);
}

TEST(FailoverSimulation, TileWithoutASourceFailsWithTheCause) {
  for (const auto& [fault, code] : {std::pair(NodeFault::kCorrupt, ErrorCode::kCorruption),
                                    std::pair(NodeFault::kKilled, ErrorCode::kUnavailable)}) {
    FailoverSimulation simulation(1, 1);
    simulation.inject_fault(0, true, fault);
    for (uint32_t index = 0; index < 4; ++index) simulation.inject_fault(index, false, fault);
    EXPECT_TRUE(simulation.run_tasks().has_code(code));
  }
}

}  // namespace
}  // namespace fidelis
