#include "operators/opened_index.h"

namespace fidelis {

Result<OpenedIndex> OpenedIndex::open_index(bool is_site_chunk, const ChunkFragments& fragments,
                                            size_t size_bytes) {
  const uint8_t* const bytes = fragments.find_range({0, size_bytes});
  if (bytes == nullptr) {
    return make_error(ErrorCode::kCorruption, "invalid index_size_bytes={}", size_bytes);
  }
  // Copied, because a cached slice would keep a whole response alive.
  const Buffer index = Buffer::copy_from({bytes, size_bytes});
  if (is_site_chunk) return OpenedIndex{.site = FIDELIS_TRY(SiteChunkReader::open_index(index))};
  return OpenedIndex{.tile = FIDELIS_TRY(TileReader::open_index(index))};
}

}  // namespace fidelis
