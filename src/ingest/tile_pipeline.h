#pragma once

#include <memory>
#include <stop_token>
#include <variant>
#include <vector>

#include "base/task_window.h"
#include "ingest/ingest_options.h"
#include "ingest/input_segment.h"
#include "ingest/site_group_builder.h"
#include "ingest/stripe_packer.h"

namespace fidelis {

/// These run on the thread that calls the pipeline. Each site group is followed by its tiles; the
/// slots have no interval.
struct TileConsumer {
  std::function<Status(FinishedSiteGroup)> consume_site_group;
  std::function<Status(PendingChunk)> consume_tile;
};

/// Encodes each segment of each tile as one task, and then joins and verifies each tile as one.
/// The methods block while too many tasks are waiting, and return the first error of any task.
/// Not thread-safe.
class TilePipeline {
 public:
  /// `store` holds the encoded segments and the tiles. It and `thread_pool` must outlive the
  /// pipeline, whose tasks yield to the others of the pool.
  TilePipeline(size_t sample_group_count, const MemoryPlan& memory, TileConsumer consumer,
               SpillStore& store, ThreadPool& thread_pool);
  ~TilePipeline() { stop_source_.request_stop(); }

  /// Whether the current site group has had a segment, which has fixed its schema.
  bool has_open_tiles() const { return !open_tiles_.empty(); }

  /// `segment` has kSegmentSiteCount sites.
  Status add_segment(const TileSchema& schema, const std::shared_ptr<const InputSegment>& segment);
  /// `last_segment` may be shorter, or null.
  Status end_site_group(const TileSchema& schema,
                        const std::shared_ptr<const InputSegment>& last_segment,
                        std::shared_ptr<SiteGroupBuilder> sites);

  Status consume_finished();
  Status consume_all();

 private:
  struct OpenTile;
  /// What to do with the result of a segment task, in the order of submission.
  using Continuation = std::function<Status()>;
  using GroupOutput = std::variant<FinishedSiteGroup, PendingChunk>;

  Status submit_segment(size_t sample_group, const TileSchema& schema,
                        const std::shared_ptr<const InputSegment>& segment);
  Result<ByteSource> encode_segment(OpenTile& tile, const InputSegment& segment, bool is_first);
  /// Queues `continuation` behind the segments that have been submitted.
  Status submit_continuation(Continuation continuation);
  Result<GroupOutput> build_tile(OpenTile& tile);
  Status consume_output(GroupOutput output) const;

  const size_t sample_group_count_;
  const TileConsumer consumer_;
  const ByteStorage storage_;
  uint32_t site_group_index_ = 0;
  std::vector<std::shared_ptr<OpenTile>> open_tiles_;

  std::stop_source stop_source_;
  const size_t min_segment_cost_;
  ThreadPool& thread_pool_;
  TaskWindow<GroupOutput> tile_tasks_;
  TaskWindow<Continuation> segment_tasks_;
};

}  // namespace fidelis
