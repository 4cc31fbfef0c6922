#include "etcd/etcd_wal.h"

#include <gtest/gtest.h>

#include "base/byte_io.h"
#include "base/digest.h"
#include "base/files.h"
#include "base/random.h"
#include "proto/membership.pb.h"

namespace fidelis {
namespace {

/// tests/cluster/test_etcd_membership.py covers logs that etcd itself wrote.
class WalReaderTest : public testing::Test {
 protected:
  ~WalReaderTest() override { std::filesystem::remove_all(directory_); }

  void append_record(int64_t type, const std::string& data) {
    checksum_ = compute_crc32c(view_as_bytes(data), checksum_);
    proto::WalRecord record;
    record.set_type(type);
    record.set_checksum(checksum_);
    record.set_data(data);
    const std::string bytes = record.SerializeAsString();
    const uint64_t padding_bytes = (8 - bytes.size() % 8) % 8;
    append_fixed(segment_, bytes.size() | (padding_bytes == 0 ? 0 : (0x80 | padding_bytes) << 56));
    append_bytes(segment_, view_as_bytes(bytes + std::string(padding_bytes, '\0')));
  }

  template <typename Position>
  void append_position(uint64_t term, uint64_t index) {
    Position position;
    position.set_term(term);
    position.set_index(index);
    append_record(std::is_same_v<Position, proto::WalEntry> ? 2 : 5, position.SerializeAsString());
  }

  std::pair<uint64_t, uint64_t> read_position(std::string_view segment_name = "0.wal") {
    EXPECT_TRUE(fidelis::create_directories(directory_ / "member/wal"));
    EXPECT_TRUE(
        write_file_atomically(directory_ / "member/wal" / segment_name, view_as_text(segment_)));
    const WalSummary summary = read_wal_summary(directory_);
    return {summary.last_term, summary.last_index};
  }

  const std::filesystem::path directory_ =
      fmt::format("{}wal-{:x}", testing::TempDir(), generate_random_id());
  Bytes segment_;
  uint32_t checksum_ = 0;
};

TEST_F(WalReaderTest, LaterEntryTruncatesTheLog) {
  append_position<proto::WalEntry>(2, 9);
  append_position<proto::WalEntry>(3, 8);
  EXPECT_EQ(read_position(), std::pair(3UL, 8UL));
}

TEST_F(WalReaderTest, SnapshotCountsOnlyPastTheLastEntry) {
  append_position<proto::WalEntry>(2, 9);
  EXPECT_EQ(read_position(), std::pair(2UL, 9UL));
  segment_.clear();
  append_record(4, "");
  append_position<proto::WalSnapshot>(2, 5);
  EXPECT_EQ(read_position("1.wal"), std::pair(2UL, 9UL));
  append_position<proto::WalSnapshot>(4, 50);
  EXPECT_EQ(read_position("1.wal"), std::pair(4UL, 50UL));
}

TEST_F(WalReaderTest, EmptyLogHasAnIdentityAndNoPosition) {
  ASSERT_TRUE(create_empty_wal(directory_, 11, 22));
  const WalSummary summary = read_wal_summary(directory_);
  EXPECT_EQ(std::pair(summary.cluster_id, summary.member_id), std::pair(11UL, 22UL));
  EXPECT_EQ(summary.last_term, 0);
}

TEST_F(WalReaderTest, StopsAtATornOrCorruptRecord) {
  append_position<proto::WalEntry>(2, 9);
  const size_t intact_size = segment_.size();
  ++checksum_;
  append_position<proto::WalEntry>(2, 10);
  EXPECT_EQ(read_position(), std::pair(2UL, 9UL));
  segment_.resize(intact_size + 11);
  EXPECT_EQ(read_position(), std::pair(2UL, 9UL));
}

}  // namespace
}  // namespace fidelis
