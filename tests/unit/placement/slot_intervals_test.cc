#include "model/slot_intervals.h"

#include <gmock/gmock.h>

#include "maintenance/placement/load_model.h"

namespace fidelis {
namespace {

const std::vector<std::string> kContigNames = {"chr1", "chr2", "decoy"};

void add_span(proto::SiteGroup& group, uint32_t contig_index, uint32_t site_count) {
  proto::SiteSpan& span = *group.add_spans();
  span.set_contig_index(contig_index);
  span.set_site_count(site_count);
  span.set_last_position(site_count - 1);
}

proto::Stripe make_stripe(const proto::SiteGroup& group, uint32_t secondary_node_id) {
  proto::Stripe stripe;
  proto::Slot& slot = *stripe.add_slots();
  slot.set_kind(proto::SLOT_KIND_TILE);
  slot.mutable_secondary()->set_size_bytes(4000);
  slot.mutable_secondary()->set_node_id(secondary_node_id);
  set_slot_intervals(group, kContigNames, slot);
  for (uint32_t index = 0; index < kParitySlotCount; ++index) {
    stripe.add_slots()->set_kind(proto::SLOT_KIND_PARITY);
  }
  return stripe;
}

TEST(SlotIntervals, EachLargeSpanCountsForTheRegionsThatItCovers) {
  proto::SiteGroup group;
  add_span(group, 0, 1000);
  add_span(group, 1, 3000);
  add_span(group, 2, 10);
  const proto::Stripe stored = make_stripe(group, 1);
  ASSERT_EQ(stored.slots(0).intervals_size(), 2);

  proto::SiteGroup later_group;
  add_span(later_group, 0, 500);
  const proto::Stripe later = make_stripe(later_group, 0);
  LoadModel load;
  load.update_stripe({}, stored);
  EXPECT_THAT(load.compute_scan_bytes(later, {0, true}), testing::ElementsAre(500));
  load.update_stripe(stored, {});
  EXPECT_THAT(load.compute_scan_bytes(later, {0, true}), testing::ElementsAre(0));
}

}  // namespace
}  // namespace fidelis
