#pragma once

#include <atomic>
#include <memory>
#include <variant>
#include <vector>

#include "client/ingest/geometry.h"
#include "client/ingest/ingest_options.h"
#include "client/ingest/memory_budget.h"
#include "client/ingest/site_group_builder.h"
#include "client/ingest/stripe_packer.h"
#include "client/ingest/task_window.h"

namespace fidelis {

struct BatchEncoderOptions {
  GeometryParameters geometry;
  MemoryPlan memory;
  /// These run on the thread that calls the encoder. Each site group is followed by its tiles; the
  /// slots have no interval.
  std::function<Status(FinishedSiteGroup)> consume_site_group;
  std::function<Status(PendingChunk)> consume_tile;
};

/// Turns records into tiles and site groups in two parallel stages: blocks of sites are compressed
/// as they arrive, and a tile is built from its blocks once its site group has ended. The output
/// does not depend on thread timing. Not thread-safe.
class BatchEncoder {
 public:
  /// `store` holds the blocks and the tiles, and must outlive the encoder.
  BatchEncoder(BatchEncoderOptions options, SpillStore& store);
  ~BatchEncoder();

  const std::vector<uint32_t>& get_sample_group_starts() const { return sample_group_starts_; }

  /// `fields` is indexed by FieldId, and may grow between calls. Blocks while the stages are full.
  /// An empty `records` ends the input, and waits until everything is consumed.
  Status add_records(const RecordBlocks& records, std::vector<FieldSpec> fields);

 private:
  struct EncodedBlock {
    AssembledBlock records;
    /// By sample group.
    std::vector<StoredBytes> parts;
  };
  using GroupOutput = std::variant<FinishedSiteGroup, PendingChunk>;

  size_t get_sample_group_count() const { return sample_group_starts_.size() - 1; }
  Result<EncodedBlock> encode_block(const TileSchema& schema, AssembledBlock records);
  Status add_to_site_group(EncodedBlock block);
  Status end_site_group();
  Result<GroupOutput> encode_tile(const TileSchema& schema, proto::Slot slot,
                                  std::vector<StoredBytes> parts);
  Status consume_output(GroupOutput output) const;

  const BatchEncoderOptions options_;
  SpillStore& store_;
  const std::vector<uint32_t> sample_group_starts_;
  std::shared_ptr<const TileSchema> schema_;
  BlockAssembler assembler_;
  SiteGroupCutter cutter_;

  // The current site group; `sites_` is null while it is empty.
  uint32_t site_group_index_ = 0;
  std::shared_ptr<SiteGroupBuilder> sites_;
  std::vector<std::vector<StoredBytes>> tile_parts_;

  std::atomic<bool> is_stopping_ = false;
  MemoryBudget tile_budget_;
  /// Separate pools, because tile tasks wait for memory and for pages.
  ThreadPool block_pool_;
  ThreadPool tile_pool_;
  TaskWindow<EncodedBlock> block_tasks_;
  TaskWindow<GroupOutput> tile_tasks_;
};

/// Returns the record of a chunk without a location.
proto::Chunk describe_chunk(const ChunkSummary& summary);

}  // namespace fidelis
