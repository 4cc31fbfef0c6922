#include "storage/record_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/digest.h"
#include "model/machine_list_version.h"
#include "model/manifest_encoding.h"
#include "model/sample_name_hash.h"
#include "tests/unit/storage/test_support.h"

namespace fidelis {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class RecordStoreTest : public ::testing::Test {
 protected:
  RecordStore& open_store(const std::string& cluster_id = "own") {
    EXPECT_TRUE(store_.emplace(directory_.get_path() / "records", cluster_id).load_records());
    return *store_;
  }

  const ScratchDirectory directory_;
  std::optional<RecordStore> store_;
};

TEST(RecordStore, MergeKeepsTheHigherFenceAndAllRecords) {
  for (const uint32_t hidden_epoch_number : {2, 4}) {
    const ScratchDirectory directory;
    RecordStore hidden(directory.get_path() / "hidden", "own");
    RecordStore mounted(directory.get_path() / "mounted", "own");
    ASSERT_TRUE(hidden.put_record("event.2", view_as_bytes("second"), 1));
    ASSERT_TRUE(mounted.put_record("event.1", view_as_bytes("first"), 1));
    ASSERT_TRUE(hidden.claim_epoch(hidden_epoch_number));
    ASSERT_TRUE(mounted.claim_epoch(3));
    ASSERT_TRUE(mounted.merge_records(hidden));

    RecordStore restarted(directory.get_path() / "mounted", "own");
    ASSERT_TRUE(restarted.load_records());
    EXPECT_EQ(restarted.get_fence(), (EpochFence{std::max(3U, hidden_epoch_number), false}));
    EXPECT_THAT(*restarted.list_records(), ElementsAre("epoch", "event.1", "event.2"));
  }
}

// Regression test for S84. An event of a recovery writes both batches.
TEST_F(RecordStoreTest, ErasedContentSurvivesRestartsAndCopiesWithoutContent) {
  proto::Manifest manifest;
  manifest.set_format_version(1);
  manifest.add_sample_names("Jane_Doe");
  proto::EventRecord record;
  record.set_paged_content(compress_manifest(manifest));
  const std::string digest =
      compute_digest(view_as_bytes(record.paged_content())).serialize_bytes();
  for (const uint64_t attempt_id : {1, 2}) {
    proto::BatchRecord batch;
    batch.set_attempt_id(attempt_id);
    batch.mutable_manifest()->set_digest(attempt_id == 2 ? digest : "other");
    proto::CatalogWrite& write = *record.mutable_event()->add_writes();
    write.set_key(fmt::format("batches/{:016x}", attempt_id));
    write.set_value(batch.SerializeAsString());
  }
  ASSERT_TRUE(open_store().put_record("event.1", view_as_bytes(record.SerializeAsString()), 0));
  RecordStore& records = open_store();
  EXPECT_THAT(records.list_contents(), ElementsAre(RecordContent{2, digest, true}));
  // Regression test for L95.
  ASSERT_TRUE(records.erase_contents({{1, digest, true}}));
  EXPECT_THAT(records.list_contents(), ElementsAre(RecordContent{2, digest, true}));
  ASSERT_TRUE(records.erase_contents({{2, digest, true}}));
  EXPECT_THAT(records.list_contents(), IsEmpty());

  record.clear_paged_content();
  ASSERT_TRUE(records.put_record("event.1", view_as_bytes(record.SerializeAsString()), 0));
  ASSERT_TRUE(record.ParseFromString(
      std::string(view_as_text(open_store().get_record("event.1")->get_span()))));
  EXPECT_EQ(record.paged_content(), "");
  EXPECT_EQ(record.erased_content().digest(), digest);
  EXPECT_THAT(record.erased_content().name_hashes(), ElementsAre(hash_sample_name("Jane_Doe")));
}

TEST_F(RecordStoreTest, ReplacesListsAndDetectsDamage) {
  RecordStore& records = open_store();
  EXPECT_THAT(*records.list_records(), IsEmpty());
  ASSERT_TRUE(records.put_record("commit.1", view_as_bytes("old"), 0));
  ASSERT_TRUE(records.put_record("commit.1", view_as_bytes("new"), 0));
  EXPECT_EQ(view_as_text(records.get_record("commit.1")->get_span()), "new");
  EXPECT_THAT(*records.list_records(), ElementsAre("commit.1"));
  EXPECT_TRUE(records.get_record("absent").has_code(ErrorCode::kNotFound));
  EXPECT_TRUE(records.put_record("../x", {}, 0).has_code(ErrorCode::kInvalidArgument));

  const std::filesystem::path path = directory_.get_path() / "records/commit.1.record";
  flip_file_bit(path, 1);
  EXPECT_TRUE(records.get_record("commit.1").has_code(ErrorCode::kCorruption));
  EXPECT_THAT(*records.list_records(), IsEmpty());
  std::filesystem::resize_file(path, 2);
  ASSERT_TRUE(records.put_record("commit.2", {}, 0));
  ASSERT_TRUE(records.remove_corrupt_records());
  EXPECT_FALSE(std::filesystem::exists(path));
  EXPECT_THAT(*records.list_records(), ElementsAre("commit.2"));
}

TEST_F(RecordStoreTest, RecordsAndFenceOfAnotherClusterAreDropped) {
  ASSERT_TRUE(open_store("other").put_record("commit.1", {}, 9));
  RecordStore& records = open_store();
  EXPECT_THAT(*records.list_records(), IsEmpty());
  EXPECT_EQ(records.get_fence(), EpochFence());
}

TEST_F(RecordStoreTest, ChecksumsWithoutAClusterIdAreMigratedOnce) {
  ASSERT_TRUE(open_store("").put_record("commit.1", view_as_bytes("kept"), 0));
  ASSERT_TRUE(std::filesystem::remove(directory_.get_path() / "records.migrated"));
  open_store();
  ASSERT_TRUE(RecordStore(directory_.get_path() / "records", "").put_record("commit.2", {}, 0));
  RecordStore& records = open_store();
  EXPECT_THAT(*records.list_records(), ElementsAre("commit.1"));
  EXPECT_EQ(view_as_text(records.get_record("commit.1")->get_span()), "kept");
}

TEST_F(RecordStoreTest, DamagedRecordIsKeptUntilItIsReplaced) {
  ASSERT_TRUE(open_store().put_record("event.1", view_as_bytes("content"), 0));
  const std::filesystem::path damaged_path = directory_.get_path() / "records/event.1.damaged";
  EXPECT_THAT(*open_store("mistyped").list_records(), IsEmpty());
  EXPECT_TRUE(exists(damaged_path));
  EXPECT_THAT(*open_store().list_records(), ElementsAre("event.1"));

  flip_file_bit(directory_.get_path() / "records/event.1.record", 1);
  ASSERT_TRUE(open_store().put_record("event.1", view_as_bytes("content"), 0));
  EXPECT_FALSE(exists(damaged_path));
}

TEST_F(RecordStoreTest, UnreadableRecordDoesNotHideTheOthers) {
  ASSERT_TRUE(open_store().put_record("event.1", {}, 0));
  // read(2) of a directory fails.
  ASSERT_TRUE(create_directory(directory_.get_path() / "records/event.2.record"));
  RecordStore& records = open_store();
  ASSERT_TRUE(records.list_records());
  EXPECT_THAT(*records.list_records(), ElementsAre("event.1"));
  EXPECT_TRUE(records.put_record("event.2", {}, 0));
}

TEST_F(RecordStoreTest, EventRecordIsNotReplacedByACopyWithoutContent) {
  RecordStore& records = open_store();
  for (const char* content : {"event", "event and manifest", "event"}) {
    ASSERT_TRUE(records.put_record("event.1", view_as_bytes(content), 0));
  }
  EXPECT_EQ(view_as_text(records.get_record("event.1")->get_span()), "event and manifest");
}

TEST_F(RecordStoreTest, FenceGrantsAnEpochOnceAndSurvivesARestart) {
  ASSERT_TRUE(open_store().claim_epoch(2));
  RecordStore& records = open_store();
  EXPECT_EQ(records.get_fence(), (EpochFence{2, false}));
  EXPECT_TRUE(records.claim_epoch(2).has_code(ErrorCode::kConflict));
  EXPECT_TRUE(records.put_record("commit.1", {}, 1).has_code(ErrorCode::kConflict));
  EXPECT_TRUE(records.put_record("commit.1", {}, 2));
  EXPECT_EQ(open_store().get_fence(), (EpochFence{2, true}));
}

TEST_F(RecordStoreTest, MachineListIsReplacedOnlyByALaterOneAlsoAfterARestart) {
  const auto put_list = [&](int64_t revision, const char* machine) {
    proto::MachineListRecord record;
    record.set_revision(revision);
    record.set_write_count(1);
    record.set_is_exclusive(true);
    record.add_machines(machine);
    return open_store().put_record(kMachineListName, view_as_bytes(record.SerializeAsString()), 0);
  };
  ASSERT_TRUE(put_list(5, "a"));
  EXPECT_TRUE(put_list(5, "a"));
  EXPECT_TRUE(put_list(5, "b").has_code(ErrorCode::kConflict));
  EXPECT_TRUE(put_list(4, "a").has_code(ErrorCode::kConflict));
  EXPECT_TRUE(put_list(6, "b"));
}

}  // namespace
}  // namespace fidelis
