#include "storage/data_directory.h"
#include "storage/directory_listing.h"
#include "tests/unit/storage/store_fixture.h"

namespace fidelis {
namespace {

class ChunkStoreTest : public StoreFixture {
 protected:
  /// Publishes slot 1 of `stripe` as an ingester would.
  Status publish_without_replacing(const TestStripe& stripe, uint64_t generation) {
    proto::ChunkDescriptor descriptor;
    *descriptor.mutable_chunk_id() = make_chunk_id(get_key(1));
    *descriptor.mutable_stripe() = stripe.record;
    descriptor.set_generation(generation);
    const auto writer = store_->create_writer(get_key(1), {}).take_value();
    return store_->publish_chunk(*writer, seal_pages(get_key(1), 0, stripe.payloads[1]).get_span(),
                                 descriptor, Overwrite::kKeepExisting);
  }

  Status delete_slot(uint32_t slot_index, uint64_t generation) {
    const std::vector<ChunkFileName> tombstones = {{get_key(slot_index), generation}};
    store_->mark_chunks(tombstones, 1);
    return store_->delete_marked_chunks(tombstones, 1);
  }

  size_t count_files() const { return list_directory(directory_.get_path())->size(); }
};

TEST_F(ChunkStoreTest, InventoryAndDescriptorSurviveARestart) {
  ASSERT_TRUE(store_slot(0, 5));
  const uint64_t used_bytes = store_->get_summary().used_bytes;
  EXPECT_EQ(used_bytes, 602 * kPageBytes);
  reopen_store();
  EXPECT_EQ(store_->get_summary().used_bytes, used_bytes);
  const auto descriptor = store_->read_descriptor(**store_->find_chunk(get_key(0))).take_value();
  EXPECT_EQ(descriptor.generation(), 5);
  EXPECT_EQ(descriptor.stripe().SerializeAsString(), stripe_.record.SerializeAsString());
}

TEST_F(ChunkStoreTest, PayloadThatDiffersFromItsRecordLeavesNothing) {
  for (const size_t size_bytes : {10'000, 20'000}) {
    EXPECT_TRUE(store_
                    ->store_chunk(stripe_.record, 1, false, 1,
                                  ByteSource(Buffer::copy_from(make_random_bytes(size_bytes, 9))))
                    .has_code(ErrorCode::kCorruption));
  }
  EXPECT_EQ(count_files(), 0);
}

TEST_F(ChunkStoreTest, RestartRemovesPartialFilesAndOlderGenerations) {
  const std::filesystem::path path = add_chunk(1)->path;
  std::filesystem::copy(path, directory_.get_path() / "1.partial");
  for (const uint64_t generation : {10, 9}) {
    std::filesystem::copy(path,
                          directory_.get_path() / format_chunk_file_name({get_key(1), generation}));
  }
  reopen_store();
  EXPECT_EQ((*store_->find_chunk(get_key(1)))->generation, 10);
  EXPECT_EQ(count_files(), 1);
}

TEST_F(ChunkStoreTest, RepeatedWriteSucceedsButOtherContentIsRefused) {
  ASSERT_TRUE(publish_without_replacing(stripe_, 1));
  ASSERT_TRUE(publish_without_replacing(stripe_, 3));
  ASSERT_TRUE(publish_without_replacing(stripe_, 2));
  EXPECT_TRUE(publish_without_replacing(make_test_stripe({1, 10'000}, 2), 4)
                  .has_code(ErrorCode::kAlreadyExists));
  EXPECT_EQ((*store_->find_chunk(get_key(1)))->generation, 3);
  EXPECT_EQ(count_files(), 1);
}

TEST_F(ChunkStoreTest, TombstoneCoversOnlyGenerationsUpToItsOwn) {
  ASSERT_TRUE(store_slot(1, 3));
  ASSERT_TRUE(delete_slot(1, 2));
  EXPECT_TRUE(store_->find_chunk(get_key(1)));
  ASSERT_TRUE(delete_slot(1, 3));
  EXPECT_FALSE(store_->find_chunk(get_key(1)));
  reopen_store();
  EXPECT_TRUE(store_slot(1, 3).has_code(ErrorCode::kFailedPrecondition));
  EXPECT_TRUE(store_slot(1, 4));
}

TEST_F(ChunkStoreTest, RemovedAttemptIsDeletedAndRefused) {
  add_chunk(1);
  ASSERT_TRUE(store_->delete_attempt(stripe_.record.attempt_id()));
  EXPECT_EQ(store_->get_summary().used_bytes, 0);
  reopen_store();
  EXPECT_TRUE(store_slot(0, 99).has_code(ErrorCode::kFailedPrecondition));
}

TEST_F(ChunkStoreTest, DamagedTombstoneDeletesNothingAndSparesTheOthers) {
  ASSERT_TRUE(delete_slot(1, 2));
  ASSERT_TRUE(delete_slot(0, 2));
  ASSERT_TRUE(store_slot(1, 3));
  const std::filesystem::path log_path = directory_.get_path() / "tombstones.log";
  flip_file_bit(log_path, kEncodedChunkKeyBytes + 1);
  std::ofstream(log_path, std::ios::app) << "torn";
  reopen_store();
  EXPECT_TRUE(store_->find_chunk(get_key(1)));
  ASSERT_TRUE(delete_slot(2, 1));
  reopen_store();
  EXPECT_FALSE(store_slot(0, 2));
  EXPECT_FALSE(store_slot(2, 1));
}

TEST_F(ChunkStoreTest, TombstoneLogOfFormat1IsMigratedAndAnotherOwnersIsIgnored) {
  const auto reopen_with_owner = [&](std::string_view owner) {
    store_.reset();
    store_ = ChunkStore::open_store(directory_.get_path(), {}, owner).take_value();
  };
  // An empty owner gives the checksums of format 1.
  ASSERT_TRUE(delete_slot(1, 1));
  for (int start_count = 0; start_count < 2; ++start_count) {
    reopen_with_owner("a 1");
    EXPECT_FALSE(store_slot(1, 1));
  }
  reopen_with_owner("b 1");
  EXPECT_TRUE(store_slot(1, 1));
}

TEST_F(ChunkStoreTest, TombstoneLogAloneDeletesNothing) {
  const std::filesystem::path log_path = directory_.get_path() / "tombstones.log";
  ASSERT_TRUE(delete_slot(1, 1));
  const std::string log = *read_file(log_path);
  std::filesystem::remove(log_path);
  reopen_store();
  add_chunk(1);
  ASSERT_TRUE(write_file_atomically(log_path, log));
  reopen_store();
  ASSERT_TRUE(delete_slot(0, 1));
  EXPECT_TRUE(store_->find_chunk(get_key(1)));
}

TEST_F(ChunkStoreTest, ReserveRefusesChunksButNotDeletion) {
  add_chunk(1);
  EXPECT_TRUE(store_->is_writable());
  reopen_store({.reserved_bytes = uint64_t{1} << 62});
  EXPECT_FALSE(store_->is_writable());
  EXPECT_TRUE(store_slot(0).has_code(ErrorCode::kResourceExhausted));
  EXPECT_TRUE(delete_slot(1, 1));
}

TEST(DataDirectory, RefusesAnotherOwnerASecondProcessAndANewerFormat) {
  const ScratchDirectory directory;
  const auto open_directory = [&](const std::string& cluster_id, uint32_t node_id) {
    return DataDirectory::open_directory(directory.get_path(), cluster_id, node_id);
  };
  const uint64_t disk_id = open_directory("a", 1)->get_disk_id();
  EXPECT_TRUE(open_directory("b", 1).has_code(ErrorCode::kFailedPrecondition));
  EXPECT_TRUE(open_directory("a", 2).has_code(ErrorCode::kFailedPrecondition));
  {
    const auto holder = open_directory("a", 1);
    EXPECT_EQ(holder->get_disk_id(), disk_id);
    EXPECT_TRUE(open_directory("a", 1).has_code(ErrorCode::kFailedPrecondition));
  }
  const std::string lines = "format_version = 6\n";
  std::ofstream(directory.get_path() / "identity.toml")
      << lines << "checksum = " << compute_crc32c(view_as_bytes(lines)) << "\n";
  EXPECT_TRUE(open_directory("a", 1).has_code(ErrorCode::kUnsupported));
  std::ofstream(directory.get_path() / "identity.toml") << "\x01\x02";
  EXPECT_NE(open_directory("a", 1)->get_disk_id(), disk_id);
}

TEST(DataDirectory, RaisesVersion2AndKeepsItsDiskId) {
  const ScratchDirectory directory;
  const std::filesystem::path path = directory.get_path() / "identity.toml";
  const std::string lines = "format_version = 2\ncluster_id = \"a\"\nnode_id = 1\ndisk_id = 77\n";
  std::ofstream(path) << lines << "checksum = " << compute_crc32c(view_as_bytes(lines)) << "\n";
  EXPECT_EQ(DataDirectory::open_directory(directory.get_path(), "a", 1)->get_disk_id(), 77U);
  EXPECT_TRUE(read_file(path)->starts_with("format_version = 5\n"));
}

TEST(DataDirectory, ReplacesAnIdentityWithAnyFlippedBitOrOfAnotherCluster) {
  const ScratchDirectory directory;
  const ScratchDirectory other_directory;
  ASSERT_TRUE(DataDirectory::open_directory(directory.get_path(), "own", 1));
  ASSERT_TRUE(DataDirectory::open_directory(other_directory.get_path(), "other", 1));
  const std::filesystem::path path = directory.get_path() / "identity.toml";
  const std::string intact = *read_file(path);
  std::vector<std::string> contents = {*read_file(other_directory.get_path() / "identity.toml")};
  for (size_t bit_index = 0; bit_index < 8 * intact.size(); ++bit_index) {
    contents.emplace_back(intact)[bit_index / 8] ^= static_cast<char>(1 << bit_index % 8);
  }
  for (const std::string& content : contents) {
    std::ofstream(path) << content;
    ASSERT_TRUE(DataDirectory::open_directory(directory.get_path(), "own", 1)) << content;
    EXPECT_NE(*read_file(path), content);
  }
}

}  // namespace
}  // namespace fidelis
