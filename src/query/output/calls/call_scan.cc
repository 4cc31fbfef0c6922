#include "query/output/calls/call_scan.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "base/allocation_failure.h"
#include "base/large_allocator.h"
#include "base/scoped_cancellation.h"
#include "base/task_window.h"
#include "executor/scan_resources.h"
#include "executor/sparse_read.h"
#include "query/exec/memory_limit_check.h"

namespace fidelis {
namespace {

/// One fetch is decoded while the others are formatted.
constexpr unsigned kMaxPendingFetchCount = 2;
/// A fetch holds its cells up to three times: by tile, joined and remapped. Together the fetches
/// get about a quarter of the memory limit.
constexpr uint64_t kFetchLimitDivisor = 32;
/// Bounds the rows, pages and task results of the fetches that wait to be decoded. A request keeps
/// its bytes until its last fetch ends, which may take as much again.
constexpr uint64_t kQueueLimitDivisor = 8;
constexpr uint64_t kMaxQueuedBytes = uint64_t{2} << 30;
/// The client formats one fetch while it decodes the next, so a gene's cells should take several.
/// But each has a frame in the result of each task.
constexpr uint64_t kFetchCellBytesPerSource = 64 << 10;
constexpr uint64_t kMinFetchCellBytes = 6 << 20;
/// Writing the output takes the longest, so the first fetches are smaller and start it early.
constexpr uint64_t kFirstFetchDivisor = 4;
constexpr uint64_t kMaxFetchBytes = 64 << 20;
/// A row in a vector that has doubled.
constexpr uint64_t kRowOverheadBytes = 2 * sizeof(AlleleCount);
/// About the size of a record with its request, and of a BatchCalls with its padding.
constexpr uint64_t kRecordOverheadBytes = 256;
constexpr uint64_t kCallsOverheadBytes = 192;

/// Returns about the size of one call's line.
uint64_t estimate_output_bytes(const BatchCalls& calls) {
  uint64_t size_bytes = 16 + calls.batch->sample_names[0].size() +
                        calls.row->allele.reference.size() + calls.row->allele.alternate.size();
  for (const FieldCells& column : calls.columns)
    size_bytes += 2 + (2 * column.shape.get_cell_size());
  return size_bytes;
}

/// Returns the most sparse chunks and other tiles that a site group of `batch` has.
uint64_t count_call_sources(const ScanBatch& batch) {
  const uint64_t tile_count = batch.manifest->sample_group_starts_size() - 1;
  uint64_t max_count = batch.sparse_slots.empty() ? tile_count : 0;
  for (const proto::LocatedSparseSlot& listed : batch.sparse_slots) {
    uint64_t count = tile_count;
    for (const auto& chunk : list_sparse_chunks(batch, listed.slot().site_group_index()))
      count -= chunk.slot().sample_group_count() - 1;
    max_count = std::max(max_count, count);
  }
  return max_count;
}

uint64_t choose_fetch_cell_size(const ScanSnapshot& snapshot) {
  uint64_t source_count = 0;
  for (const ScanBatch& batch : snapshot.batches) source_count += count_call_sources(batch);
  return std::max(source_count * kFetchCellBytesPerSource, kMinFetchCellBytes);
}

/// The client's pool, or a smaller one as in ScanExecution::create_private_pool().
class CallThreads {
 public:
  CallThreads(ScanResources& resources, uint64_t memory_limit_bytes)
      : shared_pool_(*resources.options.thread_pool) {
    const unsigned max_thread_count = shared_pool_.get_max_thread_count();
    const unsigned thread_count =
        limit_thread_count(max_thread_count, memory_limit_bytes / (is_mimalloc_linked() ? 1 : 2));
    if (thread_count == max_thread_count || memory_limit_bytes < kProcessBytes) return;
    reservation_ = resources.private_thread_budget.try_reserve_bytes(thread_count);
    if (reservation_) private_pool_.emplace(thread_count);
  }

  ThreadPool& get_pool() { return private_pool_ ? *private_pool_ : shared_pool_; }

 private:
  ThreadPool& shared_pool_;
  std::shared_ptr<void> reservation_;
  std::optional<ThreadPool> private_pool_;
};

/// Cuts the alleles into fetches, and their calls into blocks, both of a bounded size.
class CallPipeline {
 public:
  CallPipeline(CallFetcher& fetcher, const CountScan& scan, size_t column_count,
               ThreadPool& thread_pool, const CallScan::ProcessFunction& process)
      : fetcher_(fetcher),
        calls_overhead_bytes_(kCallsOverheadBytes + (column_count * sizeof(FieldCells))),
        max_fetch_bytes_(
            std::min(scan.get_request().memory_limit_bytes / kFetchLimitDivisor, kMaxFetchBytes)),
        max_queued_bytes_(
            std::min(scan.get_request().memory_limit_bytes / kQueueLimitDivisor, kMaxQueuedBytes)),
        max_fetch_cell_bytes_(choose_fetch_cell_size(scan.get_snapshot())),
        fetch_cell_bytes_(max_fetch_cell_bytes_ / kFirstFetchDivisor),
        process_(process),
        blocks_(thread_pool,
                std::min(scan.get_request().memory_limit_bytes / 8 / kCallBlockBytes,
                         uint64_t{2} * thread_pool.get_max_thread_count()),
                [](const Scan::ConsumeFunction& consume) { return consume(); }) {}

  Status add_alleles(std::span<const AlleleCount> alleles) {
    for (const AlleleCount& allele : alleles) {
      FIDELIS_TRY(fetcher_.add_row(allele));
      open_row_bytes_ += kRowOverheadBytes + (allele.records.size() * kRecordOverheadBytes) +
                         allele.allele.reference.size() + allele.allele.alternate.size();
      for (const CarrierRecord& record : allele.records)
        open_cell_bytes_ += record.carrier_count * (sizeof(uint32_t) + record.cell_size_bytes);
      const PlannedFetch& fetch = fetcher_.get_open_fetch();
      const uint64_t decoded_bytes =
          open_cell_bytes_ + (fetch.call_offsets.back() * calls_overhead_bytes_);
      if (open_cell_bytes_ >= fetch_cell_bytes_ ||
          open_row_bytes_ + std::max(decoded_bytes, fetch.compressed_bytes) >= max_fetch_bytes_) {
        close_fetch();
        FIDELIS_TRY(advance_queues(max_queued_bytes_));
      }
    }
    return advance_queues(max_queued_bytes_);
  }

  /// Returns the number of calls delivered in all.
  Result<uint64_t> finish_calls() {
    close_fetch();
    FIDELIS_TRY(advance_queues(0));
    FIDELIS_TRY(fetches_.consume_all());
    FIDELIS_TRY(blocks_.consume_all());
    return call_count_;
  }

  /// Of the alleles with a call.
  uint64_t get_allele_count() const { return allele_count_; }

 private:
  struct FetchQueue {
    void push_fetch(PlannedFetch fetch, uint64_t fetch_bytes) {
      fetches.emplace_back(std::move(fetch), fetch_bytes);
      size_bytes += fetch_bytes;
    }
    std::pair<PlannedFetch, uint64_t> pop_fetch() {
      std::pair<PlannedFetch, uint64_t> oldest = std::move(fetches.front());
      fetches.pop_front();
      size_bytes -= oldest.second;
      return oldest;
    }

    std::deque<std::pair<PlannedFetch, uint64_t>> fetches;
    uint64_t size_bytes = 0;
  };

  void close_fetch() {
    PlannedFetch fetch = fetcher_.close_fetch();
    const uint64_t size_bytes = std::exchange(open_row_bytes_, 0) + fetch.compressed_bytes;
    unsent_.push_fetch(std::move(fetch), size_bytes);
    open_cell_bytes_ = 0;
    fetch_cell_bytes_ = std::min(2 * fetch_cell_bytes_, max_fetch_cell_bytes_);
  }

  /// Blocks until the queues have less than `max_bytes`, or are empty. Requests grow within half of
  /// that, so that the nodes work on them while the other half is decoded.
  Status advance_queues(uint64_t max_bytes) {
    while (!unsent_.fetches.empty() &&
           (unsent_.size_bytes >= max_bytes / 2 || unsent_.fetches.front().first.is_sent())) {
      auto [fetch, size_bytes] = unsent_.pop_fetch();
      fetch.send_requests();
      sent_.push_fetch(std::move(fetch), size_bytes);
    }
    FIDELIS_TRY(fetches_.consume_finished());
    while (!sent_.fetches.empty() && (unsent_.size_bytes + sent_.size_bytes >= max_bytes ||
                                      pending_fetch_count_ < kMaxPendingFetchCount)) {
      ++pending_fetch_count_;
      FIDELIS_TRY(fetches_.submit_task(1, [this, fetch = sent_.pop_fetch().first]() mutable {
        return fetcher_.fetch_calls(std::move(fetch));
      }));
    }
    return {};
  }

  Status cut_blocks(FetchedCalls fetched_calls) {
    --pending_fetch_count_;
    const auto fetched = std::make_shared<const FetchedCalls>(std::move(fetched_calls));
    std::vector<CallRun> runs;
    uint64_t block_bytes = 0;
    const AlleleCount* latest_row = nullptr;
    for (const BatchCalls& calls : fetched->calls) {
      if (calls.sample_indexes.empty()) continue;
      allele_count_ += std::exchange(latest_row, calls.row) != calls.row;
      const uint64_t call_bytes = estimate_output_bytes(calls);
      const uint64_t carrier_count = calls.sample_indexes.size();
      call_count_ += carrier_count;
      for (uint32_t first = 0, end = 0; first < carrier_count; first = end) {
        end = std::min(carrier_count, first + 1 + ((kCallBlockBytes - block_bytes) / call_bytes));
        runs.push_back({&calls, first, end});
        block_bytes += (end - first) * call_bytes;
        if (block_bytes < kCallBlockBytes) continue;
        block_bytes = 0;
        FIDELIS_TRY(start_block(fetched, std::exchange(runs, {})));
      }
    }
    if (!runs.empty()) FIDELIS_TRY(start_block(fetched, std::move(runs)));
    return blocks_.consume_finished();
  }

  Status start_block(const std::shared_ptr<const FetchedCalls>& owner, std::vector<CallRun> runs) {
    return blocks_.submit_task(1, [this, owner, runs = std::move(runs)] { return process_(runs); });
  }

  CallFetcher& fetcher_;
  const uint64_t calls_overhead_bytes_;
  const uint64_t max_fetch_bytes_;
  const uint64_t max_queued_bytes_;
  const uint64_t max_fetch_cell_bytes_;
  uint64_t fetch_cell_bytes_;
  const CallScan::ProcessFunction& process_;
  /// The fetches with a request that may still grow, and the earlier ones.
  FetchQueue unsent_;
  FetchQueue sent_;
  unsigned pending_fetch_count_ = 0;
  uint64_t open_cell_bytes_ = 0;
  uint64_t open_row_bytes_ = 0;
  uint64_t allele_count_ = 0;
  uint64_t call_count_ = 0;
  TaskWindow<Scan::ConsumeFunction> blocks_;
  /// Its thread waits for the nodes, and shares the decoding with the other pool.
  ThreadPool fetch_pool_{1};
  TaskWindow<FetchedCalls> fetches_{fetch_pool_, kMaxPendingFetchCount,
                                    std::bind_front(&CallPipeline::cut_blocks, this)};
};

}  // namespace

Result<CallScan> CallScan::open_scan(ScanClient& client, ScanRequest request,
                                     const CallScanOptions& options) {
  CountScan counts = FIDELIS_TRY(CountScan::open_scan(client, std::move(request),
                                                      {.is_non_reference_only = true,
                                                       .matrix = options.matrix,
                                                       .locates_calls = true,
                                                       .call_field_names = options.field_names}));
  CallSchema schema = FIDELIS_TRY(make_call_schema(counts.get_snapshot(), options.field_names));
  for (size_t index = 0; index < schema.batches.size(); ++index) {
    FIDELIS_TRY(check_field_layout(counts.get_request(),
                                   *counts.get_snapshot().batches[index].manifest,
                                   schema.batches[index].field_ids));
  }
  return CallScan(client, std::move(counts), std::move(schema));
}

Result<CallScanStats> CallScan::run_scan(const ProcessFunction& process,
                                         const ProgressCallback& progress) {
  ScanResources& resources = client_->get_resources();
  CallThreads threads(resources, counts_.get_request().memory_limit_bytes);
  CallFetcher fetcher(resources, threads.get_pool(), counts_, schema_);
  CallPipeline pipeline(fetcher, counts_, schema_.columns.size(), threads.get_pool(), process);
  const ScopedCancellation cancellation(counts_.get_stop_token(), [&] { fetcher.finish_tasks(); });
  CallScanStats stats;
  stats.counts =
      FIDELIS_TRY(counts_.run_scan(std::bind_front(&CallPipeline::add_alleles, &pipeline), progress,
                                   std::bind_front(&CallFetcher::estimate_carriers, &fetcher)));
  stats.call_count = FIDELIS_TRY(catch_allocation_failure([&] { return pipeline.finish_calls(); }));
  stats.counts.allele_count = pipeline.get_allele_count();
  stats.tasks = fetcher.finish_tasks();
  stats.counts.has_corrupt_reads |= stats.tasks.reads.corrupt_read_count > 0;
  return stats;
}

}  // namespace fidelis
