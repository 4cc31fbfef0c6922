#include "ingest/tile_pipeline.h"

#include <algorithm>
#include <future>

#include "model/position_major_version.h"
#include "model/stripe_record.h"

namespace fidelis {
namespace {

/// Reading and parity have serial steps, so they go first, and these long tasks fill the other
/// threads. Tiles precede segments, so that stripes are written while input is encoded.
constexpr Duration kTileDeferral = 1min;
constexpr Duration kSegmentDeferral = 1h;
/// More segment tasks than this, or than one per sample group, would only take memory.
constexpr size_t kSegmentTasksPerThread = 2;

Error make_cancellation_error() { return {ErrorCode::kCancelled, "the ingest has ended"}; }

}  // namespace

struct TilePipeline::OpenTile {
  TileSchema schema;
  proto::Slot slot;
  /// Set by the task of the first segment, which starts before the tasks that wait for it.
  std::promise<Result<TileEncoder>> encoder_promise;
  std::shared_future<Result<TileEncoder>> encoder = encoder_promise.get_future();
  size_t submitted_segment_count = 0;
  std::vector<ByteSource> segments;
};

TilePipeline::TilePipeline(size_t sample_group_count, const MemoryPlan& memory,
                           TileConsumer consumer, SpillStore& store, ThreadPool& thread_pool)
    : sample_group_count_(sample_group_count),
      consumer_(std::move(consumer)),
      storage_(store.get_storage()),
      min_segment_cost_(memory.segment_bytes /
                        std::max(sample_group_count, kSegmentTasksPerThread * memory.thread_count)),
      thread_pool_(thread_pool),
      tile_tasks_(
          thread_pool_, sample_group_count + (4 * size_t{memory.thread_count}),
          [this](GroupOutput output) { return consume_output(std::move(output)); }, kTileDeferral),
      segment_tasks_(
          thread_pool_, memory.segment_bytes,
          [](const Continuation& continuation) { return continuation(); }, kSegmentDeferral) {}

Status TilePipeline::add_segment(const TileSchema& schema,
                                 const std::shared_ptr<const InputSegment>& segment) {
  for (size_t group = 0; group < sample_group_count_; ++group)
    FIDELIS_TRY(submit_segment(group, schema, segment));
  return {};
}

Status TilePipeline::end_site_group(const TileSchema& schema,
                                    const std::shared_ptr<const InputSegment>& last_segment,
                                    std::shared_ptr<SiteGroupBuilder> sites) {
  FIDELIS_TRY(submit_continuation([this, sites = std::move(sites)] {
    return tile_tasks_.submit_task(
        1, [sites]() -> Result<GroupOutput> { return FIDELIS_TRY(sites->finish_group()); });
  }));
  for (size_t group = 0; group < sample_group_count_; ++group) {
    if (last_segment != nullptr) FIDELIS_TRY(submit_segment(group, schema, last_segment));
    FIDELIS_TRY(submit_continuation([this, tile = std::move(open_tiles_[group])] {
      return tile_tasks_.submit_task(1, [this, tile] { return build_tile(*tile); });
    }));
  }
  open_tiles_.clear();
  ++site_group_index_;
  return {};
}

Status TilePipeline::consume_finished() {
  FIDELIS_TRY(segment_tasks_.consume_finished());
  return tile_tasks_.consume_finished();
}

Status TilePipeline::consume_all() {
  FIDELIS_TRY(segment_tasks_.consume_all());
  return tile_tasks_.consume_all();
}

Status TilePipeline::submit_segment(size_t sample_group, const TileSchema& schema,
                                    const std::shared_ptr<const InputSegment>& segment) {
  if (sample_group == open_tiles_.size()) {
    proto::Slot& slot = open_tiles_.emplace_back(std::make_shared<OpenTile>(schema))->slot;
    slot.set_kind(proto::SLOT_KIND_TILE);
    slot.set_site_group_index(site_group_index_);
    slot.set_sample_group_index(sample_group);
  }
  const std::shared_ptr<OpenTile> tile = open_tiles_[sample_group];
  const bool is_first = tile->submitted_segment_count++ == 0;
  return segment_tasks_.submit_task(
      std::max(segment->get_memory_size() / sample_group_count_, min_segment_cost_),
      [this, tile, segment, is_first]() -> Result<Continuation> {
        return [this, tile, bytes = FIDELIS_TRY(encode_segment(*tile, *segment, is_first))] {
          tile->segments.push_back(bytes);
          return tile_tasks_.consume_finished();
        };
      });
}

Result<ByteSource> TilePipeline::encode_segment(OpenTile& tile, const InputSegment& segment,
                                                bool is_first) {
  const Result<CellBlock> cells = stop_source_.stop_requested()
                                      ? make_cancellation_error()
                                      : segment.load_cells(tile.slot.sample_group_index());
  if (is_first) {
    tile.encoder_promise.set_value(cells ? TileEncoder::create_encoder(tile.schema, *cells)
                                         : cells.get_error());
  }
  if (!cells) return cells.get_error();
  // Each thread needs a copy of the future.
  const TileEncoder encoder = FIDELIS_TRY(Result(std::shared_future(tile.encoder).get()));
  return encoder.encode_segment(*cells, storage_);
}

Status TilePipeline::submit_continuation(Continuation continuation) {
  segment_tasks_.add_result(std::move(continuation));
  return segment_tasks_.consume_finished();
}

Result<TilePipeline::GroupOutput> TilePipeline::build_tile(OpenTile& tile) {
  if (stop_source_.stop_requested()) return make_cancellation_error();
  EncodedTile encoded = FIDELIS_TRY(
      tile.encoder.get()->build_tile(std::move(tile.segments), storage_, &thread_pool_));
  proto::Slot& slot = tile.slot;
  slot.set_cell_digest(encoded.cell_digest.serialize_bytes());
  set_content(encoded.sample_major, *slot.mutable_primary());
  reset_position_major_chunk(encoded.estimated_position_major_bytes, slot);
  slot.set_is_secondary_partial(
      !std::ranges::all_of(tile.schema.fields, &FieldSpec::is_position_major));
  return PendingChunk{std::move(slot), std::move(encoded.sample_major_chunk)};
}

Status TilePipeline::consume_output(GroupOutput output) const {
  if (auto* tile = std::get_if<PendingChunk>(&output))
    return consumer_.consume_tile(std::move(*tile));
  return consumer_.consume_site_group(std::get<FinishedSiteGroup>(std::move(output)));
}

}  // namespace fidelis
