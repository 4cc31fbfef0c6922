#pragma once

#include <memory>

#include "codec/site_chunk.h"
#include "codec/tile_reader.h"

namespace fidelis {

/// The opened index of a tile chunk or of a site chunk; the other member is null.
struct OpenedIndex {
  /// Copies the first `size_bytes` of the chunk from `fragments`.
  /// Errors: kCorruption; kUnsupported for a later format version.
  static Result<OpenedIndex> open_index(bool is_site_chunk, const ChunkFragments& fragments,
                                        size_t size_bytes);

  size_t get_memory_size() const {
    return site ? site->get_memory_size() : tile->get_memory_size();
  }

  std::shared_ptr<const TileReader> tile;
  std::shared_ptr<const SiteChunkReader> site;
};

}  // namespace fidelis
