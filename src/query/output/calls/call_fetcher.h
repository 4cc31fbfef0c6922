#pragma once

#include <span>
#include <vector>

#include "executor/task_executor.h"
#include "query/exec/tile_task_stream.h"
#include "query/output/calls/call_schema.h"
#include "query/output/count/count.h"

namespace fidelis {

/// The carriers of one allele in one batch.
struct BatchCalls {
  /// Only its contig and allele are meaningful.
  const AlleleCount* row = nullptr;
  const CarrierRecord* record = nullptr;
  const ScanBatch* batch = nullptr;
  /// Ascending indexes into ScanBatch::sample_names.
  std::span<const uint32_t> sample_indexes;
  /// Per CallColumn, one cell for each carrier, with the alleles of a split row. The cells have no
  /// bytes where the record lacks the field. Empty without a carrier.
  std::span<const FieldCells> columns;
  /// As in the batch's manifest.
  bool has_phase_prefixes = false;
};

/// What the BatchCalls of one site group point to.
struct CallStorage {
  Buffer joined_cells;
  ScratchArena split_cells;
  std::vector<FieldCells> columns;
};

/// The calls of consecutive alleles.
struct FetchedCalls {
  std::vector<AlleleCount> rows;
  /// By row, and then by batch.
  std::vector<BatchCalls> calls;
  std::vector<CallStorage> storage;
};

/// Fetches calls with one Calls task per tile, and joins the results. Thread-safe.
class CallFetcher {
 public:
  /// All arguments must outlive the fetcher.
  CallFetcher(ScanResources& resources, ThreadPool& thread_pool, const CountScan& scan,
              const CallSchema& schema);

  /// `rows` come from the scan. Blocks. Errors: those of a TaskFuture; kFailedPrecondition for a
  /// field that cannot be remapped.
  Result<FetchedCalls> fetch_calls(std::vector<AlleleCount> rows);

  /// As TaskExecutor::finish_tasks().
  const TaskStats& finish_tasks() { return executor_.finish_tasks(); }

 private:
  struct SiteGroupCalls;

  Status submit_tasks(SiteGroupCalls& group, CallStorage& storage, size_t partition_index,
                      TileTaskStream& stream);
  Status join_results(SiteGroupCalls& group, CallStorage& storage) const;

  const CountScan& scan_;
  const CallSchema& schema_;
  ThreadPool& thread_pool_;
  /// By batch.
  std::vector<Result<std::vector<TileSamples>>> tiles_;
  TaskExecutor executor_;
};

}  // namespace fidelis
