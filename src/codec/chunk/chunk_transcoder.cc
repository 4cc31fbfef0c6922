#include "codec/chunk/chunk_transcoder.h"

#include "base/thread_pool.h"
#include "codec/chunk/model_choice.h"
#include "codec/chunk/segment_encoder.h"
#include "codec/simd/scratch_memory.h"

namespace fidelis::codec {
namespace {

static_assert(kSegmentSiteCount % kMaxUnitSiteCount == 0);

/// Calls `visit` with each decoded segment.
Status visit_segments(const TileSource& source, ThreadPool* thread_pool,
                      const std::function<Status(uint32_t, const CellBlock&)>& visit) {
  const auto visit_segment = [&](size_t index) -> Status {
    const ScratchScope scratch_scope;
    return visit(index, FIDELIS_TRY(source.decode_segment(index)));
  };
  const ScratchScope scratch_scope;
  if (thread_pool != nullptr)
    return thread_pool->run_parallel(source.get_segment_count(), visit_segment);
  for (uint32_t index = 0; index < source.get_segment_count(); ++index)
    FIDELIS_TRY(visit_segment(index));
  return {};
}

}  // namespace

ChunkHeader derive_header(const ChunkHeader& tile, Layout layout) {
  ChunkHeader header = tile;
  header.layout = layout;
  if (layout == Layout::kPositionMajor) {
    header.has_all_fields = std::erase_if(header.fields, [](const ChunkField& field) {
                              return !field.is_position_major;
                            }) == 0;
  }
  header.complete_geometry();
  return header;
}

Result<ChunkWriter> transcode_segments(const TileSource& source, ChunkHeader header,
                                       const ByteStorage& storage, ThreadPool* thread_pool) {
  const ScratchScope scratch_scope;
  FIDELIS_TRY(fit_chunk_models(std::bind_front(&TileSource::decode_segment, &source), header));
  std::vector<ByteSource> segments(source.get_segment_count());
  FIDELIS_TRY(
      visit_segments(source, thread_pool, [&](uint32_t index, const CellBlock& cells) -> Status {
        segments[index] = FIDELIS_TRY(store_copy(storage, encode_segment(header, cells)));
        return {};
      }));
  ChunkWriter writer(std::move(header));
  for (ByteSource& segment : segments) FIDELIS_TRY(writer.add_segment(std::move(segment)));
  return writer;
}

Result<Digest> compute_cell_digest(const ByteSource& chunk, ThreadPool* thread_pool,
                                   const SegmentVisitor& visit) {
  const TileSource source = FIDELIS_TRY(TileSource::open_chunk(chunk));
  std::vector<CellDigest> digests(source.get_segment_count());
  FIDELIS_TRY(visit_segments(source, thread_pool, [&](uint32_t index, const CellBlock& cells) {
    digests[index].add_cells(cells);
    if (visit) visit(index, cells);
    return Status();
  }));
  CellDigest joined;
  for (const CellDigest& digest : digests) joined.add_digest(digest);
  return joined.get_digest();
}

}  // namespace fidelis::codec
