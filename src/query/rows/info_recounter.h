#pragma once

#include <memory>
#include <vector>

#include "operators/info_recount.h"
#include "query/exec/node_counter.h"

namespace fidelis {

/// Gives a scan's blocks the AC, AN and AF that the pending erasure of their batches will store.
/// Thread-safe.
class InfoRecounter {
 public:
  /// `snapshot` must have a `recount_snapshot`. It and `request` must outlive the object.
  InfoRecounter(const ScanResources& resources, const ScanRequest& request,
                const ScanSnapshot& snapshot);

  /// Blocks while the nodes count. Errors: those of Scan::run_scan().
  Status recount_block(RowBlock& block);

  /// Makes running and later calls of recount_block() fail with kCancelled.
  void cancel_counts() { counter_.finish_counting(); }

 private:
  struct RecountedBatch {
    /// Index into RowBlock::batches.
    size_t batch_index = 0;
    proto::CountKeys keys;
    uint32_t required_call_count = 0;
  };

  /// It has its own threads, because all of the scan's may be waiting for counts.
  ScanClient client_;
  /// Without the scan's forced layout, which GT may lack.
  const ScanRequest request_;
  NodeCounter counter_;
  std::vector<RecountedBatch> batches_;
};

}  // namespace fidelis
