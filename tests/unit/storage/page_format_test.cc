#include "model/page_format.h"

#include "base/byte_io.h"
#include "tests/unit/storage/test_support.h"

namespace fidelis {
namespace {

constexpr ChunkKey kChunk{0x1122334455667788, 7, 2, true, 1};

TEST(PageFormat, PayloadRoundTripsAtEverySizeNearAPageBoundary) {
  for (const size_t size_bytes : {1, 4091, 4092, 4093, 8184, 8185}) {
    const Bytes payload = make_random_bytes(size_bytes, size_bytes);
    const Buffer pages = seal_pages(kChunk, 9, payload);
    ASSERT_EQ(pages.size(), get_page_count(size_bytes) * kPageBytes);
    const Buffer extracted = pages.get_slice(0, size_bytes);
    ASSERT_TRUE(extract_payload(kChunk, 9, pages.get_span(), extracted.get_span()).is_ok());
    EXPECT_EQ(copy_bytes(extracted), payload);
  }
}

TEST(PageFormat, PayloadRangesMapToPages) {
  EXPECT_EQ(get_page_range({0, 4092}), (PageRange{0, 1}));
  EXPECT_EQ(get_page_range({4091, 2}), (PageRange{0, 2}));
  EXPECT_EQ(get_page_range({4092, 1}), (PageRange{1, 1}));
  EXPECT_EQ(get_page_range({5000, 0}).page_count, 0);
}

TEST(PageFormat, EveryFlippedByteIsDetected) {
  const Buffer pages = seal_pages(kChunk, 0, make_random_bytes(5000, 1));
  for (uint8_t& byte : pages) {
    byte ^= 0x10;
    ASSERT_TRUE(verify_pages(kChunk, 0, pages.get_span()).has_code(ErrorCode::kCorruption));
    byte ^= 0x10;
  }
  EXPECT_TRUE(verify_pages(kChunk, 0, pages.get_span()));
}

TEST(PageFormat, PageOfAnotherChunkOrOffsetIsRefused) {
  const Buffer pages = seal_pages(kChunk, 3, make_random_bytes(100, 1));
  std::vector<ChunkKey> others(5, kChunk);
  ++others[0].attempt_id;
  ++others[1].stripe_index;
  ++others[2].slot_index;
  others[3].is_secondary = false;
  ++others[4].version;
  for (const ChunkKey& other : others) EXPECT_FALSE(verify_pages(other, 3, pages.get_span()));
  EXPECT_FALSE(verify_pages(kChunk, 4, pages.get_span()));
  EXPECT_FALSE(verify_pages(kChunk, 3, pages.get_span().first(kPageBytes - 1)));
}

TEST(PageFormat, ChecksumMatchesTheDocumentedExample) {
  const Buffer page = seal_pages(kChunk, 0, view_as_bytes("ACGT"));
  EXPECT_EQ(load_unaligned<uint32_t>(page.data() + kPagePayloadBytes), 0xc78df7afU);
}

}  // namespace
}  // namespace fidelis
