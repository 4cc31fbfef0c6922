#pragma once

#include <memory>
#include <vector>

#include "ingest/geometry.h"
#include "ingest/size_estimator.h"
#include "ingest/tile_pipeline.h"

namespace fidelis {

/// Cuts records into site groups and segments, and has a TilePipeline encode them. The output
/// does not depend on thread timing. Not thread-safe.
class BatchEncoder {
 public:
  /// `store` holds the encoded segments and the tiles, and `cell_store` the cells that exceed the
  /// memory plan. They and `thread_pool` must outlive the encoder.
  BatchEncoder(const GeometryParameters& geometry, uint32_t sample_group_count,
               const MemoryPlan& memory, TileConsumer consumer, SpillStore& store,
               SpillStore& cell_store, ThreadPool& thread_pool);

  const std::vector<uint32_t>& get_sample_group_starts() const { return sample_group_starts_; }

  /// `fields` is indexed by FieldId, and may grow between calls. Blocks while the stages are full.
  /// An empty `records` ends the input, and waits until everything is consumed.
  Status add_records(const RecordBlocks& records, std::vector<FieldSpec> fields);

 private:
  Status add_block(AssembledBlock records);
  Status add_new_fields(const CellBlock& cells);
  Status submit_segment();
  Status end_site_group();

  const std::vector<uint32_t> sample_group_starts_;
  const size_t max_segment_memory_bytes_;
  /// Of the uncompressed cells that one thread encodes: one segment of one tile.
  const size_t max_task_bytes_;
  size_t task_bytes_ = 0;
  /// Of the decoded sites of the current group, whose site chunk is built in memory.
  size_t site_bytes_ = 0;
  SpillStore& cell_store_;
  ThreadPool& thread_pool_;
  /// Has the fields that any record has had so far.
  TileSchema schema_;
  BlockAssembler assembler_;
  SizeEstimator estimator_;
  SiteGroupCutter cutter_;
  TilePipeline pipeline_;

  // The current site group and segment; null while they are empty.
  std::shared_ptr<SiteGroupBuilder> sites_;
  std::shared_ptr<InputSegment> segment_;
};

}  // namespace fidelis
