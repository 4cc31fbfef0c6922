#include <gtest/gtest.h>

#include "bench/simulate-maintenance/balance.h"
#include "maintenance/placement/repair_progress.h"

namespace fidelis {
namespace {

/// Checks the records against the nodes, without the scheduler's own assessment.
void expect_complete_placement(SimulatedCluster& cluster) {
  size_t surplus_count = 0;
  for (const auto& [node_id, node] : cluster.nodes)
    surplus_count += node.is_live ? node.chunks.size() : 0;
  cluster.visit_stripes([&](const proto::Stripe& stripe) {
    std::set<uint32_t> primary_machines;
    for (const ChunkPosition position : list_chunk_positions(stripe)) {
      const uint32_t node_id = get_chunk(stripe, position).node_id();
      const SimulatedCluster::Node& node = cluster.nodes.at(node_id);
      ASSERT_TRUE(node.is_live && !node.is_drained);
      ASSERT_FALSE(node.chunks.at(make_chunk_key(stripe, position)).is_corrupt);
      const uint32_t machine = cluster.get_machine(node_id);
      const uint32_t primary_node_id = get_slot(stripe, position).primary().node_id();
      ASSERT_TRUE(position.is_secondary ? machine != cluster.get_machine(primary_node_id)
                                        : primary_machines.insert(machine).second);
      --surplus_count;
    }
  });
  EXPECT_EQ(surplus_count, 0);
  EXPECT_TRUE(cluster.scheduler.is_settled());
}

SimulatedCluster make_settled_cluster(uint32_t machine_count, SchedulerOptions options = {},
                                      uint32_t nodes_per_machine = 1, uint64_t seed = 1) {
  SimulatedCluster cluster(machine_count, nodes_per_machine, options, seed);
  for (int count = 0; count < 3; ++count) cluster.ingest_batch({});
  cluster.run_until_idle();
  return cluster;
}

proto::Stripe get_first_stripe(SimulatedCluster& cluster) {
  return cluster.get_table().find_record(*cluster.get_table().find_next_stripe({}))->parse_stripe();
}

class ClusterSize : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Machines, ClusterSize, testing::Values(7, 9, 23, 24, 37, 100));

TEST_P(ClusterSize, TranspositionRaisesTheMarginToFour) {
  SimulatedCluster cluster(GetParam(), 2, {}, 1);
  cluster.ingest_batch({});
  cluster.poll_nodes();
  EXPECT_EQ(cluster.get_margin(), 3);
  EXPECT_FALSE(cluster.scheduler.is_settled());
  cluster.run_until_idle();
  EXPECT_EQ(cluster.get_margin(), 4);
  EXPECT_EQ(cluster.transfer_counts[TransferReason::kTransposition], 8 * 20);
  expect_complete_placement(cluster);
}

TEST_P(ClusterSize, HealsRoundsOfThreeLossesDespiteFailedTransfers) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    SimulatedCluster cluster = make_settled_cluster(GetParam(), {}, 1 + (seed % 2), seed);
    for (uint32_t first = 0; first < 3; ++first) {
      for (const bool is_live : {false, true}) {
        for (uint32_t index = 0; index < 3; ++index)
          cluster.set_machine_state(2 * first + index, is_live);
        EXPECT_GE(cluster.get_margin(), 1);
        cluster.run_until_idle(0.2);
        expect_complete_placement(cluster);
        EXPECT_GE(cluster.get_margin(), is_live ? 4 : 3);
      }
    }
  }
}

TEST(RepairScheduler, PartialSecondariesAddNoMarginAndAreNoSource) {
  SimulatedCluster cluster(24, 1, {}, 1);
  cluster.ingest_batch({.has_partial_secondaries = true});
  cluster.run_until_idle();
  EXPECT_EQ(cluster.get_margin(), 3);
  cluster.set_machine_state(0, false);
  for (const StripeJob& job : cluster.plan_jobs()) {
    for (const Transfer& transfer : job.transfers) {
      EXPECT_EQ(transfer.source_node_id != 0, transfer.position.is_secondary);
    }
  }
}

TEST(RepairScheduler, WaitsForAMachineOnlyDuringTheGracePeriod) {
  SimulatedCluster cluster =
      make_settled_cluster(24, {.grace_period = 100s, .secondary_grace_period = 100s});
  cluster.skips_grace_period = false;
  cluster.set_machine_state(0, false);
  EXPECT_EQ(cluster.run_until_idle(), 0);
  cluster.set_machine_state(0, true);
  EXPECT_EQ(cluster.run_until_idle(), 0);
  expect_complete_placement(cluster);

  cluster.set_machine_state(0, false);
  EXPECT_EQ(cluster.run_until_idle(), 0);
  cluster.now += 100s;
  cluster.run_until_idle();
  expect_complete_placement(cluster);
}

TEST(RepairScheduler, RebuildsSecondariesAfterAShorterGracePeriod) {
  SimulatedCluster cluster = make_settled_cluster(24);
  cluster.skips_grace_period = false;
  const auto& chunks = cluster.nodes.at(1).chunks;
  const auto primary_count =
      std::ranges::count_if(chunks, [](const auto& entry) { return !entry.first.is_secondary; });
  cluster.set_machine_state(0, false);
  EXPECT_TRUE(cluster.plan_jobs().empty());
  EXPECT_GT(cluster.run_until_idle(), 0);
  EXPECT_EQ(cluster.get_table().get_totals()[Total::kMissingChunkCount], primary_count);
}

TEST(RepairScheduler, RebuildsASlotWithoutEitherChunkAfterTheShorterGracePeriod) {
  SimulatedCluster cluster = make_settled_cluster(48);
  cluster.skips_grace_period = false;
  const auto& chunks = cluster.nodes.at(1).chunks;
  ChunkKey key = std::ranges::find_if(chunks, [](const auto& entry) {
                   return entry.first.is_secondary;
                 })->first;
  key.is_secondary = false;
  const auto holds_primary = [&](const auto& node) { return node.second.chunks.contains(key); };
  cluster.set_machine_state(0, false);
  cluster.set_machine_state(std::ranges::find_if(cluster.nodes, holds_primary)->first - 1, false);
  EXPECT_TRUE(cluster.plan_jobs().empty());
  cluster.run_until_idle();
  EXPECT_EQ(std::ranges::count_if(cluster.nodes, holds_primary), 2);
}

TEST(RepairScheduler, RepairsTheLeastMarginFirstAndWithoutGracePeriod) {
  SimulatedCluster cluster = make_settled_cluster(100, {.limits = {.max_transfer_count = 1}});
  cluster.skips_grace_period = false;
  const proto::Stripe stripe = get_first_stripe(cluster);
  for (uint32_t slot_index = 17; slot_index < 20; ++slot_index) {
    cluster.set_machine_state(cluster.get_machine(get_chunk(stripe, slot_index, false).node_id()),
                              false);
  }
  cluster.ingest_batch({});
  const std::vector<StripeJob> jobs = cluster.plan_jobs();
  ASSERT_EQ(jobs.size(), 1);
  EXPECT_EQ(get_stripe_id(jobs[0].stripe), get_stripe_id(stripe));
}

TEST(RepairScheduler, RetryAvoidsEveryMachineThatHasFailed) {
  SimulatedCluster cluster = make_settled_cluster(10, {}, 2);
  const proto::Stripe stripe = get_first_stripe(cluster);
  cluster.get_mutable_chunks(get_chunk(stripe, 0, false).node_id())
      .erase(make_chunk_key(stripe, 0, false));
  std::set<uint32_t> failed_machines;
  // The 6 other primaries leave 4 machines. The fifth try has only failed ones.
  for (size_t try_count = 1; try_count <= 5; ++try_count) {
    const StripeJob job = cluster.plan_jobs().at(0);
    const uint32_t node_id = job.transfers.at(0).target_node_id;
    EXPECT_EQ(failed_machines.insert(cluster.get_machine(node_id)).second, try_count <= 4);
    cluster.scheduler.finish_job(job, {.has_failed = true, .failed_target_node_ids = {node_id}},
                                 cluster.now);
    cluster.now += 2s;
  }
}

TEST(RepairScheduler, CountsOnlyReachableMachinesAsExcluded) {
  SimulatedCluster cluster(10, 2, {}, 1);
  cluster.ingest_batch({.sample_group_count = 4, .site_group_count = 1});
  cluster.run_until_idle();
  const proto::Stripe stripe = get_first_stripe(cluster);
  cluster.get_mutable_chunks(get_chunk(stripe, 0, false).node_id())
      .erase(make_chunk_key(stripe, 0, false));
  const StripeJob job = cluster.plan_jobs().at(0);
  EXPECT_EQ(cluster.scheduler.count_excluded_machines(), 0);

  const uint32_t node_id = job.transfers.at(0).target_node_id;
  cluster.scheduler.finish_job(job, {.has_failed = true, .failed_target_node_ids = {node_id}},
                               cluster.now);
  EXPECT_EQ(cluster.scheduler.count_excluded_machines(), 1);

  cluster.set_machine_state(cluster.get_machine(node_id), false);
  cluster.plan_jobs();
  EXPECT_EQ(cluster.scheduler.count_excluded_machines(), 0);
}

TEST(RepairScheduler, ErasureChangesItsWorkerAndMovesAChunkThatItCannotRewrite) {
  SimulatedCluster cluster(10, 1, {}, 1);
  cluster.ingest_batch({.sample_group_count = 4, .site_group_count = 1});
  cluster.run_until_idle();
  const proto::Stripe stripe = get_first_stripe(cluster);
  cluster.get_table().update_batch(stripe.attempt_id(),
                                   {.is_committed = true, .withdrawn_sample_count = 1});
  const StripeJob erasure = cluster.plan_jobs().at(0);
  const uint32_t worker_node_id = erasure.transfers.at(0).target_node_id;
  cluster.scheduler.finish_job(erasure,
                               {.has_failed = true,
                                .failed_target_node_ids = {worker_node_id},
                                .unwritable_node_id = get_chunk(stripe, 6, false).node_id()},
                               cluster.now);
  cluster.now += 1s;

  const StripeJob move = cluster.plan_jobs().at(0);
  ASSERT_EQ(move.transfers.at(0).position, (ChunkPosition{6, false}));
  cluster.execute_job(move);
  const Transfer retry = cluster.plan_jobs().at(0).transfers.at(0);
  EXPECT_EQ(retry.reason, TransferReason::kErasure);
  EXPECT_NE(retry.target_node_id, worker_node_id);
}

TEST(MachineExclusions, WorkerFailureDoesNotExtendTheUnwritableState) {
  const TimePoint start_time = Clock::now();
  MachineExclusions exclusions;
  exclusions.record_failure(1, /*is_unwritable=*/true, start_time);
  exclusions.record_failure(1, /*is_unwritable=*/false, start_time + 5s);
  exclusions.set_time(start_time + 9s);
  EXPECT_TRUE(exclusions.is_unwritable(1));
  exclusions.set_time(start_time + 10s);
  EXPECT_FALSE(exclusions.is_unwritable(1));
  EXPECT_EQ(exclusions.get_failure_count(1), 2);
}

TEST(RepairScheduler, RepairsHaveAShareOfEachNodeAndANewBatchATenthOfTheNodes) {
  SimulatedCluster cluster(100, 1, {}, 1);
  cluster.ingest_batch({.sample_group_count = 60, .site_group_count = 50},
                       /*builds_secondaries=*/true);
  for (const uint32_t machine : {0, 1, 2})
    cluster.set_machine_state(machine, false, /*is_drained=*/true);
  cluster.ingest_batch({.sample_group_count = 17, .site_group_count = 20});
  cluster.poll_nodes();
  std::map<TransferReason, int> transfer_counts;
  std::map<uint32_t, int> source_counts;
  std::map<uint32_t, int> target_counts;
  for (const StripeJob& job : cluster.scheduler.plan_jobs(cluster.now, {})) {
    for (const Transfer& transfer : job.transfers) {
      ++transfer_counts[transfer.reason];
      EXPECT_TRUE(transfer.source_node_id == 0 || ++source_counts[transfer.source_node_id] <= 2);
      EXPECT_LE(++target_counts[transfer.target_node_id], 2);
    }
  }
  EXPECT_GT(transfer_counts[TransferReason::kRepair], 80);
  EXPECT_LE(transfer_counts[TransferReason::kTransposition], 40);
}

TEST(RepairScheduler, SecondariesLeaveASlowDiskAndItIsRefilledOnceItRecovers) {
  SimulatedCluster cluster(40, 1, {}, 1);
  cluster.ingest_batch({.sample_group_count = 34, .site_group_count = 20},
                       /*builds_secondaries=*/true);
  cluster.run_until_idle();
  const proto::Stripe stripe = get_first_stripe(cluster);
  const ChunkDemand demand{get_stripe_id(stripe), {5, true}};
  const uint32_t node_id = get_chunk(stripe, demand.position).node_id();
  const auto plan_jobs = [&](Duration delay) {
    cluster.poll_nodes();
    cluster.scheduler.update_slow_disks({node_id}, cluster.now += delay);
    return cluster.scheduler.plan_jobs(cluster.now, {}, {&demand, 1});
  };
  EXPECT_TRUE(plan_jobs(0s).empty());
  const std::vector<StripeJob> jobs = plan_jobs(SlowDisks::kDemandDelay);
  // The demanded chunk goes first, and starts the evacuation.
  ASSERT_GT(jobs.size(), 1);
  ASSERT_EQ(jobs[0].transfers.size(), 1);
  EXPECT_EQ(jobs[0].transfers[0].source_node_id, get_chunk(stripe, 5, false).node_id());
  for (const StripeJob& job : jobs) cluster.execute_job(job);
  for (int round = 0; round < 10; ++round) {
    for (const StripeJob& job : plan_jobs(SlowDisks::kEvacuationDelay)) cluster.execute_job(job);
  }
  cluster.run_until_idle();
  const auto& chunks = cluster.nodes.at(node_id).chunks;
  EXPECT_TRUE(
      std::ranges::none_of(chunks, [](const auto& entry) { return entry.first.is_secondary; }));
  const size_t primary_count = chunks.size();
  // H111: a disk that alternates between slow and healthy is not refilled.
  for (int round = 0; round < 4; ++round) {
    cluster.scheduler.update_slow_disks({node_id}, cluster.now += SlowDisks::kRefillDelay / 2);
    cluster.scheduler.update_slow_disks({}, cluster.now += SlowDisks::kRefillDelay / 2);
    cluster.run_until_idle();
    ASSERT_EQ(chunks.size(), primary_count);
  }
  cluster.scheduler.update_slow_disks({}, cluster.now += SlowDisks::kRefillDelay);
  cluster.run_until_idle();
  EXPECT_GT(chunks.size(), primary_count + 10);
  expect_complete_placement(cluster);
}

// Regression test for D76.
TEST(RepairScheduler, LongJobYieldsOnceToALaterRepairAndToASlowSource) {
  for (const bool has_slow_source : {false, true}) {
    SimulatedCluster cluster(40, 1, {}, 1);
    cluster.ingest_batch({.sample_group_count = 17, .site_group_count = 1});
    cluster.run_until_idle();
    const proto::Stripe stripe = get_first_stripe(cluster);
    const auto lose_chunk = [&](ChunkPosition position) {
      cluster.get_mutable_chunks(get_chunk(stripe, position).node_id())
          .erase(make_chunk_key(stripe, position));
    };
    std::set<uint32_t> slow_node_ids;
    const auto plan_jobs = [&](Duration delay) {
      cluster.scheduler.update_slow_disks(slow_node_ids, cluster.now += delay);
      cluster.poll_nodes();
      return cluster.scheduler.plan_jobs(cluster.now, {});
    };
    lose_chunk({0, true});
    const StripeJob first = plan_jobs(0s).at(0);
    plan_jobs(60s);
    EXPECT_FALSE(first.stop_source.stop_requested());
    if (has_slow_source) {
      slow_node_ids = {first.transfers.at(0).source_node_id};
    } else {
      lose_chunk({1, false});
    }
    plan_jobs(1s);
    plan_jobs(SlowDisks::kDemandDelay);
    ASSERT_TRUE(first.stop_source.stop_requested());

    cluster.scheduler.finish_job(first, {}, cluster.now);
    const StripeJob second = plan_jobs(0s).at(0);
    EXPECT_EQ(second.transfers.size(), has_slow_source ? 1 : 2);
    EXPECT_EQ(second.avoided_node_ids, slow_node_ids);
    plan_jobs(60s);
    EXPECT_FALSE(second.stop_source.stop_requested());
  }
}

// Regression test for D76.
TEST(RepairScheduler, LongErasureYieldsToALaterRepairAndThenResumes) {
  SimulatedCluster cluster(40, 1, {}, 1);
  cluster.ingest_batch({.sample_group_count = 17, .site_group_count = 1});
  cluster.run_until_idle();
  const proto::Stripe stripe = get_first_stripe(cluster);
  cluster.get_table().update_batch(stripe.attempt_id(),
                                   {.is_committed = true, .withdrawn_sample_count = 1});
  const auto plan_jobs = [&](Duration delay) {
    cluster.now += delay;
    cluster.poll_nodes();
    return cluster.scheduler.plan_jobs(cluster.now, {});
  };
  const StripeJob erasure = plan_jobs(0s).at(0);
  ASSERT_EQ(erasure.transfers.at(0).reason, TransferReason::kErasure);
  plan_jobs(60s);
  EXPECT_FALSE(erasure.stop_source.stop_requested());
  cluster.get_mutable_chunks(get_chunk(stripe, 1, false).node_id())
      .erase(make_chunk_key(stripe, {1, false}));
  plan_jobs(1s);
  ASSERT_TRUE(erasure.stop_source.stop_requested());

  cluster.scheduler.finish_job(erasure, {}, cluster.now);
  const StripeJob repair = plan_jobs(0s).at(0);
  ASSERT_EQ(repair.transfers.at(0).reason, TransferReason::kRepair);
  plan_jobs(60s);
  EXPECT_FALSE(repair.stop_source.stop_requested());
  cluster.execute_job(repair);
  EXPECT_EQ(plan_jobs(0s).at(0).transfers.at(0).reason, TransferReason::kErasure);
}

// H111. A new leader has no record of the moves that have emptied a slow disk.
TEST(RepairScheduler, EmptyDiskIsNotFilledWhileItIsSlow) {
  SimulatedCluster cluster(40, 1, {}, 1);
  cluster.ingest_batch({.sample_group_count = 34, .site_group_count = 20},
                       /*builds_secondaries=*/true);
  cluster.run_until_idle();
  cluster.add_machines(1);
  const uint32_t node_id = cluster.nodes.rbegin()->first;
  cluster.scheduler.update_slow_disks({node_id}, cluster.now);
  cluster.run_until_idle();
  EXPECT_TRUE(cluster.nodes.at(node_id).chunks.empty());
  cluster.scheduler.update_slow_disks({}, cluster.now);
  cluster.run_until_idle();
  EXPECT_GT(cluster.nodes.at(node_id).chunks.size(), 10);
}

TEST(RepairProgress, RateOmitsGracePeriodsAndFollowsTheLastMinute) {
  RepairProgress progress;
  TimePoint now;
  uint64_t remaining_bytes = 10'000;
  progress.record_sample(now, remaining_bytes, /*has_running_transfer=*/false);
  progress.record_sample(now += 300s, remaining_bytes, /*has_running_transfer=*/true);
  EXPECT_EQ(progress.get_bytes_per_second(), 0);
  for (const uint64_t rate : {100, 10}) {
    for (int second = 0; second < 70; ++second)
      progress.record_sample(now += 1s, remaining_bytes -= rate, /*has_running_transfer=*/true);
    EXPECT_EQ(progress.get_bytes_per_second(), rate);
  }
  EXPECT_EQ(progress.get_restored_bytes(), 7700);
  progress.record_sample(now, 0, /*has_running_transfer=*/false);
  EXPECT_EQ(progress.get_restored_bytes(), 0);
}

class ChunkDemandTest : public testing::Test {
 protected:
  void fail_chunk_machine(uint32_t slot_index, bool is_secondary) {
    const uint32_t node_id = get_chunk(stripe_, slot_index, is_secondary).node_id();
    cluster_.set_machine_state(cluster_.get_machine(node_id), false);
  }

  std::vector<StripeJob> plan_jobs(ChunkDemand demand, SchedulingPolicy policy = {}) {
    cluster_.poll_nodes();
    return cluster_.scheduler.plan_jobs(cluster_.now, policy, {&demand, 1});
  }

  SimulatedCluster cluster_ = make_settled_cluster(100, {.limits = {.max_transfer_count = 1}});
  const proto::Stripe stripe_ = get_first_stripe(cluster_);
  const ChunkDemand demand_{get_stripe_id(stripe_), {5, true}};
};

TEST_F(ChunkDemandTest, MissingChunkIsBuiltFirstAndWithoutGracePeriod) {
  fail_chunk_machine(5, true);
  // These stripes have less margin.
  cluster_.ingest_batch({});
  EXPECT_TRUE(plan_jobs(demand_, {.is_paused = true}).empty());
  const std::vector<StripeJob> jobs = plan_jobs(demand_);
  ASSERT_EQ(jobs.size(), 1);
  EXPECT_EQ(get_stripe_id(jobs[0].stripe), demand_.stripe_id);
  EXPECT_EQ(jobs[0].transfers.at(0).position, demand_.position);
}

TEST_F(ChunkDemandTest, BuildCompetesWithScansOnceTheyHaveWastedHalfOfTheChunk) {
  fail_chunk_machine(5, true);
  ChunkDemand demand = demand_;
  const uint64_t size_bytes = get_chunk(stripe_, 5, false).size_bytes();
  demand.excess_bytes = size_bytes / 3;
  const StripeJob job = plan_jobs(demand).at(0);
  EXPECT_FALSE(job.transfers.at(0).is_demanded);
  cluster_.scheduler.finish_job(job, {}, cluster_.now);
  demand.excess_bytes = size_bytes;
  EXPECT_TRUE(plan_jobs(demand).at(0).transfers.at(0).is_demanded);
}

TEST_F(ChunkDemandTest, PrimaryOfASlotWithoutEitherChunkCompetesWithScans) {
  fail_chunk_machine(5, true);
  fail_chunk_machine(5, false);
  const Transfer transfer = plan_jobs({demand_.stripe_id, {5, false}}).at(0).transfers.at(0);
  EXPECT_EQ(transfer.position, (ChunkPosition{5, false}));
  EXPECT_TRUE(transfer.is_demanded);
}

TEST_F(ChunkDemandTest, OneDemandShortensTheGracePeriodOfAllSecondariesOfItsNode) {
  fail_chunk_machine(5, true);
  const auto plan_undemanded_jobs = [&](Duration delay) {
    cluster_.now += delay;
    cluster_.poll_nodes();
    return cluster_.scheduler.plan_jobs(cluster_.now, {});
  };
  EXPECT_TRUE(plan_undemanded_jobs(0s).empty());
  EXPECT_TRUE(plan_undemanded_jobs(2s).empty());
  cluster_.execute_job(plan_jobs(demand_).at(0));
  const std::vector<StripeJob> jobs = plan_undemanded_jobs(0s);
  ASSERT_EQ(jobs.size(), 1);
  EXPECT_TRUE(jobs[0].transfers.at(0).position.is_secondary);
}

TEST(RepairScheduler, DataChunksPrecedeParityInAJobOfTheirOwnUnlessTheMarginIsZero) {
  for (const uint32_t lost_parity_count : {2, 3}) {
    SimulatedCluster cluster = make_settled_cluster(100, {});
    const proto::Stripe stripe = get_first_stripe(cluster);
    const auto fail_chunk_machine = [&](uint32_t slot_index, bool is_secondary) {
      cluster.set_machine_state(
          cluster.get_machine(get_chunk(stripe, slot_index, is_secondary).node_id()), false);
    };
    fail_chunk_machine(5, false);
    for (uint32_t index = 0; index < lost_parity_count; ++index)
      fail_chunk_machine(17 + index, false);
    std::vector<std::set<bool>> job_has_parity;
    for (int round = 0; round < 50; ++round) {
      cluster.poll_nodes();
      for (const StripeJob& job :
           cluster.scheduler.plan_jobs(cluster.now, {.skips_grace_period = true})) {
        if (get_stripe_id(job.stripe) == get_stripe_id(stripe) && !job.transfers.empty() &&
            !job.is_sparse()) {
          std::set<bool>& has_parity = job_has_parity.emplace_back();
          for (const Transfer& transfer : job.transfers)
            has_parity.insert(transfer.position.slot_index >= 17);
        }
        cluster.execute_job(job);
      }
    }
    ASSERT_FALSE(job_has_parity.empty());
    const std::set<bool> expected =
        lost_parity_count == 2 ? std::set{false} : std::set{false, true};
    EXPECT_EQ(job_has_parity.front(), expected);
    EXPECT_EQ(cluster.get_table().get_totals()[Total::kMissingChunkCount], 0);
  }
}

TEST_F(ChunkDemandTest, FailedJobIsRepeatedAfterItsBackoff) {
  fail_chunk_machine(5, true);
  cluster_.scheduler.finish_job(plan_jobs(demand_).at(0), {.has_failed = true}, cluster_.now);
  EXPECT_TRUE(plan_jobs(demand_).empty());
  cluster_.now += 1s;
  EXPECT_EQ(plan_jobs(demand_).size(), 1);
}

TEST_F(ChunkDemandTest, IntactAndUnknownChunksStartNoJob) {
  EXPECT_TRUE(plan_jobs(demand_).empty());
  EXPECT_TRUE(plan_jobs({demand_.stripe_id, {99, true}}).empty());
  EXPECT_TRUE(plan_jobs({{}, demand_.position}).empty());
}

TEST_F(ChunkDemandTest, UrgentRepairGoesFirst) {
  fail_chunk_machine(5, true);
  for (uint32_t slot_index = 17; slot_index < 20; ++slot_index)
    fail_chunk_machine(slot_index, false);
  const std::vector<StripeJob> jobs = plan_jobs(demand_);
  ASSERT_EQ(jobs.size(), 1);
  EXPECT_FALSE(jobs[0].transfers.at(0).position.is_secondary);
}

TEST(RepairScheduler, RepairsOnlyThePrimariesOfAnOpenIngestDuringAPause) {
  SimulatedCluster cluster(24, 1, {}, 1);
  cluster.ingest_batch({});
  const proto::Stripe stripe = get_first_stripe(cluster);
  const auto plan_paused_jobs = [&] {
    cluster.poll_nodes();
    return cluster.scheduler.plan_jobs(cluster.now, {.is_paused = true});
  };
  cluster.set_machine_state(cluster.get_machine(get_chunk(stripe, 0, false).node_id()), false);
  EXPECT_TRUE(plan_paused_jobs().empty());

  cluster.get_table().update_batch(stripe.attempt_id(), {.is_committed = false});
  for (auto jobs = plan_paused_jobs(); !jobs.empty(); jobs = plan_paused_jobs()) {
    for (const StripeJob& job : jobs) cluster.execute_job(job);
  }
  EXPECT_EQ(cluster.get_table().get_totals()[Total::kMissingChunkCount], 0);
  EXPECT_EQ(cluster.transfer_counts[TransferReason::kTransposition], 0);

  cluster.run_until_idle();
  expect_complete_placement(cluster);
}

TEST(RepairScheduler, IgnoresAnInventoryThatIsOlderThanTheRecord) {
  SimulatedCluster cluster = make_settled_cluster(24);
  cluster.ingest_batch({}, true);
  EXPECT_TRUE(cluster.scheduler.plan_jobs(cluster.now, {}).empty());
  EXPECT_FALSE(cluster.scheduler.is_settled());
  EXPECT_FALSE(cluster.get_table().list_unconfirmed_nodes().empty());
}

TEST(RepairScheduler, RebuildsACorruptChunkFromItsCounterpart) {
  SimulatedCluster cluster = make_settled_cluster(24);
  const proto::Stripe stripe = get_first_stripe(cluster);
  cluster.get_mutable_chunks(get_chunk(stripe, 0, false).node_id())
      .at(make_chunk_key(stripe, 0, false))
      .is_corrupt = true;
  const std::vector<StripeJob> jobs = cluster.plan_jobs();
  ASSERT_EQ(jobs.size(), 1);
  EXPECT_EQ(jobs[0].transfers.at(0).source_node_id, get_chunk(stripe, 0, true).node_id());
  EXPECT_TRUE(jobs[0].tombstones.empty());
  cluster.execute_job(jobs[0]);
  cluster.run_until_idle();
  expect_complete_placement(cluster);
}

TEST(RepairScheduler, IgnoresAScrubResultThatIsOlderThanTheRepair) {
  SimulatedCluster cluster = make_settled_cluster(7);
  const proto::Stripe stripe = get_first_stripe(cluster);
  const proto::Chunk& chunk = get_chunk(stripe, 0, false);
  const ChunkKey key = make_chunk_key(stripe, 0, false);
  cluster.get_mutable_chunks(chunk.node_id()).at(key).generation = chunk.generation() + 1;
  cluster.poll_nodes();
  EXPECT_FALSE(cluster.get_table().mark_corrupt(chunk.node_id(), key, chunk.generation()));
  EXPECT_TRUE(cluster.get_table().mark_corrupt(chunk.node_id(), key, chunk.generation() + 1));
}

TEST(RepairScheduler, AdoptsAnUnrecordedCopyInsteadOfDeletingIt) {
  SimulatedCluster cluster(7, 1, {}, 1);
  cluster.ingest_batch({.sample_group_count = 1, .site_group_count = 1});
  const StripeJob unpublished = cluster.plan_jobs().at(0);
  cluster.execute_job(unpublished, 1);
  cluster.now += 1s;
  const StripeJob job = cluster.plan_jobs().at(0);
  EXPECT_TRUE(job.tombstones.empty());
  EXPECT_EQ(job.transfers.at(0).source_node_id, unpublished.transfers.at(0).target_node_id);
  EXPECT_EQ(job.transfers.at(0).target_node_id, unpublished.transfers.at(0).target_node_id);
}

TEST(RepairScheduler, NeverDeletesAChunkThatTheCatalogDoesNotKnow) {
  SimulatedCluster cluster = make_settled_cluster(7);
  const ChunkKey key{.attempt_id = 42};
  cluster.get_mutable_chunks(1)[key] = {key, 1};
  EXPECT_EQ(cluster.run_until_idle(), 0);
}

TEST(RepairScheduler, BoundsTheMachinesThatTransfersOccupy) {
  for (const bool is_limited : {true, false}) {
    SimulatedCluster cluster(400, 1,
                             {.limits = is_limited ? TransferLimits{} : TransferLimits{0, 0}}, 1);
    cluster.ingest_batch({.sample_group_count = 20, .site_group_count = 100});
    std::map<uint32_t, size_t> source_counts;
    std::map<uint32_t, size_t> target_counts;
    for (const StripeJob& job : cluster.plan_jobs()) {
      for (const Transfer& transfer : job.transfers) {
        EXPECT_TRUE(++source_counts[transfer.source_node_id] <= 2 || !is_limited);
        EXPECT_TRUE(++target_counts[transfer.target_node_id] <= 2 || !is_limited);
      }
    }
    EXPECT_EQ(source_counts.size() <= 40, is_limited);
    EXPECT_EQ(target_counts.size() <= 40, is_limited);
  }
}

TEST(RepairScheduler, CountsEachSourceOfAParityDecode) {
  SimulatedCluster cluster(400, 1, {.limits = {.max_transfer_count = 40}}, 1);
  cluster.ingest_batch({.sample_group_count = 78, .site_group_count = 100});
  for (uint32_t machine = 0; machine < 3; ++machine) cluster.set_machine_state(machine, false);
  size_t read_count = 0;
  for (const StripeJob& job : cluster.plan_jobs()) {
    for (const Transfer& transfer : job.transfers) {
      read_count += transfer.source_node_id == 0 ? kDecodeSourceConcurrency : 1;
    }
  }
  EXPECT_GT(read_count, 40);
  EXPECT_LE(read_count, 80);
}

TEST(Placement, SpreadsEachRegionAcrossBatches) {
  const auto compute_imbalance = [](bool spreads_across_batches) {
    SimulatedCluster cluster(400, 1, {.spreads_across_batches = spreads_across_batches}, 1);
    for (int count = 0; count < 25; ++count) {
      cluster.ingest_batch({.sample_group_count = 78, .site_group_count = 8}, true);
    }
    return measure_balance(cluster).region_imbalance;
  };
  EXPECT_LT(compute_imbalance(true), 1.5);
  EXPECT_GT(compute_imbalance(false), 2.0);
}

TEST(Placement, SpreadsEachSampleGroupAndFillsDisksEvenly) {
  SimulatedCluster cluster(24, 1, {}, 1);
  cluster.ingest_batch({.sample_group_count = 8, .site_group_count = 240});
  cluster.run_until_idle();
  EXPECT_LT(measure_balance(cluster).sample_imbalance, 1.15);
  EXPECT_LT(measure_balance(cluster).disk_deviation, 0.03);
  EXPECT_EQ(cluster.transfer_counts[TransferReason::kRebalance], 0);
}

TEST(Rebalancing, AnIngestMovesNoOlderChunkHoweverUnevenItIs) {
  SimulatedCluster cluster = make_settled_cluster(48);
  std::vector<PlacementNode> preferred_nodes;
  for (uint32_t node_id = 1; node_id <= 24; ++node_id) {
    preferred_nodes.push_back({node_id, std::to_string(node_id - 1), true, UINT64_MAX});
  }
  cluster.get_table().get_mutable_load().update_nodes(preferred_nodes);
  cluster.ingest_batch({.site_group_count = 100});
  cluster.run_until_idle();
  ASSERT_GT(measure_balance(cluster).disk_deviation, 0.2);
  EXPECT_EQ(cluster.transfer_counts[TransferReason::kRebalance], 0);
  expect_complete_placement(cluster);
}

TEST(Rebalancing, ReturnedMachinesAreRefilledAndNoOtherChunkMoves) {
  SimulatedCluster cluster(100, 1, {}, 1);
  cluster.plan_jobs();
  cluster.placement_bias = 3;
  for (int count = 0; count < 6; ++count) {
    cluster.ingest_batch({.sample_group_count = 16, .site_group_count = 28, .min_tile_percent = 30},
                         true);
  }
  for (const bool is_live : {false, true}) {
    for (uint32_t machine = 0; machine < 3; ++machine) cluster.set_machine_state(machine, is_live);
    cluster.run_until_idle();
  }
  const size_t refilled_count = cluster.nodes[1].chunks.size() + cluster.nodes[2].chunks.size() +
                                cluster.nodes[3].chunks.size();
  EXPECT_EQ(cluster.transfer_counts[TransferReason::kRebalance], refilled_count);
  EXPECT_LT(measure_balance(cluster).disk_deviation, 0.08);
  expect_complete_placement(cluster);
}

TEST(Rebalancing, GrowthKeepsEachLayoutEven) {
  // With 60 tiles of each layout per node, one tile is well below the limit.
  SimulatedCluster cluster(40, 1, {}, 1);
  for (int count = 0; count < 3; ++count) cluster.ingest_batch({.site_group_count = 100}, true);
  cluster.add_machines(2);
  cluster.run_until_idle();
  const Balance balance = measure_balance(cluster);
  EXPECT_LT(balance.position_layout_imbalance, 1.08);
  EXPECT_LT(balance.sample_layout_imbalance, 1.08);
}

TEST(Rebalancing, GrowthAndDrainEndWithinTenPercentOfTheMean) {
  SimulatedCluster cluster = make_settled_cluster(24);
  const int64_t chunk_count = cluster.get_table().get_totals()[Total::kChunkCount];
  cluster.add_machines(12);
  cluster.run_until_idle();
  EXPECT_LT(measure_balance(cluster).disk_deviation, 0.1);
  EXPECT_LT(cluster.transfer_counts[TransferReason::kRebalance], 0.4 * chunk_count);
  for (uint32_t machine = 0; machine < 3; ++machine) cluster.set_machine_state(machine, true, true);
  cluster.run_until_idle();
  EXPECT_LT(measure_balance(cluster).disk_deviation, 0.1);
  EXPECT_EQ(cluster.get_margin(), 4);
  expect_complete_placement(cluster);
}

}  // namespace
}  // namespace fidelis
