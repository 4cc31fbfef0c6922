#include "catalog/machine_list.h"

#include <gtest/gtest.h>

namespace fidelis {
namespace {

/// Names the machines "1" to `machine_count`, without a version, as earlier releases did.
proto::MachineListRecord make_former_list(int machine_count) {
  proto::MachineListRecord record;
  for (int number = 1; number <= machine_count; ++number)
    record.add_machines(std::to_string(number));
  return record;
}

class MachineListTest : public testing::Test {
 protected:
  void add_copies(int first_number, int last_number, const proto::MachineListRecord& record,
                  bool is_writable = true) {
    for (int number = first_number; number <= last_number; ++number) {
      copies_.push_back({std::to_string(number), is_writable, record});
    }
  }
  int count_selected_machines() const { return select_machine_list(copies_).machines_size(); }

  std::vector<MachineListCopy> copies_;
};

TEST_F(MachineListTest, OneCopyOfALaterVersionPrevails) {
  add_copies(1, 19, make_former_list(19));
  const auto first = make_machine_list({}, {.revision = 100}, {{"1", {1}}});
  add_copies(20, 25, first);
  EXPECT_EQ(count_selected_machines(), 1);
  add_copies(26, 26, make_machine_list(first, {.revision = 90}, {{"1", {1}}, {"2", {2}}}));
  EXPECT_EQ(count_selected_machines(), 2);
  add_copies(27, 27, make_machine_list({}, {.epoch_number = 1, .revision = 5}, {{"3", {3}}}));
  EXPECT_EQ(list_record_holders(select_machine_list(copies_)), (MachineList{{"3", {3}}}));
}

TEST_F(MachineListTest, FormerListOfRetiredMachinesIsReplaced) {
  add_copies(1, 7, make_former_list(7));
  add_copies(8, 19, make_former_list(19));
  EXPECT_EQ(count_selected_machines(), 7);
}

TEST_F(MachineListTest, FormerListOfFullDisksIsReplaced) {
  add_copies(1, 8, make_former_list(17), /*is_writable=*/false);
  add_copies(9, 13, make_former_list(13));
  EXPECT_EQ(count_selected_machines(), 13);
}

TEST_F(MachineListTest, ThreeMachinesWithManyOldDisksDoNotRestoreAFormerList) {
  for (int index = 0; index < 12; ++index) add_copies(1, 3, make_former_list(7));
  add_copies(7, 13, make_former_list(13));
  EXPECT_EQ(count_selected_machines(), 13);
}

TEST_F(MachineListTest, FormerListThatAwaitsScrappedMachinesIsReplaced) {
  proto::MachineListRecord former_list = make_former_list(19);
  former_list.mutable_machines()->DeleteSubrange(3, 4);
  add_copies(8, 15, former_list);
  add_copies(4, 7, make_former_list(7));
  EXPECT_EQ(count_selected_machines(), 7);
  add_copies(1, 3, make_former_list(7));
  EXPECT_EQ(count_selected_machines(), 7);
}

TEST_F(MachineListTest, OldAndFullDisksDoNotRestoreAShortListWhileMachinesAreAbsent) {
  add_copies(1, 3, make_former_list(6));
  add_copies(4, 5, make_former_list(6), /*is_writable=*/false);
  add_copies(7, 12, make_former_list(19));
  EXPECT_EQ(count_selected_machines(), 19);
}

TEST_F(MachineListTest, CompleteFormerListDoesNotReplaceALaterVersion) {
  add_copies(1, 7, make_former_list(7));
  add_copies(8, 8, make_machine_list({}, {}, list_record_holders(make_former_list(19))));
  EXPECT_EQ(count_selected_machines(), 19);
}

TEST_F(MachineListTest, OtherChunkHoldersAreNoRecordHolders) {
  const auto record = make_machine_list({}, {}, {{"1", {1}}}, {{"1", {2}}, {"2", {3}}});
  EXPECT_EQ(list_record_holders(record), (MachineList{{"1", {1}}}));
  EXPECT_EQ(list_data_holders(record), (MachineList{{"1", {1, 2}}, {"2", {3}}}));
}

}  // namespace
}  // namespace fidelis
