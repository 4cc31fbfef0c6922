#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "base/mutex.h"
#include "codec/sparse/carrier_section.h"
#include "executor/task_executor.h"
#include "query/exec/batch_query.h"
#include "query/output/calls/call_schema.h"
#include "query/output/count/count.h"

namespace fidelis {

/// What a CallScan reads of one batch.
struct CallBatch {
  CallBatch(const CountScan& scan, const CallSchema& schema, size_t index);

  size_t batch_index;
  const CallFields& call_fields;
  const FetchedFields& fetched_fields;
  /// Ascending: those of both of the above.
  std::vector<FieldId> field_ids;
  Result<std::vector<TileSamples>> tiles;
};

/// A sparse chunk whose carrier section a scan can use.
struct CarrierChunk {
  const proto::LocatedSparseSlot* located = nullptr;
  /// All of its tiles, as a part of CallBatch::tiles.
  std::span<const TileSamples> tiles;
  /// Owns `section`.
  std::shared_ptr<const SparseIndex> index;
  const SparseSection* section = nullptr;
  CarrierHeader header;
};
/// Those of one site group, in sample order.
using CarrierChunkList = std::shared_ptr<const std::vector<CarrierChunk>>;

/// Chooses the sparse chunks that a scan reads, and keeps the indexes of each batch's latest site
/// groups. A chunk whose index cannot be read is left out. Thread-safe.
class CarrierChunks {
 public:
  /// All arguments must outlive this.
  CarrierChunks(TaskExecutor& executor, const CountScan& scan, std::span<const CallBatch> batches);

  /// Whether the memory limit allows the cells of a page for every chunk of a position.
  bool admits_decoded_pages() const { return admits_decoded_pages_; }

  /// Starts to read the indexes that list_chunks() waits for.
  void prefetch_indexes(size_t batch_index, uint32_t site_group_index) {
    open_site_group(batch_index, site_group_index);
  }
  CarrierChunkList list_chunks(size_t batch_index, uint32_t site_group_index);

  /// A CarrierEstimator. Each page's capacity is divided among its requested sites.
  CarrierEstimates estimate_carriers(std::span<const BatchQuery> queries);

 private:
  struct SiteGroup {
    uint32_t site_group_index = 0;
    std::vector<CarrierChunk> chunks;
    /// By chunk, until `opened` is set.
    std::vector<SparseFuture> index_reads;
    std::once_flag opened;
  };

  std::shared_ptr<SiteGroup> open_site_group(size_t batch_index, uint32_t site_group_index);
  /// `sites` are of one site group. Returns false unless chunks have all of their carriers.
  bool add_estimates(size_t batch_index, std::span<const CountedSite> sites,
                     std::span<uint32_t> estimates);

  TaskExecutor& executor_;
  const CountScan& scan_;
  const std::span<const CallBatch> batches_;
  const bool admits_decoded_pages_;
  Mutex mutex_;
  /// By batch.
  std::vector<std::deque<std::shared_ptr<SiteGroup>>> site_groups_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
