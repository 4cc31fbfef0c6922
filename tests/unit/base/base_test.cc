#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <barrier>

#include "base/byte_io.h"
#include "base/compression.h"
#include "base/config_file.h"
#include "base/digest.h"
#include "base/files.h"
#include "base/lru_cache.h"
#include "base/metrics.h"
#include "base/random.h"
#include "base/text.h"
#include "base/thread_pool.h"

namespace fidelis {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

TEST(Digest, MatchesPublishedCheckValues) {
  EXPECT_EQ(compute_crc32c(view_as_bytes("123456789")), 0xe3069283U);
  EXPECT_EQ(compute_crc32c(view_as_bytes("6789"), compute_crc32c(view_as_bytes("12345"))),
            0xe3069283U);
  EXPECT_EQ(compute_digest({}).format_hex(), "7f498d4624c30160d8984701d306aa99");
}

TEST(Digest, BuilderEqualsOneShot) {
  const std::string text(5000, 'x');
  DigestBuilder builder;
  builder.add_bytes(view_as_bytes(text).first(17));
  builder.add_bytes(view_as_bytes(text).subspan(17));
  EXPECT_EQ(builder.get_digest(), compute_digest(view_as_bytes(text)));
}

TEST(Bytes, CoalescesRangesWithinTheGap) {
  EXPECT_THAT(coalesce_ranges({{20, 5}, {0, 10}, {2, 3}, {12, 2}, {40, 0}}, 2),
              ElementsAre(ByteRange{0, 14}, ByteRange{20, 5}));
}

TEST(Bytes, FragmentsFindOnlyContainedRanges) {
  ChunkFragments fragments;
  fragments.add_fragment(12, Buffer::copy_from(view_as_bytes("cd")));
  fragments.add_fragment(10, Buffer::copy_from(view_as_bytes("abcdef")));
  fragments.add_fragment(15, Buffer::copy_from(view_as_bytes("fgh")));
  EXPECT_EQ(*fragments.find_range({13, 3}), 'd');
  EXPECT_EQ(*fragments.find_range({15, 3}), 'f');
  EXPECT_EQ(fragments.find_range({9, 2}), nullptr);
  EXPECT_EQ(fragments.find_range({14, 3}), nullptr);
}

TEST(ByteReader, FailsOnATruncatedVarint) {
  Bytes bytes;
  append_varint(bytes, UINT64_MAX);
  EXPECT_EQ(ByteReader(bytes).read_varint(), UINT64_MAX);
  ByteReader reader(ByteSpan(bytes).first(3));
  reader.read_varint();
  EXPECT_TRUE(reader.has_failed());
}

TEST(Compression, RefusesContentPastTheLimit) {
  const Bytes frame = compress_zstd(Bytes(1000, 7));
  EXPECT_EQ(decompress_zstd(frame, 1000)->size(), 1000U);
  EXPECT_TRUE(decompress_zstd(frame, 999).has_code(ErrorCode::kCorruption));
}

TEST(ThreadPool, BlockedTasksDoNotDelayOthersWhileThreadsAreFree) {
  constexpr int kThreadCount = 8;
  std::barrier barrier(kThreadCount + 1);
  std::atomic<int> finished_count = 0;
  {
    ThreadPool pool(kThreadCount);
    // The first round starts the threads, and the others wake them.
    for (int round = 0; round < 100; ++round) {
      for (int index = 0; index < kThreadCount; ++index) {
        pool.submit_task([&] {
          barrier.arrive_and_wait();
          ++finished_count;
        });
      }
      barrier.arrive_and_wait();
    }
  }
  EXPECT_EQ(finished_count, 100 * kThreadCount);
}

TEST(ThreadPool, NestedLoopsRunEveryIndexOnce) {
  ThreadPool pool(3);
  std::atomic<size_t> sum = 0;
  EXPECT_TRUE(pool.run_parallel(10, [&](size_t outer) {
    return pool.run_parallel(10, [&](size_t inner) -> Status {
      sum += outer * 10 + inner;
      return {};
    });
  }));
  EXPECT_EQ(sum, 4950U);
}

TEST(ThreadPool, LoopReturnsTheError) {
  const Status status = ThreadPool(4).run_parallel(100, [](size_t index) -> Status {
    return index == 7 ? Status(Error{ErrorCode::kIoError, "seven"}) : Status();
  });
  EXPECT_TRUE(status.has_code(ErrorCode::kIoError));
}

TEST(LruCache, EvictsTheLeastRecentlyUsed) {
  LruCache<int, int> cache(2);
  cache.insert_value(1, 10, 1);
  cache.insert_value(2, 20, 1);
  EXPECT_EQ(cache.find_value(1), 10);
  cache.insert_value(3, 30, 1);
  EXPECT_EQ(cache.find_value(2), std::nullopt);
  EXPECT_EQ(cache.find_value(1), 10);
}

TEST(Text, SuggestsOnlyNearNames) {
  const std::vector<std::string> names = {"chr1", "chr17", "BRCA1"};
  EXPECT_EQ(suggest_near_match("17", names), "; did you mean \"chr17\"?");
  EXPECT_EQ(suggest_near_match("brac1", names), "; did you mean \"BRCA1\"?");
  EXPECT_EQ(suggest_near_match("TP53", names), "");
}

TEST(Metrics, EscapesLabelsAndAccumulatesBuckets) {
  get_counter("test_total", "Help.", {{"user", "a\"\nb"}}).add_value(2);
  get_histogram("test_seconds", "Help.").record_seconds(0.3);
  const std::string text = format_metrics();
  EXPECT_THAT(text, HasSubstr("test_total{user=\"a\\\"\\nb\"} 2\n"));
  EXPECT_THAT(text,
              HasSubstr("test_seconds_bucket{le=\"0.25\"} 0\ntest_seconds_bucket{le=\"0.5\"} 1\n"));
}

TEST(ConfigFile, NamesWrongAndUnknownKeys) {
  const auto path = std::filesystem::temp_directory_path() /
                    fmt::format("config-{:x}.toml", generate_random_id());
  ASSERT_TRUE(write_file_atomically(path, "size = -1\nrate = 2\n[tls]\nkey = 'a/b'\ntypo = 1\n"));
  const ConfigFile file = ConfigFile::load_file(path).take_value();
  std::filesystem::remove(path);
  EXPECT_THAT(file.get_unsigned("size").get_error().message, HasSubstr("key size must be"));
  EXPECT_EQ(*file.get_number("rate"), 2.0);
  EXPECT_EQ(*file.get_path("tls.key"), path.parent_path() / "a/b");
  EXPECT_THAT(file.check_unknown_keys().get_error().message, HasSubstr("tls.typo is unknown"));
}

}  // namespace
}  // namespace fidelis
