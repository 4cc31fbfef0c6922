#include "query/output/calls/call_scan.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/allocation_failure.h"
#include "base/large_allocator.h"
#include "base/scoped_cancellation.h"
#include "base/task_window.h"
#include "executor/scan_resources.h"
#include "query/exec/memory_limit_check.h"

namespace fidelis {
namespace {

/// Several fetches are in flight, so that the nodes work while the client formats.
constexpr unsigned kMaxPendingFetchCount = 4;
/// A fetch holds its cells up to four times: compressed, by tile, joined and remapped. Together the
/// fetches get half of the memory limit.
constexpr uint64_t kFetchLimitDivisor = uint64_t{2} * 4 * kMaxPendingFetchCount;
/// The client formats one fetch while the next arrives, so a gene's cells should take several. But
/// each has a task per tile, and decodes the codec units at its ends again.
constexpr uint64_t kFetchCellBytesPerTile = 64 << 10;
constexpr uint64_t kMinFetchCellBytes = 6 << 20;
/// Writing the output takes the longest, so the first fetches are smaller and start it early.
constexpr uint64_t kFirstFetchDivisor = 4;
constexpr uint64_t kMaxFetchBytes = 64 << 20;
/// About the size of a row's or a record's structures, and of each of its columns.
constexpr uint64_t kRecordOverheadBytes = 256;
constexpr uint64_t kColumnOverheadBytes = 32;

/// Returns about the size of one call's line.
uint64_t estimate_output_bytes(const BatchCalls& calls) {
  uint64_t size_bytes =
      32 + calls.row->allele.reference.size() + calls.row->allele.alternate.size();
  for (const FieldCells& column : calls.columns)
    size_bytes += 2 + (2 * column.shape.get_cell_size());
  return size_bytes;
}

uint64_t choose_fetch_cell_size(const ScanSnapshot& snapshot) {
  uint64_t tile_count = 0;
  for (const ScanBatch& batch : snapshot.batches)
    tile_count += batch.manifest->sample_group_starts_size() - 1;
  return std::max(tile_count * kFetchCellBytesPerTile, kMinFetchCellBytes);
}

/// The client's pool, or a smaller one as in ScanExecution::create_private_pool().
class CallThreads {
 public:
  CallThreads(ScanResources& resources, uint64_t memory_limit_bytes)
      : shared_pool_(*resources.options.thread_pool) {
    const unsigned max_thread_count = shared_pool_.get_max_thread_count();
    const unsigned thread_count =
        limit_thread_count(max_thread_count, memory_limit_bytes / (is_mimalloc_linked() ? 1 : 2));
    if (thread_count == max_thread_count || memory_limit_bytes < kMinProcessLimitBytes) return;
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
        record_overhead_bytes_(kRecordOverheadBytes + (column_count * kColumnOverheadBytes)),
        max_fetch_bytes_(
            std::min(scan.get_request().memory_limit_bytes / kFetchLimitDivisor, kMaxFetchBytes)),
        max_fetch_cell_bytes_(choose_fetch_cell_size(scan.get_snapshot())),
        fetch_cell_bytes_(max_fetch_cell_bytes_ / kFirstFetchDivisor),
        process_(process),
        blocks_(thread_pool,
                std::min(scan.get_request().memory_limit_bytes / 8 / kCallBlockBytes,
                         uint64_t{2} * thread_pool.get_max_thread_count()),
                [](const Scan::ConsumeFunction& consume) { return consume(); }) {}

  Status add_alleles(std::span<const AlleleCount> alleles) {
    for (const AlleleCount& allele : alleles) {
      open_rows_.push_back(allele);
      open_record_bytes_ += (allele.records.size() * record_overhead_bytes_) +
                            allele.allele.reference.size() + allele.allele.alternate.size();
      for (const CarrierRecord& record : allele.records)
        open_cell_bytes_ += record.carrier_count * (sizeof(uint32_t) + record.cell_size_bytes);
      if (open_cell_bytes_ >= fetch_cell_bytes_ ||
          open_cell_bytes_ + open_record_bytes_ >= max_fetch_bytes_) {
        FIDELIS_TRY(start_fetch());
      }
    }
    return fetches_.consume_finished();
  }

  /// Returns the number of calls delivered in all.
  Result<uint64_t> finish_calls() {
    FIDELIS_TRY(start_fetch());
    FIDELIS_TRY(fetches_.consume_all());
    FIDELIS_TRY(blocks_.consume_all());
    return call_count_;
  }

 private:
  Status start_fetch() {
    open_cell_bytes_ = open_record_bytes_ = 0;
    fetch_cell_bytes_ = std::min(2 * fetch_cell_bytes_, max_fetch_cell_bytes_);
    return fetches_.submit_task(1, [this, rows = std::exchange(open_rows_, {})]() mutable {
      return fetcher_.fetch_calls(std::move(rows));
    });
  }

  Status cut_blocks(FetchedCalls fetched_calls) {
    const auto fetched = std::make_shared<const FetchedCalls>(std::move(fetched_calls));
    std::vector<CallRun> runs;
    uint64_t block_bytes = 0;
    for (const BatchCalls& calls : fetched->calls) {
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
  const uint64_t record_overhead_bytes_;
  const uint64_t max_fetch_bytes_;
  const uint64_t max_fetch_cell_bytes_;
  uint64_t fetch_cell_bytes_;
  const CallScan::ProcessFunction& process_;
  std::vector<AlleleCount> open_rows_;
  uint64_t open_cell_bytes_ = 0;
  uint64_t open_record_bytes_ = 0;
  uint64_t call_count_ = 0;
  TaskWindow<Scan::ConsumeFunction> blocks_;
  /// Its threads mostly wait for the nodes.
  ThreadPool fetch_pool_{kMaxPendingFetchCount};
  TaskWindow<FetchedCalls> fetches_{fetch_pool_, kMaxPendingFetchCount,
                                    std::bind_front(&CallPipeline::cut_blocks, this)};
};

}  // namespace

Result<CallScan> CallScan::open_scan(ScanClient& client, ScanRequest request,
                                     const CallScanOptions& options) {
  CountScan counts = FIDELIS_TRY(CountScan::open_scan(
      client, std::move(request),
      {.is_non_reference_only = true, .matrix = options.matrix, .locates_calls = true}));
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
  stats.counts = FIDELIS_TRY(
      counts_.run_scan(std::bind_front(&CallPipeline::add_alleles, &pipeline), progress));
  stats.call_count = FIDELIS_TRY(catch_allocation_failure([&] { return pipeline.finish_calls(); }));
  stats.tasks = fetcher.finish_tasks();
  stats.counts.has_corrupt_reads |= stats.tasks.reads.corrupt_read_count > 0;
  return stats;
}

}  // namespace fidelis
