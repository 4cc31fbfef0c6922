#pragma once

#include "codec/chunk/chunk_writer.h"
#include "codec/chunk/tile_source.h"

/// Passes over whole chunks. Idle threads of a `thread_pool` that is not null share the work.
namespace fidelis::codec {

/// Returns the header of the chunk of `layout` for the tile that `tile` describes.
ChunkHeader derive_header(const ChunkHeader& tile, Layout layout);

/// Fits the models of `header` to `source`, and encodes its segments into `storage`.
Result<ChunkWriter> transcode_segments(const TileSource& source, ChunkHeader header,
                                       const ByteStorage& storage,
                                       ThreadPool* thread_pool = nullptr);

/// Called concurrently.
using SegmentVisitor = std::function<void(uint32_t segment_index, const CellBlock&)>;

/// Decodes all of `chunk`, and returns the digest of its cells. `visit` may be empty.
Result<Digest> compute_cell_digest(const ByteSource& chunk, ThreadPool* thread_pool = nullptr,
                                   const SegmentVisitor& visit = {});

}  // namespace fidelis::codec
