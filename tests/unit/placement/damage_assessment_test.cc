#include <gtest/gtest.h>

#include "bench/simulate-maintenance/simulated_cluster.h"

namespace fidelis {
namespace {

TEST(DamageAssessment, LossOutlastsARecordThatIsLaterThanTheInventories) {
  SimulatedCluster cluster(10, 1, {}, 1);
  cluster.ingest_batch({}, /*builds_secondaries=*/true);
  cluster.poll_nodes();
  StripeTable& table = cluster.get_table();
  const StripeId stripe_id = *table.find_next_stripe({});
  const proto::Stripe earlier_stripe = table.find_record(stripe_id)->parse_stripe();
  for (const ChunkPosition position : list_chunk_positions(earlier_stripe)) {
    cluster.get_mutable_chunks(get_chunk(earlier_stripe, position).node_id())
        .erase(make_chunk_key(earlier_stripe, position));
  }
  cluster.poll_nodes();
  ASSERT_EQ(cluster.get_margin(), -1);

  // A job has written the first primary again.
  proto::Stripe stripe = earlier_stripe;
  stripe.set_generation(stripe.generation() + 1);
  get_mutable_chunk(stripe, 0, false).set_generation(stripe.generation());
  constexpr int64_t kLaterRevision = 1 << 30;
  table.update_stripe({stripe.SerializeAsString(), kLaterRevision});
  table.assess_changes();

  // Regression test for W169.
  EXPECT_EQ(cluster.get_margin(), -1);
  EXPECT_EQ(table.count_unreadable_stripes({get_chunk(stripe, 1, false).node_id()}), 1);
  EXPECT_TRUE(table.list_possibly_unreadable_stripes({}).contains(stripe_id));
  const StripeAssessment assessment = assess_stripe(
      stripe, kLaterRevision, {}, table.get_inventories(), table.get_load(), {}, &earlier_stripe);
  EXPECT_EQ(assessment.margin, -1);
  EXPECT_FALSE(assessment.substitute_node_ids.contains({0, false}));
  EXPECT_EQ(assessment.substitute_node_ids.size(), list_chunk_positions(stripe).size() - 1);
}

}  // namespace
}  // namespace fidelis
