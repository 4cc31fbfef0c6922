#include <gtest/gtest.h>

#include "bench/simulate-maintenance/simulated_cluster.h"

namespace fidelis {
namespace {

proto::Stripe get_first_stripe(SimulatedCluster& cluster) {
  return cluster.get_table().find_record(*cluster.get_table().find_next_stripe({}))->parse_stripe();
}

/// Returns the node to which the first primary has moved.
uint32_t drain_first_primary(SimulatedCluster& cluster) {
  const uint32_t node_id = get_first_stripe(cluster).slots(0).primary().node_id();
  cluster.set_machine_state(cluster.get_machine(node_id), /*is_live=*/true, /*is_drained=*/true);
  cluster.run_until_idle();
  return get_first_stripe(cluster).slots(0).primary().node_id();
}

TEST(ForeignCopy, IsNeitherDueNorOverwrittenUntilTheCommit) {
  SimulatedCluster control(24, 1, {}, 1);
  SimulatedCluster cluster(24, 1, {}, 1);
  for (SimulatedCluster* instance : {&control, &cluster}) {
    instance->ingest_batch({.sample_group_count = 2, .site_group_count = 2});
    instance->run_until_idle();
  }
  const uint32_t node_id = drain_first_primary(control);
  const proto::Stripe stripe = get_first_stripe(cluster);
  const ChunkKey key = make_chunk_key(stripe, 0, false);
  cluster.get_table().update_batch(stripe.attempt_id(), {.keeps_foreign_copies = true});
  cluster.get_mutable_chunks(node_id)[key] = {key, 1};
  const std::vector<StripeJob> jobs = cluster.plan_jobs();
  ASSERT_EQ(jobs.size(), 1);
  cluster.scheduler.finish_job(jobs[0], {.has_failed = true, .foreign_copies = jobs[0].tombstones},
                               cluster.now);

  EXPECT_NE(drain_first_primary(cluster), node_id);
  EXPECT_TRUE(cluster.scheduler.is_settled());
  EXPECT_TRUE(cluster.nodes.at(node_id).chunks.contains(key));

  cluster.get_table().update_batch(stripe.attempt_id(), {.is_committed = true});
  cluster.run_until_idle();
  EXPECT_FALSE(cluster.nodes.at(node_id).chunks.contains(key));
}

}  // namespace
}  // namespace fidelis
