#include "codec/tile_reader.h"

#include "codec/chunk/chunk_reader.h"

namespace fidelis {

Result<std::shared_ptr<const TileReader>> TileReader::open_index(Buffer index) {
  return std::make_shared<const codec::ChunkReader>(
      FIDELIS_TRY(codec::ChunkIndex::parse_index(std::move(index))));
}

}  // namespace fidelis
