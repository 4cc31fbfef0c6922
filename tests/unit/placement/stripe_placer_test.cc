#include "maintenance/placement/stripe_placer.h"

#include <gmock/gmock.h>

#include <set>

namespace fidelis {
namespace {

constexpr uint32_t kNodesPerMachine = 3;

uint32_t get_machine(uint32_t node_id) { return (node_id - 1) / kNodesPerMachine; }

std::vector<PlacementNode> make_nodes(uint32_t machine_count) {
  std::vector<PlacementNode> nodes;
  for (uint32_t node_id = 1; node_id <= machine_count * kNodesPerMachine; ++node_id) {
    nodes.push_back({node_id, std::to_string(get_machine(node_id)), true, uint64_t{1} << 40});
  }
  return nodes;
}

proto::Stripe make_stripe(uint32_t stripe_index, uint32_t data_slot_count) {
  proto::Stripe stripe;
  stripe.set_attempt_id(1);
  stripe.set_stripe_index(stripe_index);
  for (uint32_t index = 0; index < data_slot_count + kParitySlotCount; ++index) {
    proto::Slot& slot = *stripe.add_slots();
    slot.set_kind(index < data_slot_count ? proto::SLOT_KIND_TILE : proto::SLOT_KIND_PARITY);
    slot.mutable_primary()->set_size_bytes(1000);
    slot.mutable_primary()->set_digest(std::string(16, 'x'));
  }
  return stripe;
}

std::set<uint32_t> list_machines(const proto::Stripe& stripe) {
  std::set<uint32_t> machines;
  for (const proto::Slot& slot : stripe.slots())
    machines.insert(get_machine(slot.primary().node_id()));
  return machines;
}

TEST(StripePlacer, DataSlotCountLeavesThreeSpareMachines) {
  EXPECT_EQ(choose_data_slot_count(0), 1);
  EXPECT_EQ(choose_data_slot_count(7), 1);
  EXPECT_EQ(choose_data_slot_count(22), 16);
  EXPECT_EQ(choose_data_slot_count(23), 17);
  EXPECT_EQ(choose_data_slot_count(1000), 17);
}

TEST(StripePlacer, PrimariesAreOnDistinctMachinesWithSeveralNodesEach) {
  StripePlacer placer;
  placer.update_nodes(make_nodes(8));
  for (uint32_t stripe_index = 0; stripe_index < 100; ++stripe_index) {
    proto::Stripe stripe = make_stripe(stripe_index, 5);
    ASSERT_TRUE(placer.place_primaries(stripe, {}));
    ASSERT_EQ(list_machines(stripe).size(), 8);
    placer.update_stripe({}, stripe);
  }
}

TEST(StripePlacer, UnrecordedStripesDoNotShareNodes) {
  StripePlacer placer;
  placer.update_nodes(make_nodes(24));
  std::set<uint32_t> node_ids;
  for (uint32_t stripe_index = 0; stripe_index < 2; ++stripe_index) {
    proto::Stripe stripe = make_stripe(stripe_index, 17);
    ASSERT_TRUE(placer.place_primaries(stripe, {}));
    for (const proto::Slot& slot : stripe.slots()) node_ids.insert(slot.primary().node_id());
  }
  EXPECT_EQ(node_ids.size(), 40);
}

TEST(StripePlacer, SiteChunksOfAllBatchesSpreadOverUnevenDisks) {
  StripePlacer placer;
  placer.update_nodes(make_nodes(8));
  // Leaves 8 of the 24 nodes empty.
  for (uint32_t stripe_index = 0; stripe_index < 2; ++stripe_index) {
    proto::Stripe stripe = make_stripe(stripe_index, 5);
    ASSERT_TRUE(placer.place_primaries(stripe, {}));
  }
  std::set<uint32_t> node_ids;
  for (uint64_t attempt_id = 2; attempt_id < 26; ++attempt_id) {
    proto::Stripe stripe = make_stripe(0, 1);
    stripe.set_attempt_id(attempt_id);
    stripe.mutable_slots(0)->set_kind(proto::SLOT_KIND_SITE);
    for (proto::Slot& slot : *stripe.mutable_slots()) slot.mutable_primary()->set_size_bytes(10);
    ASSERT_TRUE(placer.place_primaries(stripe, {}));
    node_ids.insert(stripe.slots(0).primary().node_id());
  }
  EXPECT_EQ(node_ids.size(), 24);
}

TEST(StripePlacer, MovesOnlyTheChunksOfFailedNodes) {
  StripePlacer placer;
  placer.update_nodes(make_nodes(7));
  proto::Stripe stripe = make_stripe(0, 1);
  ASSERT_TRUE(placer.place_primaries(stripe, {}));
  const proto::Stripe first = stripe;
  const uint32_t failed_node_id = first.slots(2).primary().node_id();
  ASSERT_TRUE(placer.place_primaries(stripe, {&failed_node_id, 1}));
  EXPECT_NE(stripe.slots(2).primary().node_id(), failed_node_id);
  EXPECT_GT(stripe.slots(2).primary().generation(), first.slots(2).primary().generation());
  EXPECT_EQ(stripe.slots(1).SerializeAsString(), first.slots(1).SerializeAsString());
  EXPECT_EQ(list_machines(stripe).size(), 4);
}

TEST(StripePlacer, RefusesTooFewMachinesAndFullDisks) {
  StripePlacer placer;
  placer.update_nodes(make_nodes(3));
  proto::Stripe stripe = make_stripe(0, 1);
  const Status status = placer.place_primaries(stripe, {});
  ASSERT_TRUE(status.has_code(ErrorCode::kUnavailable));
  EXPECT_THAT(status.get_error().message,
              testing::HasSubstr("required_machine_count=4 writable_machine_count=3"));
  EXPECT_EQ(stripe.slots(0).primary().node_id(), 0);

  std::vector<PlacementNode> nodes = make_nodes(4);
  for (uint32_t index = 0; index < kNodesPerMachine; ++index) nodes[index].available_bytes = 999;
  placer.update_nodes(nodes);
  EXPECT_TRUE(placer.place_primaries(stripe, {}).has_code(ErrorCode::kResourceExhausted));
}

}  // namespace
}  // namespace fidelis
