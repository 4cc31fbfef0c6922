#include "coordinator/operations/audit_log.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "base/compression.h"
#include "base/files.h"
#include "proto/coordinator.pb.h"
#include "tests/unit/storage/test_support.h"

namespace fidelis {
namespace {

proto::PlanScanRequest make_request(int name_count, size_t name_bytes) {
  proto::PlanScanRequest request;
  for (int index = 0; index < name_count; ++index) {
    request.add_sample_names(std::to_string(index) + std::string(name_bytes, '\x01'));
  }
  return request;
}

class AuditLogTest : public testing::Test {
 protected:
  std::vector<std::filesystem::path> list_request_files() const {
    std::vector<std::filesystem::path> paths;
    for (const auto& file : std::filesystem::directory_iterator(directory_.get_path())) {
      if (file.path().extension() == ".zst") paths.push_back(file.path());
    }
    return paths;
  }

  ScratchDirectory directory_;
  const PeerIdentity peer_{.name = "ada"};
};

TEST_F(AuditLogTest, LinesAreBoundedForAnyRequest) {
  for (const int name_count : {0, 1, 30, 300}) {
    for (const size_t name_bytes : {1, 30, 1000, 2000}) {
      const AuditEntry entry = format_request_entry(0, peer_, make_request(name_count, name_bytes));
      EXPECT_LE(entry.line.size(), kMaxAuditLineBytes);
      EXPECT_EQ(nlohmann::json::parse(entry.line)["user"], "ada");
    }
  }
}

TEST_F(AuditLogTest, RepeatedLongRequestIsStoredOnceAndWhole) {
  AuditLog log({.directory = directory_.get_path()});
  ASSERT_TRUE(log.record_request(peer_, make_request(2000, 1)));
  ASSERT_TRUE(log.record_request(peer_, make_request(2000, 1)));
  ASSERT_EQ(list_request_files().size(), 1);
  const std::string frame = read_file(list_request_files()[0]).take_value();
  const Buffer text = decompress_zstd(view_as_bytes(frame), 1 << 20).take_value();
  EXPECT_EQ(nlohmann::json::parse(text.begin(), text.end())["sample_names"].size(), 2000);
}

TEST_F(AuditLogTest, OldestRequestFilesAreDeletedPastTheirSizeLimit) {
  ASSERT_TRUE(
      AuditLog({.directory = directory_.get_path()}).record_request(peer_, make_request(2000, 1)));
  const std::filesystem::path oldest = list_request_files().at(0);
  last_write_time(oldest, last_write_time(oldest) - 1h);
  AuditLog log(
      {.directory = directory_.get_path(), .max_request_file_bytes = file_size(oldest) * 3 / 2});
  ASSERT_TRUE(log.record_request(peer_, make_request(2001, 1)));
  EXPECT_EQ(list_request_files().size(), 1);
  EXPECT_FALSE(exists(oldest));
}

TEST_F(AuditLogTest, OnlyAuditFilesPastTheRetentionAreDeleted) {
  const auto add_file = [&](std::time_t age_days, std::string_view suffix) {
    auto path = directory_.get_path() /
                format_audit_date(std::time(nullptr) - age_days * 86400).append(suffix);
    write_file_atomically(path, "").take_value();
    return path;
  };
  const auto recent = add_file(9, ".jsonl");
  const auto old = add_file(11, ".jsonl");
  const auto unrelated = add_file(11, ".txt");
  add_file(11, ".0a.json.zst");
  AuditLog log({.directory = directory_.get_path(), .retention_days = 10});
  ASSERT_TRUE(log.record_request(peer_, make_request(1, 1)));
  EXPECT_TRUE(exists(recent) && exists(unrelated));
  EXPECT_FALSE(exists(old));
  EXPECT_TRUE(list_request_files().empty());
}

}  // namespace
}  // namespace fidelis
