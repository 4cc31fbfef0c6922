#include "codec/checksummed_storage.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"

namespace fidelis {
namespace {

TEST(ChecksummedStorage, ReturnsAnyRangeAndRefusesAChangedBlock) {
  Bytes expected(10'000);
  for (size_t index = 0; index < expected.size(); ++index) expected[index] = mix_bits(index);
  Buffer stored;
  const ByteStorage storage =
      make_checksummed_storage([&](uint64_t size_bytes, const ByteProducer& produce) {
        stored = *store_in_memory(size_bytes, produce)->load_all();
        return Result<ByteSource>(ByteSource(stored));
      });
  const ByteSource source = *storage(expected.size(), [&](const ByteSink& write) -> Status {
    FIDELIS_TRY(write(ByteSpan(expected).first(5000)));
    return write(ByteSpan(expected).subspan(5000));
  });
  for (const ByteRange range :
       {ByteRange{0, 10'000}, {4095, 2}, {4096, 4096}, {9999, 1}, {10'000, 0}}) {
    EXPECT_TRUE(std::ranges::equal(source.load_range(range)->get_span(),
                                   ByteSpan(expected).subspan(range.offset, range.size)));
  }
  stored.data()[9999] ^= 1;
  EXPECT_TRUE(source.load_range({0, 8192}));
  EXPECT_TRUE(source.load_range({9990, 10}).has_code(ErrorCode::kCorruption));
}

}  // namespace
}  // namespace fidelis
