#pragma once

#include <atomic>
#include <vector>

#include "executor/task_executor.h"
#include "query/exec/batch_query.h"
#include "query/exec/chunk_counts.h"
#include "query/exec/tile_task_stream.h"
#include "query/output/count/allele_count.h"
#include "query/output/count/sample_groups.h"
#include "query/plan/scan_client.h"

namespace fidelis {

/// Counts sites and derivations from counts chunks, and what they cannot answer with one Counts
/// task per tile. Thread-safe.
class NodeCounter {
 public:
  /// `snapshot` is that of `request`, and lists the tile slots.
  /// The first three arguments must outlive the counter.
  NodeCounter(ScanClient& scan_client, const ScanRequest& request, const ScanSnapshot& snapshot,
              bool lists_carriers);

  /// Returns a limit that holds for every tile. Its get_max_row_count() is the most rows that one
  /// count_batches() of `groups` may have derivations for.
  GroupTallyLimit find_tally_limit(const CountedGroups& groups) const;

  /// Takes and returns one element per batch. Blocks.
  Result<std::vector<BatchCounts>> count_batches(std::span<const BatchQuery> queries,
                                                 const CountedGroups& groups = {});

  /// Call it after the last count_batches().
  CountStats finish_counting();
  /// The same, as TaskExecutor::finish_tasks().
  const TaskStats& finish_tasks() { return executor_.finish_tasks(); }

  /// Replaces the unmasked fields of the batch's header. Call it before counting.
  void set_call_fields(size_t batch_index, const CallFields& fields);
  /// For the recount after a withdrawal, which no stored value may block. Call it before counting.
  void skip_unreadable_calls();

 private:
  struct BatchTiles {
    CallFields fields;
    std::vector<FieldId> field_ids;
    Result<std::vector<TileSamples>> samples;
  };

  BatchCounts make_zero_counts(const BatchQuery& query, size_t group_count) const;
  /// Sets what counts chunks can of `counts`. All three have one element per batch.
  Result<std::vector<ChunkCounts>> count_chunks(std::span<const BatchQuery> queries,
                                                std::span<BatchCounts> counts);
  /// The stream adds the results to `counts` in sample order, which is the order of the carriers.
  Status submit_count_tasks(size_t batch_index, const CountTask& task,
                            const SampleSubsets& batch_groups, BatchCounts& counts,
                            TileTaskStream& stream);
  /// Fetches the evidence of `task`, which no single tile has, and counts its derivations here.
  Status count_spanning_task(size_t batch_index, const CountTask& task,
                             const SampleSubsets& batch_groups, BatchCounts& counts);

  const ScanSnapshot& snapshot_;
  const bool lists_carriers_;
  /// Bounds the tasks of one count_batches() that are in flight, and their results.
  const uint64_t max_pending_bytes_;
  ThreadPool& thread_pool_;
  std::vector<BatchTiles> batches_;
  std::atomic<uint64_t> boundary_bytes_ = 0;
  std::atomic<uint64_t> chunk_site_count_ = 0;
  TaskExecutor executor_;
};

}  // namespace fidelis
