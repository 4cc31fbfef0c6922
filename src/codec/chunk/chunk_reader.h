#pragma once

#include "codec/chunk/chunk_index.h"
#include "codec/field/site_order.h"

namespace fidelis::codec {

/// The implementation of TileReader for both layouts.
class ChunkReader final : public TileReader {
 public:
  explicit ChunkReader(ChunkIndex index);

  const ChunkHeader& get_header() const { return index_.get_header(); }

  Layout get_layout() const override { return get_header().layout; }
  uint32_t get_site_count() const override { return get_header().site_count; }
  uint32_t get_sample_count() const override { return get_header().sample_count; }
  uint32_t get_unit_site_count() const override { return get_header().unit_site_count; }
  size_t get_memory_size() const override;

  Result<std::vector<ByteRange>> plan_ranges(const TileSelection& selection) const override;
  Status decode_cells(const TileSelection& selection, const ChunkFragments& fragments,
                      const CellBlock& output, uint32_t first_output_site,
                      uint32_t first_output_sample) const override;
  Result<CellBlock> decode_block(const TileSelection& selection,
                                 const ChunkFragments& fragments) const override;

 private:
  /// A field that a selection needs, as an index into the header's.
  struct PlannedField {
    size_t index;
    /// Its index among the selected fields; absent if it only predicts another.
    std::optional<size_t> column;
  };
  /// The start of a block's first stream, and the reader that continues after it.
  struct BlockStart {
    uint32_t block;
    std::vector<uint16_t> allele_counts;
    BitReader first_field_reader;
  };
  class UnitDecoder;

  /// Validates `selection`, and returns the fields to decode in coding order.
  Result<std::vector<PlannedField>> plan_fields(const TileSelection& selection) const;
  Result<BlockStart> start_block(uint32_t block, const ChunkFragments& fragments) const;
  Result<BitReader> open_site_stream(size_t field_index, const BlockStart& start,
                                     const ChunkFragments& fragments) const;
  /// Sets the allele counts and shapes of the selected `sites` of one block in `output`.
  Status read_shapes(std::span<const uint32_t> sites, std::span<const PlannedField> fields,
                     const ChunkFragments& fragments, size_t first_output_site,
                     CellBlock& output) const;

  ChunkIndex index_;
  std::vector<FieldRole> roles_;
};

}  // namespace fidelis::codec
