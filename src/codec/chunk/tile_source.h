#pragma once

#include "codec/chunk/chunk_reader.h"
#include "codec/tile_encoder.h"

namespace fidelis::codec {

/// All cells of a chunk, loaded and decoded one segment at a time. The const methods are
/// thread-safe.
class TileSource {
 public:
  /// Errors: those of ChunkIndex::load_index().
  static Result<TileSource> open_chunk(ByteSource chunk);

  /// Leaves the other fields out of the decoded cells.
  void select_fields(std::span<const ChunkField> fields);
  /// Makes every cell of `sample_indexes` decode as missing.
  void erase_samples(std::span<const uint32_t> sample_indexes);

  const ChunkHeader& get_header() const { return reader_.get_header(); }
  uint32_t get_segment_count() const {
    return (get_header().site_count + kSegmentSiteCount - 1) / kSegmentSiteCount;
  }
  Result<CellBlock> decode_segment(uint32_t segment_index) const;

 private:
  TileSource(ByteSource chunk, ChunkIndex index);

  ByteSource chunk_;
  ChunkReader reader_;
  std::vector<FieldId> field_ids_;
  std::vector<uint32_t> erased_samples_;
};

}  // namespace fidelis::codec
