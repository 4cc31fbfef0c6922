#include "catalog/record_set.h"

#include <gtest/gtest.h>

namespace fidelis {
namespace {

/// Each character is a machine, and its code is the ID of its node.
MachineList make_nodes(std::string_view names) {
  MachineList nodes;
  for (const char name : names) nodes[{name}].insert(name);
  return nodes;
}

TEST(RecordSet, QuorumsNeedBothTheMembersAndTheSuccessor) {
  const RecordSet set{{}, make_nodes("abcdefg"), true, make_nodes("defghij")};
  for (const auto& [names, is_quorum] : {std::pair("defg", true), std::pair("abcdhij", true),
                                         std::pair("abcdexyz", false), std::pair("fghij", false)}) {
    EXPECT_EQ(has_write_quorum(set, make_nodes(names)), is_quorum) << names;
    EXPECT_EQ(static_cast<bool>(check_read_quorum(set, make_nodes(names))), is_quorum) << names;
  }
  EXPECT_EQ(
      describe_missing_quorum(set, make_nodes("fghij")),
      "machine_count=2 required_count=4 awaited_machines=[a, b, c, d, e]; " + kRecordQuorumRemedy);
}

TEST(RecordSet, UnlistedNodeCountsOnlyForAListOfAnEarlierRelease) {
  MachineList nodes = make_nodes("abc");
  nodes["d"].insert(1);
  EXPECT_FALSE(has_write_quorum({{}, make_nodes("abcdefg"), true}, nodes));
  EXPECT_TRUE(has_write_quorum({{}, make_nodes("abcdefg"), false}, nodes));
}

TEST(RecordSet, ListOfAnEarlierReleaseBecomesExclusiveOnlyThroughAChange) {
  const MachineList members = make_nodes("abcdefg");
  const RecordSet changing = begin_set_change({.members = members}, members);
  EXPECT_EQ(changing, (RecordSet{{}, members, false, members}));
  const RecordSet finished = finish_set_change(changing);
  EXPECT_EQ(finished, (RecordSet{{}, members, true}));
  EXPECT_EQ(begin_set_change(finished, members), finished);
}

TEST(RecordSet, SelectsTwelveWritableMachinesAndKeepsSevenMembers) {
  const RecordSet set{{}, make_nodes("abcdefg"), true};
  EXPECT_EQ(select_members(set, make_nodes("abcdefghijklmnop"), {"o", "p"}, FaultPolicy()),
            make_nodes("abcdefghijop"));
  EXPECT_EQ(select_members(set, make_nodes("defgh"), {}, FaultPolicy()), make_nodes("abdefgh"));
}

TEST(RecordSet, GrowsWhileAColdStartDependsOnNoFurtherRack) {
  const MachineList machines = make_nodes("abcdefghijklmnopqrstuvwxyz");
  for (const auto& [rack_count, expected_size] : std::map<uint32_t, size_t>{
           {1, 12}, {2, 12}, {3, 9}, {4, 12}, {5, 12}, {6, 7}, {7, 8}, {10, 11}, {13, 12}}) {
    Topology topology;
    for (const auto& [machine, node_ids] : machines) {
      topology.set_rack(machine, std::to_string(*node_ids.begin() % rack_count));
    }
    EXPECT_EQ(select_members({}, machines, {}, FaultPolicy(topology)).size(), expected_size)
        << rack_count;
  }
}

/// Each element of `racks` has the machines of one rack.
Topology make_topology(std::initializer_list<std::string> racks) {
  Topology topology;
  for (const std::string& rack : racks) {
    for (const char name : rack) topology.set_rack({name}, rack);
  }
  return topology;
}

/// Regression test for H125.
TEST(RecordSet, KeepsAnAbsentMemberBeforeOneOfSevenRacksGetsAFourth) {
  const FaultPolicy policy(make_topology({"abcde", "f", "g", "h", "ij", "kl", "mn"}));
  const RecordSet set{{}, select_members({}, make_nodes("abcdefghijklmn"), {}, policy), true};
  EXPECT_EQ(select_members(set, make_nodes("abcdefgh"), {}, policy), make_nodes("abcfghi"));
  EXPECT_EQ(select_members(set, make_nodes("abcdef"), {}, policy), make_nodes("abcfghi"));
}

/// Regression test for L66.
TEST(RecordSet, RackIsCrowdedWhileFewerThanThreeHoldersAreOutsideIt) {
  const Topology topology = make_topology({"abcdefghi", "xyz"});
  const auto find_rack = [&](std::string_view holders, std::string_view candidates) {
    return find_crowded_rack(list_set_machines({.members = make_nodes(holders)}),
                             list_set_machines({.members = make_nodes(candidates)}), topology);
  };
  EXPECT_EQ(find_rack("abcdefg", "abcdefghixyz"), "abcdefghi");
  EXPECT_EQ(find_rack("abcdexy", "abcdefghixyz"), "abcdefghi");
  EXPECT_EQ(find_rack("abcdxyz", "abcdefghixyz"), "");
  EXPECT_EQ(find_rack("abcdefx", "abcdefghix"), "");
  EXPECT_EQ(find_rack("1234567", "123456789"), "");
}

TEST(RecordSet, StoredRecordKeepsTheSetAndTheDataHolders) {
  const RecordSet set{{2, 9, 1}, make_nodes("abcdefg"), true, make_nodes("defghij")};
  const auto record = make_set_record({}, {2, 0, 9}, set, make_nodes("defghijk"));
  EXPECT_EQ(parse_record_set(record), set);
  EXPECT_EQ(list_data_holders(record), make_nodes("abcdefghijk"));
}

}  // namespace
}  // namespace fidelis
