#include "cluster/fault_policy.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace fidelis {
namespace {

using testing::ElementsAre;

/// Rack "a" has the machines "a0" to "a4", and so on.
FaultPolicy make_policy(std::string_view racks) {
  Topology topology;
  for (const char rack : racks) {
    for (const char digit : std::string_view("01234")) topology.set_rack({rack, digit}, {rack});
  }
  return FaultPolicy(topology);
}

TEST(FaultPolicy, ToleratesAnyThreeMachines) {
  for (const FaultPolicy& policy : {FaultPolicy(), make_policy("abcd"), make_policy("abcdefg")}) {
    EXPECT_TRUE(policy.is_tolerated({"a0", "b0", "c0"}));
    EXPECT_FALSE(policy.is_durable({"a0", "b0", "c0"}));
    EXPECT_FALSE(policy.is_tolerated({"a0", "a1", "a2", "b0"}));
    EXPECT_TRUE(policy.is_durable({"a0", "a1", "a2", "b0"}));
  }
}

TEST(FaultPolicy, ToleratesOneRackOfAtLeastSeven) {
  const MachineSet rack{"a0", "a1", "a2", "a3", "a4"};
  EXPECT_TRUE(make_policy("abcdefg").is_tolerated(rack));
  EXPECT_FALSE(make_policy("abcdefg").is_durable(rack));
  EXPECT_FALSE(make_policy("abcdef").is_tolerated(rack));
  EXPECT_FALSE(make_policy("bcdefgh").is_tolerated(rack));
}

TEST(FaultPolicy, SelectsReplicasEvenlyOverRacksInOrderOfPreference) {
  const std::vector<std::string> candidates{"a1", "a0", "a2", "b0", "b1", "x0", "x1"};
  EXPECT_THAT(make_policy("ab").select_replicas(candidates, 6),
              ElementsAre("a1", "b0", "x0", "x1", "a0", "b1"));
  EXPECT_EQ(FaultPolicy().select_replicas(candidates, 9), candidates);
}

}  // namespace
}  // namespace fidelis
