#include <gtest/gtest.h>

#include "bench/simulate-maintenance/rack_losses.h"

namespace fidelis {
namespace {

using RackSizes = std::vector<uint32_t>;
using Margins = std::pair<int, int>;

Margins get_margins(SimulatedCluster& cluster) {
  cluster.poll_nodes();
  return {cluster.get_margin(), cluster.get_rack_margin()};
}

/// Runs until the cluster is idle, and returns the least margins after any job.
Margins run_sampled_jobs(SimulatedCluster& cluster, double failure_rate = 0.1) {
  Margins least = get_margins(cluster);
  for (int idle_round_count = 0; idle_round_count < 20; cluster.now += 1s) {
    const std::vector<StripeJob> jobs = cluster.plan_jobs();
    idle_round_count = jobs.empty() ? idle_round_count + 1 : 0;
    for (const StripeJob& job : jobs) {
      cluster.execute_job(job, failure_rate);
      const Margins margins = get_margins(cluster);
      least = {std::min(least.first, margins.first), std::min(least.second, margins.second)};
    }
  }
  EXPECT_TRUE(cluster.scheduler.is_settled());
  return least;
}

SimulatedCluster make_unlabelled_store(uint32_t machine_count, uint64_t seed = 1) {
  SimulatedCluster cluster(machine_count, 1, {}, seed);
  cluster.ingest_batch({});
  cluster.run_until_idle();
  return cluster;
}

// Regression test for L76.
TEST(MarginKeeping, RebalancingAndDrainsKeepFourLosses) {
  for (const uint32_t machine_count : {24, 37}) {
    SimulatedCluster cluster = make_unlabelled_store(machine_count);
    for (int count = 0; count < 4; ++count) cluster.ingest_batch({}, /*builds_secondaries=*/true);
    cluster.run_until_idle();
    for (uint32_t step = 0; step < 4; ++step) {
      SCOPED_TRACE(fmt::format("machine_count={} step={}", machine_count, step));
      cluster.add_machines(1);
      EXPECT_EQ(run_sampled_jobs(cluster).first, 4);
      cluster.set_machine_state(step, /*is_live=*/true, /*is_drained=*/true);
      EXPECT_EQ(run_sampled_jobs(cluster).first, 4);
    }
    EXPECT_GT(cluster.transfer_counts[TransferReason::kRebalance], 0);
  }
}

// Regression test for L81.
TEST(MarginKeeping, LabelsKeepFourLossesAndAddTheRacksThatFit) {
  const std::vector<std::pair<RackSizes, int>> rack_margins = {{{31, 1, 1, 1, 1, 1, 1}, 1},
                                                               {{16, 16, 1, 1, 1, 1, 1}, 1},
                                                               {{19, 3, 3, 3, 3, 3, 3}, 2},
                                                               {{35, 1, 1}, 1},
                                                               {{36, 1}, 1},
                                                               {{7, 6, 6, 6, 6, 6}, 1}};
  for (const auto& [sizes, rack_margin] : rack_margins) {
    SCOPED_TRACE(fmt::format("rack_count={} first_size={}", sizes.size(), sizes[0]));
    SimulatedCluster cluster = make_unlabelled_store(37);
    cluster.label_racks(sizes);
    EXPECT_EQ(run_sampled_jobs(cluster).first, 4);
    EXPECT_GE(cluster.get_rack_margin(), rack_margin);

    // The first builds follow the racks alone, as the moves of an earlier release did.
    cluster.ingest_batch({}, /*builds_secondaries=*/true);
    run_sampled_jobs(cluster);
    EXPECT_EQ(cluster.get_margin(), 4);
    EXPECT_GE(cluster.get_rack_margin(), rack_margin);
  }
}

// Regression test for L81.
TEST(MarginKeeping, RepairAfterTheLossOfOneOfSevenRacksRestoresFourLosses) {
  SimulatedCluster cluster(45, 1, {}, 1);
  cluster.label_racks({4, 30, 4, 3, 2, 1, 1});
  for (int count = 0; count < 3; ++count) cluster.ingest_batch({});
  cluster.run_until_idle();
  cluster.set_rack_state("0", false);
  run_sampled_jobs(cluster);
  EXPECT_EQ(cluster.get_margin(), 4);
  EXPECT_GE(cluster.get_rack_margin(), 1);
}

// Regression test for L76.
TEST(MarginKeeping, RebalancingKeepsARackMarginAboveThePromisedOne) {
  SimulatedCluster cluster(7, 1, {}, 1);
  cluster.label_racks(RackSizes(7, 1));
  cluster.ingest_batch({.site_group_count = 5});
  cluster.run_until_idle();
  for (int index = 0; index < 7; ++index) cluster.add_machines(2, std::to_string(index));
  EXPECT_EQ(run_sampled_jobs(cluster), Margins(4, 4));
  EXPECT_GT(cluster.transfer_counts[TransferReason::kRebalance], 20);
}

// Regression test for L67.
TEST(MarginKeeping, ErasureRebuildsEachSecondaryAndFirstMovesOneThatItCannotWrite) {
  SimulatedCluster cluster(10, 1, {}, 1);
  cluster.ingest_batch({.sample_group_count = 4, .site_group_count = 1});
  cluster.run_until_idle();
  cluster.get_table().update_batch(cluster.get_table().find_next_stripe({})->attempt_id,
                                   {.is_committed = true, .withdrawn_sample_count = 1});
  const StripeJob erasure = cluster.plan_jobs().at(0);
  ASSERT_EQ(erasure.dependent_transfers.size(), 4);
  const uint32_t node_id = erasure.dependent_transfers[0].target_node_id;
  cluster.scheduler.finish_job(erasure, {.has_failed = true, .unwritable_node_id = node_id},
                               cluster.now);
  cluster.now += 1s;
  StripeJob job = cluster.plan_jobs().at(0);
  for (; job.transfers.at(0).reason != TransferReason::kErasure; job = cluster.plan_jobs().at(0)) {
    cluster.execute_job(job);
    EXPECT_EQ(get_margins(cluster).first, 4);
  }
  EXPECT_EQ(job.dependent_transfers.size(), 4);
  EXPECT_EQ(std::ranges::count(job.dependent_transfers, node_id, &Transfer::target_node_id), 0);
}

// Regression test for L67 and L75.
TEST(MarginKeeping, FullDisksAreNotEvacuatedIntoOneRack) {
  SimulatedCluster cluster(7, 1, {}, 1);
  cluster.label_racks(RackSizes(7, 1));
  cluster.ingest_batch({.sample_group_count = 1, .site_group_count = 1});
  cluster.run_until_idle();
  cluster.add_machines(5, "0");
  StripeTable& table = cluster.get_table();
  std::vector<PlacementNode> nodes = table.get_nodes();
  for (PlacementNode& node : nodes) node.accepts_chunks = node.node_id > 7;
  table.update_nodes(nodes);
  table.update_batch(table.find_next_stripe({})->attempt_id,
                     {.is_committed = true, .withdrawn_sample_count = 1});
  for (StripeJob job = cluster.plan_jobs().at(0);
       job.transfers.empty() || job.transfers[0].reason != TransferReason::kErasure;
       job = cluster.plan_jobs().at(0)) {
    cluster.execute_job(job);
    ASSERT_GE(get_margins(cluster).second, 2);
  }
}

// Regression test for L90.
TEST(MarginKeeping, CopiesThatReturnOnFullDisksRestoreTheMargins) {
  for (const bool has_partial_secondaries : {false, true}) {
    for (uint32_t machine = 4; machine < 12; ++machine) {
      SCOPED_TRACE(fmt::format("is_partial={} machine={}", has_partial_secondaries, machine));
      SimulatedCluster cluster(13, 1, {}, machine);
      cluster.label_racks({4, 2, 2, 2, 1, 1, 1});
      cluster.ingest_batch({.has_partial_secondaries = has_partial_secondaries});
      cluster.run_until_idle();
      const Margins margins = get_margins(cluster);
      const auto set_machine_live = [&](bool is_live) {
        cluster.set_machine_state(machine, is_live);
        std::vector<PlacementNode> nodes = cluster.get_table().get_nodes();
        for (PlacementNode& node : nodes) node.accepts_chunks = node.rack == "0";
        cluster.get_table().update_nodes(nodes);
      };
      set_machine_live(false);
      cluster.run_until_idle();
      ASSERT_LT(get_margins(cluster).second, margins.second);
      set_machine_live(true);
      run_sampled_jobs(cluster);
      EXPECT_EQ(get_margins(cluster), margins);
    }
  }
}

// Regression test for L76.
TEST(MarginKeeping, DrainWaitsForATargetThatKeepsFourLosses) {
  SimulatedCluster cluster(38, 1, {}, 1);
  cluster.ingest_batch({.sample_group_count = 1, .site_group_count = 1});
  cluster.run_until_idle();
  StripeTable& table = cluster.get_table();
  const proto::Stripe stripe = table.find_record(*table.find_next_stripe({}))->parse_stripe();
  const uint32_t drained_machine = cluster.get_machine(get_chunk(stripe, 0, true).node_id());
  cluster.set_machine_state(drained_machine, /*is_live=*/true, /*is_drained=*/true);
  // Only a machine with a parity chunk has space for the secondary.
  std::vector<PlacementNode> nodes = table.get_nodes();
  for (PlacementNode& node : nodes) {
    node.accepts_chunks = node.node_id == get_chunk(stripe, 1, false).node_id();
  }
  table.update_nodes(nodes);
  EXPECT_TRUE(cluster.plan_jobs().empty());
  EXPECT_EQ(cluster.scheduler.count_blocked_stripes(), 1);

  cluster.add_machines(1);
  EXPECT_EQ(run_sampled_jobs(cluster).first, 4);
  EXPECT_EQ(cluster.scheduler.count_blocked_stripes(), 0);
}

}  // namespace
}  // namespace fidelis
