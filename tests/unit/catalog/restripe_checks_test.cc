#include "coordinator/backup/restripe_checks.h"

#include <gtest/gtest.h>

#include "proto/stripe.pb.h"

namespace fidelis {
namespace {

/// One site slot and its parity on the nodes 1 to 4.
std::shared_ptr<const StoredStripe> make_stripe(uint32_t stripe_index, uint32_t secondary_node_id,
                                                char content = 'a') {
  proto::Stripe stripe;
  stripe.set_stripe_index(stripe_index);
  for (uint32_t node_id = 1; node_id <= 4; ++node_id) {
    proto::Slot& slot = *stripe.add_slots();
    slot.set_kind(node_id == 1 ? proto::SLOT_KIND_SITE : proto::SLOT_KIND_PARITY);
    slot.mutable_primary()->set_size_bytes(1);
    slot.mutable_primary()->set_digest(std::string(16, content));
    slot.mutable_primary()->set_node_id(node_id);
  }
  proto::Slot& site = *stripe.mutable_slots(0);
  *site.mutable_secondary() = site.primary();
  site.mutable_secondary()->set_node_id(secondary_node_id);
  return std::make_shared<StoredStripe>(stripe.SerializeAsString(), 1);
}

/// Stripe 0 has a margin of 4, and a restripe has written stripe 1.
Batch make_batch(std::shared_ptr<const StoredStripe> new_stripe) {
  proto::Manifest manifest;
  manifest.set_stripe_count(1);
  manifest.add_site_groups();
  Batch batch{.manifest = std::make_shared<proto::Manifest>(manifest),
              .stripes = {make_stripe(0, 5), std::move(new_stripe)}};
  batch.record.set_issued_stripe_count(2);
  proto::StripeRange& range = *batch.record.mutable_restripe()->mutable_stripes();
  range.set_first_stripe_index(1);
  range.set_end_stripe_index(2);
  return batch;
}

TEST(RestripeChecks, StripeWithLessMarginIsIncomplete) {
  std::map<uint32_t, FailureDomains> live_nodes;
  for (uint32_t node_id = 1; node_id <= 6; ++node_id) live_nodes[node_id] = {node_id, node_id};
  const auto count_incomplete = [&](uint32_t secondary_node_id) {
    const Batch batch = make_batch(make_stripe(1, secondary_node_id));
    return *count_incomplete_stripes(batch, *apply_restripe(batch), live_nodes, {});
  };
  EXPECT_EQ(count_incomplete(6), 0);
  EXPECT_EQ(count_incomplete(/*unbuilt*/ 0), 1);
  EXPECT_EQ(count_incomplete(/*beside parity*/ 2), 1);
  EXPECT_EQ(count_incomplete(/*down*/ 7), 1);
  live_nodes.erase(5);
  EXPECT_EQ(count_incomplete(2), 0);
}

// Regression test for L82.
TEST(RestripeChecks, LowerRackMarginIsRefusedUnlessItIsAccepted) {
  std::map<uint32_t, FailureDomains> live_nodes;
  for (uint32_t node_id = 1; node_id <= 6; ++node_id) live_nodes[node_id] = {node_id, node_id};
  live_nodes[6].rack_index = 2;
  const Batch batch = make_batch(make_stripe(1, 6));
  const auto count_incomplete = [&](std::optional<uint32_t> min_rack_margin) {
    return count_incomplete_stripes(batch, *apply_restripe(batch), live_nodes,
                                    {.rack_count = 5, .labelled_rack_count = 5}, min_rack_margin);
  };
  EXPECT_TRUE(count_incomplete({}).has_code(ErrorCode::kFailedPrecondition));
  EXPECT_TRUE(count_incomplete(4).has_code(ErrorCode::kFailedPrecondition));
  EXPECT_EQ(*count_incomplete(3), 0);
}

// Regression test for L94.
TEST(RestripeChecks, MachineThatIsDownCountsInTheRackMarginToKeep) {
  std::map<uint32_t, FailureDomains> nodes;
  for (uint32_t node_id = 1; node_id <= 6; ++node_id) nodes[node_id] = {node_id, node_id};
  nodes[5].is_live = false;
  nodes[6].rack_index = 2;
  const Batch batch = make_batch(make_stripe(1, 6));
  const auto count_incomplete = [&](std::optional<uint32_t> min_rack_margin) {
    return count_incomplete_stripes(batch, *apply_restripe(batch), nodes,
                                    {.rack_count = 5, .labelled_rack_count = 5}, min_rack_margin);
  };
  EXPECT_TRUE(count_incomplete({}).has_code(ErrorCode::kFailedPrecondition));
  EXPECT_EQ(*count_incomplete(3), 0);
}

TEST(RestripeChecks, OtherOrMissingContentIsRefused) {
  const Batch equal = make_batch(make_stripe(1, 6));
  EXPECT_TRUE(check_restriped_content(equal, *apply_restripe(equal)));
  const Batch other = make_batch(make_stripe(1, 6, 'b'));
  EXPECT_TRUE(check_restriped_content(other, *apply_restripe(other))
                  .has_code(ErrorCode::kFailedPrecondition));
  EXPECT_TRUE(apply_restripe(make_batch(nullptr)).has_code(ErrorCode::kFailedPrecondition));
}

}  // namespace
}  // namespace fidelis
