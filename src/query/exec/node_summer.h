#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <vector>

#include "base/mutex.h"
#include "matrix/matrix_plan.h"
#include "operators/sample_sums_operator.h"
#include "query/exec/batch_query.h"
#include "query/exec/joint_term.h"
#include "query/exec/tile_task_stream.h"
#include "query/output/count/allele_count.h"
#include "query/plan/scan_client.h"

namespace fidelis {

/// What to sum for each selected sample of one batch.
struct BatchTerms {
  /// The records of `listed_terms` and of the evidence.
  BatchQuery query;
  /// Ascending by site key.
  std::vector<ListedTerm> listed_terms;
  /// One per derivation of `query`.
  std::vector<RowWeight> derived_weights;
  /// The rows whose calls need no evidence.
  std::map<std::shared_ptr<const ReferenceCalls>, RowWeight> reference_weights;
  std::vector<JointTerm> joint_terms;
};

/// Accumulates the sums of every selected sample, with one SampleSums task per tile. Thread-safe.
class NodeSummer {
 public:
  /// `snapshot` is that of `request`, and lists the tile slots. All arguments must outlive the
  /// summer. Without `computes_scores` it counts genotypes, and sums FORMAT/DP.
  NodeSummer(ScanClient& scan_client, const ScanRequest& request, const ScanSnapshot& snapshot,
             const MatrixPlan& plan, bool computes_scores);

  /// Takes one element per batch. Blocks. Errors: those of a TaskFuture.
  Status add_terms(std::span<const BatchTerms> terms);

  /// Fails the pending and all later tasks with kCancelled.
  void finish_tasks() { executor_.finish_tasks(); }
  /// Call these two after the last add_terms().
  void add_task_stats(CountStats& stats);
  SampleSums take_sums(size_t batch_index);

 private:
  struct Batch {
    Batch(const ScanBatch& batch, const CallFields& call_fields);

    const CallFields& fields;
    const Result<std::vector<TileSamples>> tiles;
    Mutex mutex;
    SampleSums sums FIDELIS_GUARDED_BY(mutex);
  };

  Status submit_tasks(size_t batch_index, const BatchTerms& terms, const CountTask& task,
                      TileTaskStream& stream);
  Status add_spanning_terms(size_t batch_index, const BatchTerms& terms, const CountTask& task);
  /// Fetches the calls of the records, and sums them here.
  Status add_joint_terms(size_t batch_index, std::span<const JointTerm> terms);

  const ScanSnapshot& snapshot_;
  const bool computes_scores_;
  /// Bounds the tasks of one add_terms() that are in flight, and their results.
  const uint64_t max_pending_bytes_;
  ThreadPool& thread_pool_;
  std::deque<Batch> batches_;
  std::atomic<uint64_t> boundary_bytes_ = 0;
  TaskExecutor executor_;
};

/// Returns the ID of FORMAT/DP, which NodeSummer reads besides the call fields.
std::optional<FieldId> find_summed_depth(const ScanBatch& batch);

}  // namespace fidelis
