#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/digest.h"
#include "base/random.h"
#include "ingest/stripe_parity.h"
#include "tests/support/parity.h"

namespace fidelis {
namespace {

Buffer make_payload(size_t size_bytes) {
  Buffer payload = Buffer::allocate(size_bytes);
  for (size_t index = 0; index < size_bytes; ++index) {
    payload.data()[index] = static_cast<uint8_t>(mix_bits(size_bytes * 100000 + index));
  }
  return payload;
}

PendingChunk make_chunk(SpillStore& store, size_t size_bytes) {
  const Buffer payload = make_payload(size_bytes);
  PendingChunk chunk{.payload = store.store_bytes(payload).take_value().get_source()};
  chunk.slot.mutable_primary()->set_size_bytes(size_bytes);
  chunk.slot.mutable_primary()->set_digest(compute_digest(payload).serialize_bytes());
  return chunk;
}

std::vector<size_t> list_sizes(const PendingStripe& stripe) {
  std::vector<size_t> sizes;
  for (const PendingChunk& chunk : stripe) sizes.push_back(chunk.payload.get_size());
  return sizes;
}

TEST(SpillStore, SpillsOnlyWhileTheMemoryIsFull) {
  SpillStore store(testing::TempDir(), 1000);
  StoredBytes in_memory = store.store_bytes(make_payload(900)).take_value();
  const StoredBytes spilled = store.store_bytes(make_payload(200)).take_value();
  EXPECT_EQ(store.get_spilled_bytes(), 200);
  EXPECT_EQ(compute_digest(*spilled.load_bytes()), compute_digest(make_payload(200)));
  in_memory = StoredBytes();
  EXPECT_TRUE(store.store_bytes(make_payload(1000)).is_ok());
  EXPECT_EQ(store.get_spilled_bytes(), 200);
}

TEST(SpillStore, StorageReturnsRangesOfShortAndLongParts) {
  const Buffer payload = make_payload(1'000'000);
  for (const size_t limit_bytes : {size_t{0}, SIZE_MAX}) {
    SpillStore store(testing::TempDir(), limit_bytes);
    const ByteSource source =
        store
            .get_storage()(payload.size(),
                           [&](const ByteSink& write) -> Status {
                             FIDELIS_TRY(write(payload.get_span().first(10)));
                             FIDELIS_TRY(write(payload.get_span().subspan(10, 499'990)));
                             FIDELIS_TRY(write(payload.get_span().subspan(500'000, 499'999)));
                             return write(payload.get_span().last(1));
                           })
            .take_value();
    EXPECT_TRUE(std::ranges::equal(*source.load_all(), payload));
    EXPECT_TRUE(std::ranges::equal(*source.load_range({7, 9}), payload.get_slice(7, 9)));
    EXPECT_TRUE(source.load_range({999'999, 2}).has_code(ErrorCode::kCorruption));
  }
}

TEST(SpillStore, NamesADirectoryThatCannotBeUsed) {
  SpillStore store(testing::TempDir() + "/absent", 0);
  EXPECT_THAT(store.store_bytes(make_payload(1)).get_error().message, testing::HasSubstr("absent"));
}

TEST(StripePacker, KeepsLargeAndSmallChunksApart) {
  SpillStore store(testing::TempDir(), SIZE_MAX);
  StripePacker packer(3);
  for (const size_t size : {1000, 10, 995, 500}) {
    EXPECT_TRUE(packer.add_chunk(make_chunk(store, size)).empty());
  }
  EXPECT_THAT(list_sizes(packer.add_chunk(make_chunk(store, 998))),
              testing::ElementsAre(1000, 998, 995));
  for (const size_t size : {700, 20})
    EXPECT_TRUE(packer.add_chunk(make_chunk(store, size)).empty());
  const std::vector<PendingStripe> stripes = packer.take_remaining_stripes();
  ASSERT_EQ(stripes.size(), 2);
  EXPECT_THAT(list_sizes(stripes[0]), testing::ElementsAre(700, 500, 20));
  EXPECT_THAT(list_sizes(stripes[1]), testing::ElementsAre(10));
}

TEST(StripePacker, HoldsABoundedNumberOfUnevenChunks) {
  SpillStore store(testing::TempDir(), SIZE_MAX);
  StripePacker packer(2);
  size_t waiting_count = 0;
  for (size_t size = 100; size < 100000; size += size / 10) {
    waiting_count += 1 - packer.add_chunk(make_chunk(store, size)).size();
    EXPECT_LT(waiting_count, 16);
  }
}

TEST(StripeParity, MatchesTheErasureCodeForEveryWidth) {
  ThreadPool thread_pool(2);
  SpillStore store(testing::TempDir(), 500'000);
  PendingStripe chunks;
  std::vector<Buffer> payloads;
  while (chunks.size() < kMaxDataSlotCount) {
    payloads.push_back(make_payload(200'000 - (10'000 * chunks.size())));
    chunks.push_back(make_chunk(store, payloads.back().size()));
    const StripeWithParity stripe = add_verified_parity(chunks, store, thread_pool).take_value();
    const auto expected = encode_parity(std::vector<ByteSpan>(payloads.begin(), payloads.end()));
    for (uint32_t index = 0; index < kParitySlotCount; ++index) {
      EXPECT_EQ(compute_digest(*stripe.parity_chunks[index].load_all()),
                compute_digest(expected[index]));
      EXPECT_EQ(stripe.record.slots(chunks.size() + index).primary().digest(),
                compute_digest(expected[index]).serialize_bytes());
    }
  }
}

TEST(StripeParity, RefusesAChunkThatDiffersFromItsDigest) {
  ThreadPool thread_pool(2);
  SpillStore store(testing::TempDir(), SIZE_MAX);
  const PendingStripe chunks = {make_chunk(store, 900), make_chunk(store, 800)};
  chunks[1].payload.load_all()->data()[5] ^= 1;
  EXPECT_TRUE(add_verified_parity(chunks, store, thread_pool).has_code(ErrorCode::kCorruption));
}

}  // namespace
}  // namespace fidelis
