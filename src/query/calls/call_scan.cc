#include "query/calls/call_scan.h"

#include <algorithm>
#include <deque>
#include <utility>

#include "base/allocation_failure.h"
#include "base/task_future.h"
#include "executor/scan_resources.h"

namespace fidelis {
namespace {

/// Several fetches are in flight, so that the nodes work while the client formats.
constexpr unsigned kMaxPendingFetchCount = 4;
/// A fetch holds its cells up to four times: compressed, by tile, joined and remapped. Together the
/// fetches get half of the memory limit.
constexpr uint64_t kFetchLimitDivisor = uint64_t{2} * 4 * kMaxPendingFetchCount;
/// The codec units at both ends of a fetch are decoded twice, so it should span many.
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

/// Cuts the alleles into fetches, and their calls into blocks, both of a bounded size.
class CallPipeline {
 public:
  CallPipeline(CallFetcher& fetcher, size_t column_count, uint64_t memory_limit_bytes,
               ThreadPool& thread_pool, const CallScan::ProcessFunction& process)
      : fetcher_(fetcher),
        record_overhead_bytes_(kRecordOverheadBytes + (column_count * kColumnOverheadBytes)),
        max_fetch_bytes_(std::min(memory_limit_bytes / kFetchLimitDivisor, kMaxFetchBytes)),
        max_block_count_(std::min(memory_limit_bytes / 8 / kCallBlockBytes,
                                  uint64_t{2} * thread_pool.get_max_thread_count())),
        thread_pool_(thread_pool),
        process_(process),
        fetch_pool_(kMaxPendingFetchCount) {}

  ~CallPipeline() {
    for (const auto& block : blocks_) block.wait();
  }

  Status add_alleles(std::span<const AlleleCount> alleles) {
    for (const AlleleCount& allele : alleles) {
      open_rows_.push_back(allele);
      for (const CarrierRecord& record : allele.records) {
        open_fetch_bytes_ += record_overhead_bytes_ +
                             (record.carrier_count * (sizeof(uint32_t) + record.cell_size_bytes));
      }
      if (open_fetch_bytes_ < max_fetch_bytes_) continue;
      start_fetch();
      if (fetches_.size() == kMaxPendingFetchCount) FIDELIS_TRY(finish_fetch());
    }
    return {};
  }

  /// Returns the number of calls delivered in all.
  Result<uint64_t> finish_calls() {
    start_fetch();
    while (!fetches_.empty()) FIDELIS_TRY(finish_fetch());
    FIDELIS_TRY(finish_blocks(0));
    return call_count_;
  }

 private:
  template <typename Value>
  static Value take_first_result(std::deque<std::future<Value>>& futures) {
    std::future<Value> future = std::move(futures.front());
    futures.pop_front();
    return catch_allocation_failure([&] { return future.get(); });
  }

  void start_fetch() {
    open_fetch_bytes_ = 0;
    fetches_.push_back(start_task<Result<FetchedCalls>>(
        fetch_pool_, [this, rows = std::exchange(open_rows_, {})]() mutable {
          return fetcher_.fetch_calls(std::move(rows));
        }));
  }

  Status finish_fetch() {
    const auto fetched =
        std::make_shared<const FetchedCalls>(FIDELIS_TRY(take_first_result(fetches_)));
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
    return runs.empty() ? Status() : start_block(fetched, std::move(runs));
  }

  Status start_block(const std::shared_ptr<const FetchedCalls>& owner, std::vector<CallRun> runs) {
    blocks_.push_back(start_task<Result<Scan::ConsumeFunction>>(
        thread_pool_, [this, owner, runs = std::move(runs)] { return process_(runs); }));
    return finish_blocks(max_block_count_);
  }

  Status finish_blocks(size_t remaining_count) {
    while (blocks_.size() > remaining_count) {
      const Scan::ConsumeFunction consume = FIDELIS_TRY(take_first_result(blocks_));
      FIDELIS_TRY(consume());
    }
    return {};
  }

  CallFetcher& fetcher_;
  const uint64_t record_overhead_bytes_;
  const uint64_t max_fetch_bytes_;
  const uint64_t max_block_count_;
  ThreadPool& thread_pool_;
  const CallScan::ProcessFunction& process_;
  std::vector<AlleleCount> open_rows_;
  uint64_t open_fetch_bytes_ = 0;
  std::deque<std::future<Result<FetchedCalls>>> fetches_;
  std::deque<std::future<Result<Scan::ConsumeFunction>>> blocks_;
  uint64_t call_count_ = 0;
  /// Its threads mostly wait for the nodes.
  ThreadPool fetch_pool_;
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
  CallFetcher fetcher(resources, counts_, schema_);
  CallPipeline pipeline(fetcher, schema_.columns.size(), counts_.get_request().memory_limit_bytes,
                        *resources.options.thread_pool, process);
  CallScanStats stats;
  stats.counts = FIDELIS_TRY(
      counts_.run_scan(std::bind_front(&CallPipeline::add_alleles, &pipeline), progress));
  stats.call_count = FIDELIS_TRY(pipeline.finish_calls());
  stats.tasks = fetcher.finish_tasks();
  stats.counts.has_withdrawn_samples |= stats.tasks.reads.has_withdrawn_samples;
  return stats;
}

}  // namespace fidelis
