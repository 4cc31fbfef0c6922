#include "etcd/membership_file.h"

#include <gtest/gtest.h>

#include "base/cluster_file.h"
#include "base/files.h"
#include "etcd/etcd_wal.h"
#include "tests/unit/storage/test_support.h"

namespace fidelis {
namespace {

class MembershipFileTest : public ::testing::Test {
 protected:
  MembershipFileTest() {
    membership_.set_version(3);
    membership_.add_members()->set_member_id(7);
    membership_.mutable_members(0)->mutable_candidate()->set_supervisor_address("own");
  }

  const ScratchDirectory directory_;
  EtcdConfig config_{
      .cluster_id = "a", .data_directory = directory_.get_path(), .supervisor_address = "own"};
  proto::Membership membership_;
};

TEST_F(MembershipFileTest, FileOfAnotherClusterIsRefused) {
  ASSERT_TRUE(write_membership_file(config_, membership_));
  EXPECT_EQ(read_membership_file(config_)->version(), 3);
  config_.cluster_id = "b";
  EXPECT_TRUE(read_membership_file(config_).has_code(ErrorCode::kCorruption));
}

TEST_F(MembershipFileTest, FileWithAHeaderLineIsRead) {
  ASSERT_TRUE(write_cluster_file(directory_.get_path() / "etcd_membership.pb", "a",
                                 membership_.SerializeAsString()));
  EXPECT_EQ(read_membership_file(config_)->version(), 3);
}

/// Regression test for H141. Release 0.1.0 parses the file as a Membership, and falls back to the
/// initial voters if that fails.
TEST_F(MembershipFileTest, FirstReleaseFindsAMembershipWithoutAnyCoordinator) {
  ASSERT_TRUE(write_membership_file(config_, membership_));
  proto::Membership parsed;
  ASSERT_TRUE(parsed.ParseFromString(*read_file(directory_.get_path() / "etcd_membership.pb")));
  EXPECT_EQ(parsed.version(), 1);
  ASSERT_EQ(parsed.members_size(), 1);
  EXPECT_EQ(parsed.members(0).candidate().supervisor_address(), "");
}

TEST_F(MembershipFileTest, FileWithoutAChecksumMustMatchTheLog) {
  const auto path = directory_.get_path() / "etcd_membership.pb";
  ASSERT_TRUE(write_file_atomically(path, membership_.SerializeAsString()));
  EXPECT_FALSE(read_membership_file(config_));
  ASSERT_TRUE(create_empty_wal(directory_.get_path() / "etcd", 1, 7));
  EXPECT_EQ(read_membership_file(config_)->version(), 3);
  membership_.set_epoch(3);
  ASSERT_TRUE(write_file_atomically(path, membership_.SerializeAsString()));
  EXPECT_FALSE(read_membership_file(config_));
}

}  // namespace
}  // namespace fidelis
