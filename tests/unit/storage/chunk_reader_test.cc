#include <future>
#include <random>

#include "base/byte_io.h"
#include "tests/unit/storage/store_fixture.h"

namespace fidelis {
namespace {

using PagesFuture = std::future<Result<std::vector<Buffer>>>;

class ChunkReaderTest : public StoreFixture {
 protected:
  void open_reader(const ChunkReaderOptions& options = {}, uint64_t request_cost_bytes = 16 << 10) {
    reopen_store({.disk = {.scheduler = {.queue_depth = 1,
                                         .request_size_bytes = 1 << 20,
                                         .request_cost_bytes = request_cost_bytes}},
                  .reader = options});
    chunk_ = add_chunk(0);
  }

  PagesFuture start_read(std::vector<PageRange> runs, bool is_cancelled = false,
                         DiskFlow flow = {proto::TRAFFIC_CLASS_SCAN}) {
    auto promise = std::make_shared<std::promise<Result<std::vector<Buffer>>>>();
    PagesFuture future = promise->get_future();
    const std::stop_source stop_source;
    if (is_cancelled) stop_source.request_stop();
    store_->get_reader().start_read({chunk_, std::move(runs), std::move(flow),
                                     stop_source.get_token(),
                                     [promise](auto pages) { promise->set_value(pages); }});
    return future;
  }

  void check_pages(PagesFuture future, const std::vector<PageRange>& runs) {
    Bytes actual;
    for (const Buffer& pages : future.get().take_value()) append_bytes(actual, pages.get_span());
    Bytes expected;
    for (const PageRange& run : runs) {
      append_bytes(expected, expected_pages_.get_span().subspan(run.first_page * kPageBytes,
                                                                run.page_count * kPageBytes));
    }
    EXPECT_TRUE(actual == expected);
  }

  /// Returns how many pages scans have read from the disk since the previous call.
  uint64_t take_disk_page_count() {
    const double bytes =
        get_traffic_counters(proto::TRAFFIC_CLASS_SCAN).disk_bytes_read.get_value();
    return static_cast<uint64_t>(bytes - std::exchange(previous_disk_bytes_, bytes)) / kPageBytes;
  }

  uint64_t read_and_count(const std::vector<PageRange>& runs) {
    take_disk_page_count();
    check_pages(start_read(runs), runs);
    return take_disk_page_count();
  }

  /// No disk request runs until the result is destroyed.
  std::promise<void> block_disk() {
    std::promise<void> release;
    const auto start = std::make_shared<std::promise<void>>();
    const std::future<void> started = start->get_future();
    store_->get_disk().get_scheduler().submit_request(
        {}, 0, [start, released = release.get_future().share()] {
          start->set_value();
          released.wait();
        });
    // A later request could otherwise overtake this one in the queue.
    started.wait();
    take_disk_page_count();
    return release;
  }

  const Buffer expected_pages_ = seal_pages(get_key(0), 0, stripe_.payloads[0]);
  StoredChunkPointer chunk_;
  double previous_disk_bytes_ = 0;
};

TEST_F(ChunkReaderTest, ConcurrentRandomReadsReturnTheirPagesWhileTheCacheEvicts) {
  // With this cost, queued reads are merged too.
  open_reader({.cache_size_bytes = 100 * kPageBytes}, 16 * kPageBytes);
  std::vector<std::jthread> threads;
  for (unsigned seed = 0; seed < 4; ++seed) {
    threads.emplace_back([this, seed] {
      std::mt19937 random(seed);
      for (int iteration = 0; iteration < 100; ++iteration) {
        std::vector<PageRange> runs(random() % 4);
        for (PageRange& run : runs) run = {random() % 560, random() % 40};
        PagesFuture cancelled = start_read(runs, true);
        check_pages(start_read(runs), runs);
        cancelled.wait();
      }
    });
  }
}

TEST_F(ChunkReaderTest, OnlyUncachedPagesAndSmallGapsAreRead) {
  open_reader();
  EXPECT_EQ(read_and_count({{10, 1}, {100, 16}}), 17);
  EXPECT_EQ(read_and_count({{90, 30}}), 14);
  EXPECT_EQ(read_and_count({{200, 1}, {203, 1}}), 4);
}

TEST_F(ChunkReaderTest, RotatingDiskReadsNearbyQueuedExtentsInOneRequest) {
  open_reader({}, 20 * kPageBytes);
  const Metric& request_count = get_traffic_counters(proto::TRAFFIC_CLASS_SCAN).disk_request_count;
  read_and_count({{125, 2}});
  const double initial_count = request_count.get_value();
  // The third has a cached part, and the last is too far from the others.
  const std::vector<PageRange> runs = {{100, 5}, {80, 5}, {120, 10}, {160, 5}};
  std::vector<PagesFuture> futures;
  {
    const auto release = block_disk();
    for (const PageRange& run : runs) futures.push_back(start_read({run}));
    futures.push_back(start_read({{140, 5}}, /*is_cancelled=*/true));
  }
  for (size_t index = 0; index < runs.size(); ++index)
    check_pages(std::move(futures[index]), {runs[index]});
  EXPECT_TRUE(futures.back().get().has_code(ErrorCode::kCancelled));
  EXPECT_EQ(request_count.get_value() - initial_count, 2);
  EXPECT_EQ(take_disk_page_count(), 50 + 5);
}

TEST_F(ChunkReaderTest, ErrorOfOneMergedExtentFailsNoOtherRead) {
  open_reader({}, 20 * kPageBytes);
  const uint64_t page_count = chunk_->file_size_bytes / kPageBytes;
  const PageRange valid_run{page_count - 12, 2};
  PagesFuture valid;
  PagesFuture invalid;
  {
    const auto release = block_disk();
    valid = start_read({valid_run});
    invalid = start_read({{page_count - 1, 5}});
  }
  check_pages(std::move(valid), {valid_run});
  EXPECT_TRUE(invalid.get().has_code(ErrorCode::kCorruption));
}

TEST_F(ChunkReaderTest, ConcurrentReadsOfOneRangeShareOneDiskRead) {
  for (const bool shares_reads : {true, false}) {
    open_reader({.cache_size_bytes = 0, .shares_reads = shares_reads});
    std::vector<PagesFuture> futures;
    {
      const auto release = block_disk();
      for (int index = 0; index < 8; ++index) futures.push_back(start_read({{5, 300}}));
    }
    for (PagesFuture& future : futures) check_pages(std::move(future), {{5, 300}});
    EXPECT_EQ(take_disk_page_count(), shares_reads ? 300 : 8 * 300);
  }
}

TEST_F(ChunkReaderTest, SharedAndMergedReadsDoNotDelayTheirUsersNextRequests) {
  open_reader({}, 20 * kPageBytes);
  const DiskFlow reader{proto::TRAFFIC_CLASS_SCAN, "reader"};
  std::string order;
  std::promise<void> end;
  auto release = block_disk();
  const auto submit_request = [&](const DiskFlow& flow, uint64_t page_count, char label) {
    store_->get_disk().get_scheduler().submit_request(flow, page_count * kPageBytes, [&, label] {
      order += label;
      if (order.size() == 2) end.set_value();
    });
  };
  // The lookup goes first, and its request serves both extents of the other read.
  PagesFuture lookup = start_read({{0, 1}}, false, {proto::TRAFFIC_CLASS_SCAN, "lookup"});
  PagesFuture shared = start_read({{0, 100}}, false, reader);
  submit_request(reader, 10, 'r');
  submit_request({proto::TRAFFIC_CLASS_SCAN, "other"}, 50, 'o');
  release.set_value();
  check_pages(std::move(lookup), {{0, 1}});
  check_pages(std::move(shared), {{0, 100}});
  end.get_future().wait();
  store_->get_reader().wait_for_pending_reads();
  EXPECT_EQ(order, "ro");
}

TEST_F(ChunkReaderTest, LookupTransfersNoPageForABulkUser) {
  open_reader({}, 20 * kPageBytes);
  const DiskFlow bulk{proto::TRAFFIC_CLASS_SCAN, "bulk"};
  const std::vector<PageRange> bulk_runs = {{0, 100}, {200, 200}};
  // Inside a queued extent and beside one. The last two runs are in one extent, but only the
  // longer one shares it.
  const std::vector<PageRange> inner_runs = {{50, 2}, {105, 2}};
  const std::vector<PageRange> mixed_runs = {{205, 2}, {250, 150}};
  auto release = block_disk();
  std::promise<void> release_bulk;
  store_->get_disk().get_scheduler().submit_request(
      bulk, 64 << 20, [released = release_bulk.get_future().share()] { released.wait(); });
  PagesFuture bulk_read = start_read(bulk_runs, false, bulk);
  PagesFuture inner_read = start_read(inner_runs);
  PagesFuture mixed_read = start_read(mixed_runs);
  release.set_value();
  check_pages(std::move(inner_read), inner_runs);
  check_pages(std::move(mixed_read), mixed_runs);
  EXPECT_EQ(take_disk_page_count(), 2 + 2 + 2 + 200);
  release_bulk.set_value();
  check_pages(std::move(bulk_read), bulk_runs);
  EXPECT_EQ(take_disk_page_count(), 100);
}

TEST_F(ChunkReaderTest, CancelledReadCostsNoDiskReadAndFailsNoOtherRead) {
  open_reader();
  auto release = block_disk();
  PagesFuture cancelled = start_read({{0, 10}, {100, 10}}, true);
  PagesFuture joined = start_read({{0, 10}});
  release.set_value();
  EXPECT_TRUE(cancelled.get().has_code(ErrorCode::kCancelled));
  check_pages(std::move(joined), {{0, 10}});
  EXPECT_EQ(take_disk_page_count(), 10);
}

TEST_F(ChunkReaderTest, ExportDoesNotEvictAHotRange) {
  open_reader({.cache_size_bytes = 100 * kPageBytes});
  EXPECT_EQ(read_and_count({{0, 20}}), 20);
  EXPECT_EQ(read_and_count({{0, 20}}), 0);
  for (uint64_t page = 30; page < 580; page += 10) read_and_count({{page, 11}});
  EXPECT_EQ(read_and_count({{0, 20}}), 0);
  EXPECT_EQ(read_and_count({{30, 10}}), 10);
}

TEST_F(ChunkReaderTest, ExportDoesNotEvictARangeOfOneDegradedLookup) {
  open_reader({.cache_size_bytes = 100 * kPageBytes});
  const DiskFlow flow{.traffic_class = proto::TRAFFIC_CLASS_SCAN, .amplification = 18};
  check_pages(start_read({{0, 20}}, false, flow), {{0, 20}});
  for (uint64_t page = 30; page < 580; page += 10) read_and_count({{page, 10}});
  EXPECT_EQ(read_and_count({{0, 20}}), 0);
}

TEST_F(ChunkReaderTest, RangesThatAreReadTwiceDoNotEvictOneThatIsReadMoreOften) {
  open_reader({.cache_size_bytes = 100 * kPageBytes});
  for (int index = 0; index < 5; ++index) read_and_count({{0, 20}});
  for (uint64_t page = 30; page < 580; page += 10) {
    EXPECT_EQ(read_and_count({{page, 10}}), 10);
    EXPECT_EQ(read_and_count({{page, 10}}), 0);
  }
  EXPECT_EQ(read_and_count({{0, 20}}), 0);
}

TEST_F(ChunkReaderTest, HotCellsDoNotEvictPreferredPagesThatWereReadOnce) {
  open_reader({.cache_size_bytes = 100 * kPageBytes});
  chunk_->preferred_page_count = 20;
  read_and_count({{0, 20}});
  for (uint64_t index = 0; index < 500; ++index) read_and_count({{30 + (index / 10 * 10), 10}});
  EXPECT_EQ(read_and_count({{0, 20}}), 0);
}

TEST(ChunkFile, IndexesAndWholeSiteChunksArePreferred) {
  proto::ChunkDescriptor descriptor;
  proto::Slot& slot = *descriptor.mutable_stripe()->add_slots();
  slot.mutable_primary()->set_size_bytes(10 * kPagePayloadBytes);
  slot.mutable_primary()->set_index_size_bytes(kPagePayloadBytes + 1);
  slot.set_kind(proto::SLOT_KIND_TILE);
  EXPECT_EQ(count_preferred_pages(descriptor), 2);
  slot.set_kind(proto::SLOT_KIND_SITE);
  EXPECT_EQ(count_preferred_pages(descriptor), 10);
}

TEST_F(ChunkReaderTest, FormerlyHotRangeAgesOut) {
  open_reader({.cache_size_bytes = 50 * kPageBytes});
  for (int index = 0; index < 300; ++index) read_and_count({{0, 40}});
  for (uint64_t index = 0; index < 120; ++index) read_and_count({{100 + (index % 12 * 40), 40}});
  EXPECT_EQ(read_and_count({{0, 40}}), 40);
}

TEST_F(ChunkReaderTest, MaintenanceReadsAreNotCached) {
  open_reader();
  check_pages(start_read({{0, 20}}, false, {proto::TRAFFIC_CLASS_MAINTENANCE}), {{0, 20}});
  EXPECT_EQ(read_and_count({{0, 20}}), 20);
}

TEST_F(ChunkReaderTest, DeletionDropsCachedPagesAndTheDescriptor) {
  open_reader();
  read_and_count({{0, 20}});
  ASSERT_TRUE(store_->delete_attempt(chunk_->key.attempt_id));
  EXPECT_TRUE(start_read({{0, 20}}).get().has_code(ErrorCode::kNotFound));
}

TEST_F(ChunkReaderTest, ReadPastTheEndFails) {
  open_reader();
  EXPECT_TRUE(start_read({{590, 100}}).get().has_code(ErrorCode::kCorruption));
  EXPECT_EQ(read_and_count({{590, 5}}), 5);
}

}  // namespace
}  // namespace fidelis
