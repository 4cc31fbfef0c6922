#pragma once

#include "codec/chunk/chunk_index.h"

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
  uint32_t get_aligned_site_count() const override { return get_header().first_field_site_count; }
  size_t get_memory_size() const override;

  Result<std::vector<ByteRange>> plan_ranges(const TileSelection& selection) const override;
  Status verify_range(ByteRange range, const ChunkFragments& fragments) const override {
    return index_.verify_range(range, fragments);
  }
  Status decode_cells(const TileSelection& selection, const ChunkFragments& fragments,
                      const CellBlock& output, uint32_t first_output_site,
                      uint32_t first_output_sample) const override;
  bool has_sample_units() const override {
    return get_header().is_sample_major() && get_header().unit_sample_count == 1;
  }
  Status decode_sample(const TileSelection& selection, const ChunkFragments& fragments,
                       const SiteCells& output) const override;
  Status decode_carrier_states(const TileSelection& selection, const ChunkFragments& fragments,
                               std::span<CarrierState> states) const override;
  Result<CellBlock> decode_block(const TileSelection& selection,
                                 const ChunkFragments& fragments) const override;
  Status decode_alternate_counts(const TileSelection& selection, const ChunkFragments& fragments,
                                 int8_t* output, size_t row_stride) const override;
  Status decode_packed_genotypes(const TileSelection& selection, const ChunkFragments& fragments,
                                 const PackedDestination& destination) const override;
  void erase_cells(const CellBlock& cells, std::span<const uint32_t> sample_indexes) const override;

 private:
  /// A field that a selection needs, as an index into the header's.
  struct PlannedField {
    size_t index;
    /// Its index among the selected fields; absent if it only predicts another.
    std::optional<size_t> column;
  };

  /// Validates `selection`, and returns the fields to decode in coding order.
  Result<std::vector<PlannedField>> plan_fields(const TileSelection& selection) const;
  /// The same for a selection of only GT. The result is empty if the tile lacks the field.
  Result<std::vector<PlannedField>> plan_genotype_field(const TileSelection& selection) const;
  /// Calls `visit(decoder, field, part)` for each of `fields` in each part of the selection.
  template <typename Visitor>
  Status visit_units(const TileSelection& selection, const ChunkFragments& fragments,
                     std::span<const PlannedField> fields, Visitor visit) const;
  /// Sets the allele counts and the shapes of `output`.
  Status read_shapes(const TileSelection& selection, const ChunkFragments& fragments,
                     CellBlock& output) const;

  ChunkIndex index_;
  std::vector<FieldRole> roles_;
};

}  // namespace fidelis::codec
