#include "maintenance/record_set_status.h"

#include <gtest/gtest.h>

#include "maintenance/rack_status.h"
#include "maintenance/stop_check.h"

namespace fidelis {
namespace {

/// 10 machines with a rack each, of which the first 7 are the voters and the members.
proto::ClusterStatus make_status() {
  proto::ClusterStatus status;
  status.set_stripe_rack_margin(3);
  for (int index = 0; index < 10; ++index) {
    proto::MachineStatus& machine = *status.add_machines();
    machine.set_name(std::to_string(index));
    machine.set_rack(machine.name());
    status.add_racks()->set_name(machine.rack());
    proto::NodeStatus& node = *machine.add_nodes();
    node.set_is_live(true);
    node.set_is_writable(true);
    if (index >= 7) continue;
    status.add_voter_machines(machine.name());
    status.add_record_machines(machine.name());
  }
  return status;
}

void expect_margins(const proto::ClusterStatus& status, int expected_margin) {
  EXPECT_EQ(compute_record_margin(status), expected_margin);
  EXPECT_EQ(compute_rack_margin(status), std::max(expected_margin, 0));
  EXPECT_EQ(static_cast<bool>(check_remaining_members({"6"}, status)), expected_margin > 0);
}

TEST(RecordSetStatus, EachFullMemberLowersTheMargins) {
  proto::ClusterStatus status = make_status();
  for (int index = 0; index < 5; ++index) {
    expect_margins(status, 3 - index);
    status.mutable_machines(index)->mutable_nodes(0)->set_is_writable(false);
  }
}

TEST(RecordSetStatus, MarginsAreThoseOfTheWeakerOfSetAndSuccessor) {
  proto::ClusterStatus status = make_status();
  for (int index = 3; index < 10; ++index) {
    status.add_next_record_machines(std::to_string(index));
    status.mutable_machines(index)->mutable_nodes(0)->set_is_live(index < 7);
  }
  expect_margins(status, 0);
}

// Regression test for H123.
TEST(RecordSetStatus, MemberWithADeadDiskCountsOnlyWhileAllButThreeMembersAnswer) {
  proto::ClusterStatus status = make_status();
  status.add_record_machines("7");
  EXPECT_EQ(compute_record_margin(status), 4);
  EXPECT_TRUE(check_remaining_members({"1", "2", "3", "4"}, status));
  status.mutable_machines(0)->add_nodes()->set_is_live(false);
  EXPECT_EQ(compute_record_margin(status), 3);
  EXPECT_FALSE(check_remaining_members({"1", "2", "3", "4"}, status));
  EXPECT_TRUE(check_remaining_members({"0", "2", "3", "4"}, status));
  for (auto& machine : *status.mutable_machines()) machine.add_nodes()->set_is_live(false);
  expect_margins(status, 3);
}

// Regression test for H124.
TEST(RecordSetStatus, EightVotersNeedFive) {
  proto::ClusterStatus status = make_status();
  status.add_voter_machines("7");
  status.set_healthy_voter_count(8);
  EXPECT_FALSE(check_remaining_voters({"0", "1", "2", "3"}, status));
  EXPECT_TRUE(check_remaining_voters({"0", "1", "2"}, status));
}

}  // namespace
}  // namespace fidelis
