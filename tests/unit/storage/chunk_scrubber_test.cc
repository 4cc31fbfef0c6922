#include "storage/chunk_scrubber.h"

#include <fcntl.h>

#include "codec/sparse/sparse_writer.h"
#include "model/sparse_slot.h"
#include "tests/unit/storage/store_fixture.h"

namespace fidelis {
namespace {

class ChunkScrubberTest : public StoreFixture {
 protected:
  bool verify_chunk(StoredChunk& chunk) {
    return ChunkScrubber(*store_, 1h, [] {}).verify_chunk(chunk, {}).take_value();
  }
};

TEST_F(ChunkScrubberTest, FlippedBitInAnyPartOfTheFileIsFound) {
  for (const uint64_t offset : {0, 4095, 12'000, 12'288, 16'000, 16'370, 16'376, 16'383}) {
    const StoredChunkPointer chunk = add_chunk(1);
    ASSERT_TRUE(verify_chunk(*chunk));
    ASSERT_EQ(store_->get_summary().corrupt_chunk_count, 0);
    flip_file_bit(chunk->path, offset);
    EXPECT_FALSE(verify_chunk(*chunk)) << "offset=" << offset;
    EXPECT_EQ(chunk->health, ChunkHealth::kDamaged);
    EXPECT_EQ(store_->get_summary().corrupt_chunk_count, 1);
  }
}

// Regression test for D75.
TEST_F(ChunkScrubberTest, WrongSparsePageUnderAValidDigestIsFound) {
  std::vector<SparseSectionWriter> sections;
  sections.emplace_back(SparseSectionKind::kCounts, 1, 1, store_in_memory);
  for (uint32_t site_index = 0; site_index < 3; ++site_index)
    ASSERT_TRUE(sections[0].add_page(0, site_index, 1, make_random_bytes(3 << 20, site_index)));
  const auto encoded = build_sparse_chunk({.site_count = 3, .tile_sample_counts = {1}},
                                          std::move(sections), store_in_memory);
  Bytes payload = copy_bytes(*encoded->bytes.load_all());
  for (const bool is_wrong : {false, true}) {
    payload[payload.size() - 100] ^= is_wrong ? 1 : 0;
    proto::Stripe stripe;
    proto::SparseSlot& slot = *stripe.add_sparse_slots();
    slot.set_slot_index(kFirstSparseSlotIndex);
    describe_payload(payload, *slot.mutable_primary());
    ASSERT_TRUE(store_->store_chunk(stripe, kFirstSparseSlotIndex, false, 1,
                                    ByteSource(Buffer::copy_from(payload))));
    EXPECT_EQ(verify_chunk(*store_->list_chunks().at(0)), !is_wrong);
  }
}

TEST_F(ChunkScrubberTest, WrongContentUnderValidChecksumsIsFound) {
  const StoredChunkPointer chunk = add_chunk(2);
  const Buffer page = seal_pages(chunk->key, 0, make_random_bytes(kPagePayloadBytes, 5));
  std::fstream(chunk->path, std::ios::in | std::ios::out) << view_as_text(page.get_span());
  EXPECT_FALSE(verify_chunk(*chunk));
  EXPECT_EQ(chunk->health, ChunkHealth::kWrongContent);
}

TEST_F(ChunkScrubberTest, TruncatedSwappedAndMissingFilesAreNoticedWithoutAScrub) {
  const std::vector chunks = {add_chunk(0), add_chunk(1), add_chunk(2), add_chunk(3), add_chunk(4)};
  std::atomic<int> damage_count = 0;
  const ChunkScrubber scrubber(*store_, 5ms, [&] { ++damage_count; });
  ASSERT_TRUE(wait_until([&] { return chunks.back()->checked_inode != 0; }));

  std::filesystem::resize_file(chunks[0]->path, 100 * kPageBytes);
  std::filesystem::remove(chunks[1]->path);
  ASSERT_EQ(renameat2(AT_FDCWD, chunks[2]->path.c_str(), AT_FDCWD, chunks[3]->path.c_str(),
                      RENAME_EXCHANGE),
            0);
  ASSERT_TRUE(wait_until([&] { return damage_count == 4; }));
  EXPECT_FALSE(store_->find_chunk(get_key(1)));
  EXPECT_EQ(store_->get_summary().corrupt_chunk_count, 3);
  EXPECT_EQ(chunks[4]->health, ChunkHealth::kIntact);
}

TEST_F(ChunkScrubberTest, ChunkThatWasReplacedMeanwhileIsNotReported) {
  const StoredChunkPointer replaced = add_chunk(1);
  ASSERT_TRUE(store_slot(1, 2));
  EXPECT_TRUE(verify_chunk(*replaced));
  EXPECT_EQ(store_->get_summary().corrupt_chunk_count, 0);
  EXPECT_TRUE(store_->find_chunk(get_key(1)));
}

TEST_F(ChunkScrubberTest, HealthSurvivesARestartUntilTheChunkIsReplaced) {
  const StoredChunkPointer damaged = add_chunk(1);
  const StoredChunkPointer mismatched = add_chunk(2);
  flip_file_bit(damaged->path, 5000);
  const Buffer page = seal_pages(mismatched->key, 0, make_random_bytes(kPagePayloadBytes, 5));
  std::fstream(mismatched->path, std::ios::in | std::ios::out) << view_as_text(page.get_span());
  ASSERT_FALSE(verify_chunk(*damaged) || verify_chunk(*mismatched));

  reopen_store();
  EXPECT_EQ((*store_->find_chunk(get_key(1)))->health, ChunkHealth::kDamaged);
  EXPECT_EQ((*store_->find_chunk(get_key(2)))->health, ChunkHealth::kWrongContent);
  EXPECT_EQ(store_->get_summary().corrupt_chunk_count, 2);

  ASSERT_TRUE(store_slot(1, 1) && store_slot(2, 2));
  reopen_store();
  EXPECT_EQ(store_->get_summary().corrupt_chunk_count, 0);
}

TEST_F(ChunkScrubberTest, DamagedChunkThatIsReadableAgainBecomesIntact) {
  const StoredChunkPointer chunk = add_chunk(1);
  flip_file_bit(chunk->path, 5000);
  ASSERT_FALSE(verify_chunk(*chunk));
  flip_file_bit(chunk->path, 5000);
  {
    const ChunkScrubber scrubber(*store_, 5ms, [] {});
    EXPECT_TRUE(wait_until([&] { return chunk->health == ChunkHealth::kIntact; }));
  }
  reopen_store();
  EXPECT_EQ(store_->get_summary().corrupt_chunk_count, 0);
}

}  // namespace
}  // namespace fidelis
