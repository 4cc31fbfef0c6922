#include <gtest/gtest.h>

#include "bench/simulate-maintenance/simulated_cluster.h"

namespace fidelis {
namespace {

/// Each site group has 3 sparse chunks, a counts chunk and its replica.
constexpr BatchShape kShape{
    .sample_group_count = 40, .site_group_count = 4, .has_sparse_slots = true};
constexpr size_t kSparseChunkCount = 4 * 5;
constexpr BatchShape kOneStripeShape{
    .sample_group_count = 3, .site_group_count = 1, .has_sparse_slots = true};

/// Checks the records against the nodes, without the scheduler's own assessment.
void expect_sparse_chunks(SimulatedCluster& cluster, size_t expected_count) {
  std::set<std::pair<uint32_t, ChunkKey>> recorded_copies;
  cluster.visit_stripes([&](const proto::Stripe& stripe) {
    for (const ChunkPosition position : list_located_positions(stripe)) {
      if (!position.is_sparse()) continue;
      recorded_copies.emplace(get_chunk(stripe, position).node_id(),
                              make_chunk_key(stripe, position));
    }
  });
  std::set<std::pair<uint32_t, ChunkKey>> stored_copies;
  for (const auto& [node_id, node] : cluster.nodes) {
    for (const auto& [key, chunk] : node.chunks) {
      if (!node.is_live || !is_sparse_slot_index(key.slot_index)) continue;
      EXPECT_FALSE(chunk.is_corrupt || node.is_drained);
      stored_copies.emplace(node_id, key);
    }
  }
  EXPECT_EQ(recorded_copies.size(), expected_count);
  EXPECT_EQ(stored_copies, recorded_copies);
  EXPECT_TRUE(cluster.scheduler.is_settled());
}

proto::Stripe get_first_stripe(SimulatedCluster& cluster) {
  return cluster.get_table().find_record(*cluster.get_table().find_next_stripe({}))->parse_stripe();
}

void withdraw_sample(SimulatedCluster& cluster) {
  const uint64_t attempt_id = get_first_stripe(cluster).attempt_id();
  BatchPolicy batch = cluster.get_table().get_batch(attempt_id);
  ++batch.withdrawn_sample_count;
  cluster.get_table().update_batch(attempt_id, batch);
}

TEST(SparseScheduler, SparseChunksLeaveASlowDisk) {
  SimulatedCluster cluster(24, 1, {}, 1);
  cluster.ingest_batch(kShape);
  cluster.run_until_idle();
  const uint32_t node_id = get_first_stripe(cluster).sparse_slots(0).primary().node_id();
  const auto count_sparse_chunks = [&] {
    return std::ranges::count_if(cluster.nodes.at(node_id).chunks, [](const auto& entry) {
      return is_sparse_slot_index(entry.first.slot_index);
    });
  };
  ASSERT_GT(count_sparse_chunks(), 0);
  for (int round = 0; round < 20; ++round) {
    cluster.poll_nodes();
    cluster.scheduler.update_slow_disks({node_id}, cluster.now += SlowDisks::kEvacuationDelay);
    for (const StripeJob& job : cluster.scheduler.plan_jobs(cluster.now, {}))
      cluster.execute_job(job);
  }
  cluster.run_until_idle();
  EXPECT_EQ(count_sparse_chunks(), 0);
  expect_sparse_chunks(cluster, kSparseChunkCount);
}

TEST(SparseLayout, RangesDivideTheTilesAndBelongToTheirFirst) {
  proto::Stripe stripe;
  stripe.add_slots()->set_kind(proto::SLOT_KIND_TILE);
  for (uint32_t group_count = 1; group_count < 200; ++group_count) {
    const SparseLayout layout{group_count, true, true};
    uint32_t end_index = 0;
    for (uint32_t group_index = 0; group_index < group_count; ++group_index) {
      stripe.mutable_slots(0)->set_sample_group_index(group_index);
      const auto slot = layout.make_sparse_slot(stripe, 0);
      ASSERT_EQ(slot.has_value(), group_index == end_index);
      if (!slot) continue;
      EXPECT_EQ(slot->first_sample_group_index(), group_index);
      EXPECT_LE(slot->sample_group_count(), 17);
      end_index += slot->sample_group_count();
    }
    EXPECT_EQ(end_index, group_count);
  }
}

TEST(SparseScheduler, BuildsBeforeTranspositionsAndAddsNoMargin) {
  SimulatedCluster cluster(24, 1, {.limits = {.max_transfer_count = 1}}, 1);
  cluster.ingest_batch(kShape);
  for (size_t count = 0; count < kSparseChunkCount; ++count) {
    const std::vector<StripeJob> jobs = cluster.plan_jobs();
    ASSERT_EQ(jobs.size(), 1);
    ASSERT_TRUE(jobs[0].is_sparse());
    cluster.execute_job(jobs[0]);
  }
  cluster.poll_nodes();
  EXPECT_EQ(cluster.get_table().get_margin_counts().rbegin()->first, 3);
  cluster.run_until_idle();
  expect_sparse_chunks(cluster, kSparseChunkCount);
}

TEST(SparseScheduler, TakesAQuarterOfTheTransfers) {
  SimulatedCluster cluster(100, 1, {}, 1);
  cluster.ingest_batch(
      {.sample_group_count = 40, .site_group_count = 60, .has_sparse_slots = true});
  std::set<uint32_t> target_node_ids;
  for (const StripeJob& job : cluster.plan_jobs()) {
    if (!job.is_sparse()) continue;
    for (const Transfer& transfer : job.transfers) {
      EXPECT_TRUE(target_node_ids.insert(transfer.target_node_id).second);
    }
  }
  EXPECT_EQ(target_node_ids.size(), 10);
  EXPECT_EQ(cluster.scheduler.get_limiter().get_transfer_count(), 40);
}

TEST(SparseScheduler, HealsLossesCorruptionAndDrainsDespiteFailedBuilds) {
  for (const uint32_t machine_count : {8, 24}) {
    SCOPED_TRACE(fmt::format("machine_count={}", machine_count));
    SimulatedCluster cluster(machine_count, 1, {}, 1);
    cluster.ingest_batch(kShape);
    const auto expect_recovery = [&] {
      cluster.run_until_idle(0.2);
      expect_sparse_chunks(cluster, kSparseChunkCount);
    };
    expect_recovery();
    for (const bool is_live : {false, true}) {
      for (uint32_t machine = 0; machine < 3; ++machine)
        cluster.set_machine_state(machine, is_live);
      expect_recovery();
      // A rebuild makes no finished erasure pending again.
      EXPECT_EQ(cluster.get_table().get_totals()[Total::kReplacedCopyCount], 0);
    }
    const int margin = cluster.get_margin();
    for (uint32_t node_id = 1; node_id <= machine_count; ++node_id) {
      for (auto& [key, chunk] : cluster.get_mutable_chunks(node_id)) {
        chunk.is_corrupt = is_sparse_slot_index(key.slot_index);
      }
    }
    cluster.poll_nodes();
    EXPECT_EQ(cluster.get_margin(), margin);
    EXPECT_FALSE(cluster.scheduler.is_settled());
    expect_recovery();
    cluster.set_machine_state(4, /*is_live=*/true, /*is_drained=*/true);
    expect_recovery();
  }
}

TEST(SparseScheduler, MovesReplicasToOtherRacksAfterLabelling) {
  SimulatedCluster cluster(24, 1, {}, 1);
  cluster.ingest_batch({.sample_group_count = 2, .site_group_count = 30, .has_sparse_slots = true});
  cluster.run_until_idle();
  cluster.label_racks({12, 12});
  const auto count_colocated_replicas = [&] {
    size_t replica_count = 0;
    cluster.visit_stripes([&](const proto::Stripe& stripe) {
      replica_count += std::ranges::count_if(stripe.sparse_slots(), [&](const auto& slot) {
        return slot.has_only_counts() && cluster.nodes.at(slot.primary().node_id()).rack ==
                                             cluster.nodes.at(slot.secondary().node_id()).rack;
      });
    });
    return replica_count;
  };
  EXPECT_GT(count_colocated_replicas(), 0);
  cluster.run_until_idle();
  EXPECT_EQ(count_colocated_replicas(), 0);
  expect_sparse_chunks(cluster, 30 * 3);
}

TEST(SparseScheduler, SpreadsTheChunksOfARegionOverTheNodes) {
  SimulatedCluster cluster(30, 1, {}, 1);
  for (int count = 0; count < 10; ++count) {
    cluster.ingest_batch(
        {.sample_group_count = 40, .site_group_count = 1, .has_sparse_slots = true},
        /*builds_secondaries=*/true);
  }
  cluster.run_until_idle();
  for (const NodeLoad& node : cluster.get_table().get_load().get_nodes()) {
    EXPECT_GT(node.class_bytes[kSparseClass], 0) << "node_id=" << node.node_id;
  }
}

TEST(SparseScheduler, RepairOrErasureCancelsARunningBuildAndIgnoresItsBackoff) {
  for (const TransferReason reason : {TransferReason::kRepair, TransferReason::kErasure}) {
    SimulatedCluster cluster(12, 1, {}, 1);
    cluster.ingest_batch(kOneStripeShape, /*builds_secondaries=*/true);
    const StripeJob build = cluster.plan_jobs().at(0);
    ASSERT_TRUE(build.is_sparse());
    cluster.commit_stripe(make_started_record(build));
    EXPECT_TRUE(cluster.plan_jobs().empty());
    EXPECT_FALSE(build.stop_source.stop_requested());

    if (reason == TransferReason::kErasure) {
      withdraw_sample(cluster);
    } else {
      cluster.get_mutable_chunks(get_chunk(build.stripe, 0, false).node_id()).clear();
    }
    EXPECT_TRUE(cluster.plan_jobs().empty());
    EXPECT_TRUE(build.stop_source.stop_requested());
    cluster.scheduler.finish_job(
        build, {.has_failed = true, .failed_target_node_ids = {build.transfers[0].target_node_id}},
        cluster.now);
    const StripeJob next = cluster.plan_jobs().at(0);
    EXPECT_FALSE(next.is_sparse());
    EXPECT_EQ(next.transfers.at(0).reason, reason);
    EXPECT_EQ(cluster.scheduler.count_excluded_machines(), 0);
  }
}

TEST(SparseScheduler, LeavesTheLastFreeSpaceToOtherChunks) {
  SimulatedCluster cluster(12, 1, {}, 1);
  cluster.ingest_batch(kOneStripeShape);
  std::vector<PlacementNode> nodes = cluster.get_table().get_nodes();
  for (PlacementNode& node : nodes)
    node.available_bytes = 2 * get_chunk(get_first_stripe(cluster), 0, false).size_bytes();
  cluster.get_table().update_nodes(nodes);
  cluster.run_until_idle();
  EXPECT_EQ(cluster.get_margin(), 4);
  EXPECT_EQ(cluster.get_table().get_totals()[Total::kLaggingChunkCount], 3);
}

TEST(SparseScheduler, WaitsUntilAllItsSourcesAreErased) {
  SimulatedCluster cluster(8, 1, {}, 1);
  cluster.ingest_batch(kOneStripeShape, /*builds_secondaries=*/true);
  withdraw_sample(cluster);
  const std::vector<StripeJob> erasures = cluster.plan_jobs();
  ASSERT_EQ(erasures.size(), 2);
  for (const StripeJob& erasure : erasures) {
    EXPECT_TRUE(cluster.plan_jobs().empty());
    proto::Stripe stripe = make_started_record(erasure);
    stripe.set_erased_sample_count(1);
    stripe.set_has_redacted_fields(true);
    cluster.commit_stripe(stripe);
    cluster.scheduler.finish_job(erasure, {}, cluster.now);
  }
  cluster.run_until_idle();
  expect_sparse_chunks(cluster, 3);
}

TEST(SparseScheduler, UnfinishedBuildOfAFormerLeaderCountsAsReplacedAndIsRefused) {
  SimulatedCluster cluster(12, 1, {}, 1);
  cluster.ingest_batch(kOneStripeShape, /*builds_secondaries=*/true);
  const ChunkKey key{get_first_stripe(cluster).attempt_id(), 0, kFirstSparseSlotIndex, false, 7};
  cluster.get_mutable_chunks(1)[key] = {key, /*generation=*/0, /*is_corrupt=*/true};
  const StripeJob job = cluster.plan_jobs().at(0);
  EXPECT_EQ(cluster.get_table().get_totals()[Total::kReplacedCopyCount], 1);
  EXPECT_EQ(job.tombstones.at(0).generation(), 7);
}

TEST(SparseScheduler, RunningBuildOfCurrentTilesKeepsNoErasurePending) {
  SimulatedCluster cluster(12, 1, {}, 1);
  cluster.ingest_batch(kOneStripeShape, /*builds_secondaries=*/true);
  const StripeJob build = cluster.plan_jobs().at(0);
  const proto::Stripe stripe = make_started_record(build);
  cluster.commit_stripe(stripe);
  const ChunkKey key{stripe.attempt_id(), 0, build.transfers.at(0).position.slot_index, false,
                     static_cast<uint32_t>(stripe.generation())};
  cluster.get_mutable_chunks(build.transfers[0].target_node_id)[key] = {key, 0, true};
  cluster.poll_nodes();
  EXPECT_EQ(cluster.get_table().get_totals()[Total::kReplacedCopyCount], 0);
  cluster.scheduler.finish_job(build, {.has_failed = true}, cluster.now);
  cluster.run_until_idle();
  expect_sparse_chunks(cluster, 3);
}

TEST(SparseScheduler, OmittedChunkIsBuiltAgainOnlyForAnotherFormatVersion) {
  SimulatedCluster cluster(12, 1, {}, 1);
  cluster.ingest_batch(kOneStripeShape, /*builds_secondaries=*/true);
  const StripeJob build = cluster.plan_jobs().at(0);
  proto::Stripe stripe = make_started_record(build);
  for (const Transfer& transfer : build.transfers)
    publish_job_transfer(build, transfer, {}, stripe);
  cluster.commit_stripe(stripe);
  cluster.scheduler.finish_job(build, {}, cluster.now);
  EXPECT_EQ(cluster.run_until_idle(), 0);
  expect_sparse_chunks(cluster, 0);

  for (proto::SparseSlot& slot : *stripe.mutable_sparse_slots()) slot.set_format_version(0);
  cluster.commit_stripe(stripe);
  cluster.run_until_idle();
  expect_sparse_chunks(cluster, 3);
}

}  // namespace
}  // namespace fidelis
