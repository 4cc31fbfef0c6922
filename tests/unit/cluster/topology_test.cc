#include "cluster/topology.h"

#include <gtest/gtest.h>

namespace fidelis {
namespace {

TEST(TopologyTest, MachineWithoutLabelIsItsOwnRack) {
  Topology topology;
  topology.set_rack("a", "rack-0");
  topology.set_rack("b", "rack-0");
  EXPECT_TRUE(topology.is_same_rack("a", "b"));
  EXPECT_TRUE(topology.is_same_rack("c", "c"));
  EXPECT_FALSE(topology.is_same_rack("a", "c"));
  EXPECT_FALSE(topology.is_same_rack("c", "d"));
}

TEST(TopologyTest, RackEndsWithItsLastMachine) {
  Topology topology;
  topology.set_rack("a", "rack-0");
  topology.set_rack("a", "rack-1");
  EXPECT_EQ(topology.get_racks(), (std::map<std::string, MachineSet>{{"rack-1", {"a"}}}));
  topology.set_rack("a", "");
  EXPECT_EQ(topology, Topology());
}

}  // namespace
}  // namespace fidelis
