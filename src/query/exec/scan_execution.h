#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/ordered_stage.h"
#include "executor/event_loop.h"
#include "executor/scan_resources.h"
#include "matrix/record_schema.h"
#include "query/exec/pipeline/block_window.h"
#include "query/exec/pipeline/row_queue.h"
#include "query/exec/pipeline/scan_limits.h"
#include "query/exec/scan.h"
#include "query/exec/scan_plan.h"

namespace fidelis {

class FieldRedactor;
class InfoRecounter;
class PrivateSiteFinder;

/// A block that has been processed and awaits the consumer.
struct BlockResult {
  /// One per part of split_block().
  std::vector<Scan::ConsumeFunction> consume_functions;
  /// From BlockWindow::add_block().
  std::shared_ptr<void> reservation;
  uint64_t row_count = 0;
  uint64_t site_count = 0;
  uint64_t cell_count = 0;
  double decode_seconds = 0;
  double process_seconds = 0;
};

/// The implementation of Scan. A control thread fetches bytes and cuts blocks, the pool decodes
/// and processes them, and the calling thread consumes them. So a consumer that blocks delays
/// neither the prefetch nor the reaction to a failed node.
class ScanExecution {
 public:
  static Result<std::unique_ptr<ScanExecution>> create_execution(ScanResources& resources,
                                                                 ScanPlan plan);

  const ScanSnapshot& get_snapshot() const { return snapshot_; }
  const ScanRequest& get_request() const { return request_; }
  const ScanStats& get_stats() const { return stats_; }
  uint64_t estimate_site_count(size_t batch_index) const;
  double estimate_stored_site_size(size_t batch_index) const;
  uint64_t count_span_sites(size_t batch_index) const;
  double estimate_stored_unit_size(size_t batch_index) const;
  Result<std::vector<SelectedSiteSizes>> measure_selected_sites() const;
  Result<MemoryTerm> measure_context() const;
  void set_memory_limit(uint64_t limit_bytes) { plan_.request.memory_limit_bytes = limit_bytes; }
  uint64_t count_regions() const;
  void pack_genotypes(std::span<const CallFields> fields);
  void omit_cell_columns();
  void set_region_probe(Scan::RegionProbe probe) { region_probe_ = std::move(probe); }
  Status run_pipeline(const Scan::ProcessFunction& process, const ProgressCallback& progress);
  /// Thread-safe.
  void stop_scan(const Error& error);

 private:
  ScanExecution(ScanResources& resources, ScanPlan plan);

  /// Plans the batches again if the probe narrows the regions.
  Status run_region_probe();
  /// Stops the scan if `function` fails to allocate memory. Returns its CPU seconds.
  template <typename Function>
  double run_stage(const Function& function);
  /// Sets `private_pool_` if the memory limit has no room for all of the client's threads. Returns
  /// the reservation of its threads.
  std::shared_ptr<void> create_private_pool();
  ThreadPool& get_block_pool() const {
    return private_pool_ ? *private_pool_ : *resources_.options.thread_pool;
  }
  void run_control_thread(const Scan::ProcessFunction& process);
  void submit_block(BlockSlices slices, const Scan::ProcessFunction& process);
  Result<BlockResult> run_block(uint64_t sequence_number, BlockSlices slices,
                                const Scan::ProcessFunction& process) const;
  /// Adds the block of `slices` to `result`, unless it has no row.
  Status process_block(uint64_t sequence_number, BlockSlices slices,
                       const Scan::ProcessFunction& process, BlockResult& result) const;
  /// These two also run the scan's tasks, while other scans' callbacks stall the pool.
  std::optional<Result<BlockResult>> take_result();
  void drain_tasks();
  void consume_results(const ProgressCallback& progress);

  ScanResources& resources_;
  ScanPlan plan_;
  const ScanRequest& request_ = plan_.request;
  const ScanSnapshot& snapshot_ = plan_.snapshot;
  /// By batch.
  std::vector<RecordSchema> schemas_;
  std::vector<BatchPlan> plans_;
  Scan::RegionProbe region_probe_;
  std::stop_source probe_stop_source_;
  /// `plans_` point into it.
  std::optional<RegionSet> probed_regions_;
  /// Null unless the scan runs and has a ScanSnapshot::recount_snapshot.
  std::shared_ptr<InfoRecounter> recounter_;
  /// The same for a ScanSnapshot::usage_snapshot.
  std::shared_ptr<FieldRedactor> redactor_;
  /// The same for a batch with private records.
  std::shared_ptr<PrivateSiteFinder> private_finder_;
  /// A block that it leaves without rows gets no sequence number, so the next block waits for one
  /// that may be such.
  std::atomic<bool> has_undecided_block_ = false;
  std::atomic<uint64_t> empty_block_count_ = 0;
  ScanLimits limits_;
  std::unique_ptr<ThreadPool> private_pool_;
  const std::shared_ptr<EventLoop> loop_ = std::make_shared<EventLoop>();
  /// Its status is the outcome of the scan.
  OrderedStage<BlockResult> blocks_;
  bool has_run_ = false;
  std::atomic<uint64_t> estimated_site_count_ = 0;
  /// The control thread writes the figures of the reads, and the calling thread the others.
  ScanStats stats_;

  BlockWindow window_{limits_};
  /// Per batch, the bytes of the slab that the latest block ends in. For the control thread.
  std::vector<uint64_t> slab_sizes_;
};

}  // namespace fidelis
