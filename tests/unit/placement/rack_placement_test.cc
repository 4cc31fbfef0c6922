#include <gtest/gtest.h>

#include "bench/simulate-maintenance/balance.h"
#include "bench/simulate-maintenance/rack_losses.h"

namespace fidelis {
namespace {

using RackSizes = std::vector<uint32_t>;

SimulatedCluster make_cluster(const RackSizes& sizes, uint64_t seed = 1) {
  SimulatedCluster cluster(std::reduce(sizes.begin(), sizes.end()), 1, {}, seed);
  cluster.label_racks(sizes);
  cluster.plan_jobs();
  return cluster;
}

SimulatedCluster make_settled_cluster(const RackSizes& sizes) {
  SimulatedCluster cluster = make_cluster(sizes);
  for (int count = 0; count < 5; ++count) cluster.ingest_batch({});
  cluster.run_until_idle();
  return cluster;
}

void expect_two_rack_margin(SimulatedCluster& cluster) {
  EXPECT_TRUE(cluster.scheduler.is_settled());
  EXPECT_EQ(enumerate_rack_losses(cluster).two_rack_stripe_count, 0);
  EXPECT_GE(cluster.get_rack_margin(), 2);
}

/// Compares the reported margin with the enumeration after each round. Returns the least one.
int run_checked_rounds(SimulatedCluster& cluster, double failure_rate) {
  int min_margin = 2;
  for (int idle_round_count = 0; idle_round_count < 20; cluster.now += 1s) {
    const std::vector<StripeJob> jobs = cluster.plan_jobs();
    idle_round_count = jobs.empty() ? idle_round_count + 1 : 0;
    if (jobs.empty()) continue;
    for (const StripeJob& job : jobs) cluster.execute_job(job, failure_rate);
    cluster.poll_nodes();
    const RackLosses losses = enumerate_rack_losses(cluster);
    const int margin = (losses.one_rack_stripe_count == 0) + (losses.two_rack_stripe_count == 0);
    EXPECT_EQ(std::min(cluster.get_rack_margin(), 2), margin);
    min_margin = std::min(min_margin, margin);
  }
  return min_margin;
}

uint32_t choose_width(const RackSizes& sizes) {
  SimulatedCluster cluster = make_cluster(sizes);
  return choose_data_slot_count(cluster.get_table().get_load().get_capacity().get_max_slot_count());
}

TEST(RackPlacement, StripesFitWithoutTheLargestRack) {
  EXPECT_EQ(choose_width(RackSizes(6, 10)), 17);
  EXPECT_EQ(choose_width(RackSizes(7, 10)), 15);
  EXPECT_EQ(choose_width(RackSizes(8, 10)), 17);
  EXPECT_EQ(choose_width(RackSizes(7, 2)), 8);
  EXPECT_EQ(choose_width({30, 1, 1, 1, 1, 1, 1}), 3);
}

TEST(RackPlacement, IngestNeedsAllButOneOfSevenRacks) {
  std::vector<PlacementNode> nodes = make_cluster(RackSizes(7, 10)).get_table().get_nodes();
  for (PlacementNode& node : nodes) node.accepts_chunks = node.rack != "0";
  EXPECT_TRUE(check_writable_capacity(nodes));
  for (PlacementNode& node : nodes) node.accepts_chunks &= node.rack != "1";
  EXPECT_TRUE(check_writable_capacity(nodes).has_code(ErrorCode::kResourceExhausted));
}

TEST(RackPlacement, NamesOversizedRacks) {
  const auto find_racks = [](const RackSizes& sizes) {
    return find_oversized_racks(make_cluster(sizes).get_table().get_nodes());
  };
  EXPECT_EQ(find_racks({4, 4, 12, 4, 4, 4, 4}), std::set<std::string>{"2"});
  EXPECT_EQ(find_racks({20, 5, 5}), std::set<std::string>{"0"});
  EXPECT_TRUE(find_racks({4, 4, 4, 3, 3, 3, 3}).empty());
  EXPECT_TRUE(find_racks({12, 12}).empty());
}

TEST(RackPlacement, JobDoesNotRelyOnAMoveThatMayFail) {
  SimulatedCluster cluster = make_cluster(RackSizes(7, 10));
  cluster.set_rack_state("6", false);
  cluster.ingest_batch({});
  cluster.set_rack_state("6", true);
  StripeTable& table = cluster.get_table();
  const proto::Stripe stripe = table.find_record(*table.find_next_stripe({}))->parse_stripe();
  const StripeAssessment assessment;
  const MachineExclusions exclusions;
  TransferLimiter limiter({});
  JobPlanner planner(stripe, 0, assessment, table.get_mutable_load(), limiter, exclusions);
  const auto move_primary = [&](const char* source_rack, const char* target_rack) {
    uint32_t index = 0;
    while (cluster.nodes[get_chunk(stripe, index, false).node_id()].rack != source_rack) ++index;
    planner.add_transfer({{index, false}, TransferReason::kRebalance}, [&](const NodeLoad& node) {
      return cluster.nodes[node.node_id].rack == target_rack ? 0 : kExcludedPenalty;
    });
    return planner.get_job().transfers.size();
  };
  EXPECT_EQ(move_primary("0", "6"), 1);
  EXPECT_EQ(move_primary("1", "0"), 1);
}

class RackCount : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Racks, RackCount, testing::Values(7, 10, 25));

TEST_P(RackCount, ThousandMachinesSurviveAnyTwoRacks) {
  SimulatedCluster cluster = make_cluster(make_rack_sizes(1000, GetParam(), 1.5));
  for (int count = 0; count < 125; ++count) {
    cluster.ingest_batch({.sample_group_count = 16}, /*builds_secondaries=*/count < 120);
  }
  EXPECT_EQ(enumerate_rack_losses(cluster).one_rack_stripe_count, 0);
  const auto settle_cluster = [&](const char* stage) {
    SCOPED_TRACE(stage);
    cluster.run_until_idle();
    expect_two_rack_margin(cluster);
    EXPECT_EQ(cluster.get_margin(), 4);
    EXPECT_LT(measure_balance(cluster).disk_deviation, 0.08);
  };
  settle_cluster("ingest");
  cluster.add_machines(4, "0");
  cluster.add_machines(4, "added");
  settle_cluster("growth");
  for (uint32_t machine = 0; machine < 1000; machine += 250) {
    cluster.set_machine_state(machine, /*is_live=*/true, /*is_drained=*/true);
  }
  settle_cluster("drains");
  cluster.set_rack_state("added", false);
  settle_cluster("repair");
}

TEST_P(RackCount, SmallUnequalRacksKeepTheirMarginsDespiteFailedTransfers) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937_64 random(seed);
    RackSizes sizes(GetParam());
    for (uint32_t& size : sizes) size = 1 + (random() % 4 == 0 ? random() % 30 : random() % 4);
    SimulatedCluster cluster = make_cluster(sizes, seed);
    cluster.ingest_batch({});
    EXPECT_GE(run_checked_rounds(cluster, 0.3), 1);
    expect_two_rack_margin(cluster);
    EXPECT_GE(cluster.get_margin(), 4);

    cluster.add_machines(5, "1");
    EXPECT_EQ(run_checked_rounds(cluster, 0.3), 2);

    cluster.set_rack_state("0", false);
    cluster.ingest_batch({});
    EXPECT_GE(run_checked_rounds(cluster, 0.3), 1);
    expect_two_rack_margin(cluster);
  }
}

TEST_P(RackCount, LabelsSpreadAStoredCluster) {
  for (const uint32_t machine_count : {28, 35, 100}) {
    SCOPED_TRACE(fmt::format("machine_count={}", machine_count));
    SimulatedCluster cluster(machine_count, 2, {}, 1);
    for (int count = 0; count < 10; ++count) cluster.ingest_batch({});
    cluster.run_until_idle();
    cluster.label_racks(make_rack_sizes(machine_count, GetParam(), 1));
    EXPECT_TRUE(cluster.scheduler.plan_jobs(cluster.now, {.is_paused = true}).empty());
    EXPECT_FALSE(cluster.scheduler.is_settled());
    run_checked_rounds(cluster, 0.2);
    expect_two_rack_margin(cluster);
    EXPECT_EQ(cluster.get_margin(), 4);
  }
}

TEST_P(RackCount, PartialSecondariesSurviveOneRack) {
  SimulatedCluster cluster = make_cluster(RackSizes(GetParam(), 4));
  cluster.ingest_batch({.has_partial_secondaries = true});
  EXPECT_EQ(run_checked_rounds(cluster, 0), 1);
  EXPECT_TRUE(cluster.scheduler.is_settled());
}

TEST(RackPlacement, FewRacksSettleWithTheMarginThatTheyAllow) {
  for (uint32_t rack_count = 1; rack_count <= 6; ++rack_count) {
    SCOPED_TRACE(fmt::format("rack_count={}", rack_count));
    SimulatedCluster cluster = make_settled_cluster(make_rack_sizes(36, rack_count, 2));
    EXPECT_TRUE(cluster.scheduler.is_settled());
    EXPECT_EQ(enumerate_rack_losses(cluster).one_rack_stripe_count == 0, rack_count > 1);
  }
}

TEST(RackPlacement, RepairUsesAnyMachineWhereTheConstraintsCannotHold) {
  SimulatedCluster cluster = make_settled_cluster(RackSizes(7, 5));
  for (const char* rack : {"0", "1"}) cluster.set_rack_state(rack, false);
  cluster.run_until_idle();
  EXPECT_TRUE(cluster.scheduler.is_settled());
  EXPECT_GT(cluster.get_table().get_totals()[Total::kRackViolationCount], 0);
  for (const char* rack : {"0", "1"}) cluster.set_rack_state(rack, true);
  cluster.run_until_idle();
  expect_two_rack_margin(cluster);
}

TEST(RackOutage, RebuildWaitsForTheRackGracePeriod) {
  SimulatedCluster cluster = make_settled_cluster(RackSizes(7, 4));
  cluster.skips_grace_period = false;
  cluster.set_rack_state("0", false);
  for (int minute = 0; minute < 30; ++minute, cluster.now += 1min) {
    ASSERT_TRUE(cluster.plan_jobs().empty()) << minute;
  }
  cluster.run_until_idle();
  expect_two_rack_margin(cluster);
}

TEST(RackOutage, LastMachineToReturnGetsTheMachineGracePeriod) {
  SimulatedCluster cluster = make_settled_cluster(RackSizes(7, 4));
  cluster.skips_grace_period = false;
  cluster.set_rack_state("0", false);
  cluster.now += 10min;
  EXPECT_TRUE(cluster.plan_jobs().empty());
  for (const uint32_t machine : {0, 1, 2}) cluster.set_machine_state(machine, true);
  cluster.now += 4min;
  EXPECT_TRUE(cluster.plan_jobs().empty());
  cluster.now += 1min;
  EXPECT_FALSE(cluster.plan_jobs().empty());
}

TEST(RackOutage, ScansRebuildAFractionOfTheRackAtFirst) {
  SimulatedCluster cluster = make_settled_cluster(RackSizes(7, 4));
  cluster.set_rack_state("0", false);
  std::vector<ChunkDemand> demands;
  cluster.visit_stripes([&](const proto::Stripe& stripe) {
    for (const ChunkPosition position : list_chunk_positions(stripe)) {
      if (cluster.nodes[get_chunk(stripe, position).node_id()].is_live) continue;
      demands.push_back({get_stripe_id(stripe), position});
    }
  });
  const auto get_missing_bytes = [&] {
    cluster.poll_nodes();
    return static_cast<double>(cluster.get_table().get_totals()[Total::kMissingBytes]);
  };
  const auto serve_demands = [&] {
    for (int round = 0; round < 50; ++round) {
      for (const StripeJob& job : cluster.scheduler.plan_jobs(cluster.now, {}, demands)) {
        cluster.execute_job(job);
      }
      cluster.poll_nodes();
    }
  };
  const double rack_bytes = get_missing_bytes();
  serve_demands();
  EXPECT_NEAR(get_missing_bytes() / rack_bytes, 0.965, 0.005);
  cluster.now += 5min;
  serve_demands();
  EXPECT_EQ(get_missing_bytes(), 0);
}

}  // namespace
}  // namespace fidelis
