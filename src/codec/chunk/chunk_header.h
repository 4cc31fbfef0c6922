#pragma once

#include <vector>

#include "codec/chunk/stored_model.h"
#include "codec/field/field_role.h"
#include "codec/tile_reader.h"

namespace fidelis::codec {

constexpr uint32_t kMaxTileSampleCount = 32768;
constexpr uint32_t kMaxUnitSiteCount = 4096;
constexpr uint32_t kMaxBlockCellCount = 1U << 23;
constexpr uint32_t kMaxCellSize = 1U << 28;
constexpr uint32_t kMaxRecordBlockCount = 64;
/// The first field carries the allele counts, so a chunk without fields has this one.
constexpr FieldId kPlaceholderFieldId = UINT16_MAX;

struct ChunkField {
  FieldId id = kPlaceholderFieldId;
  FieldRole role = FieldRole::kGeneric;
  bool is_position_major = true;
  /// Of any site of the tile; bounds what a damaged record can make a decoder allocate.
  uint32_t max_cell_size = 0;
  /// Blocks per record in the field's extent of site columns, and in its extents of cells.
  uint32_t site_record_block_count = 1;
  uint32_t cell_record_block_count = 1;
  StoredModel model;
};

/// Describes a chunk, and numbers its extents in the order in which they are stored.
///
/// The tile is cut into blocks of `unit_site_count` sites and groups of `unit_sample_count`
/// samples. An extent has a bit stream for every block. A position-major chunk has one group, and
/// an extent per field. A sample-major chunk has an extent of site columns per field, and then an
/// extent of cells per group and field. There, the fields from AD to LAA predict each other and are
/// mostly read together, so the first of them holds the streams of all, block by block. So it does
/// in a position-major chunk of version 2.
struct ChunkHeader {
  Layout layout = Layout::kSampleMajor;
  uint32_t site_count = 0;
  uint32_t sample_count = 0;
  uint32_t unit_site_count = 0;
  uint32_t unit_sample_count = 0;
  /// A multiple of `unit_site_count`. One stream of the first field has this many sites, and its
  /// streams for the other blocks among them are empty.
  uint32_t first_field_site_count = 0;
  /// False in a position-major chunk that omits a field.
  bool has_all_fields = true;
  /// This many first extents are part of the index.
  uint32_t index_extent_count = 0;
  /// The models of both layouts are fitted within this many first sites.
  uint32_t fit_site_count = 0;
  /// Ascending by role, then by id.
  std::vector<ChunkField> fields;
  /// Always 1 in a sample-major chunk.
  uint8_t format_version = 1;

  /// Sets the unit size from the other members, and adds the placeholder field if there is none.
  void complete_geometry();
  /// Whether to trade size for short site columns, which every scan of one sample has to read.
  bool needs_minimal_site_columns() const;

  static Result<ChunkHeader> parse_header(ByteReader& reader);
  void append_header(Bytes& output) const;

  std::vector<FieldRole> get_roles() const;
  bool is_sample_major() const { return layout == Layout::kSampleMajor; }
  bool has_shared_extent() const { return is_sample_major() || format_version > 1; }
  bool is_genotype_only() const {
    return fields.size() == 1 && fields[0].role == FieldRole::kGenotype;
  }
  uint32_t get_block_count() const { return (site_count + unit_site_count - 1) / unit_site_count; }
  uint32_t get_block_site_count(uint32_t block) const {
    return std::min(unit_site_count, site_count - block * unit_site_count);
  }
  /// Returns the block whose stream of the first field has the sites of `block`.
  uint32_t get_first_field_block(uint32_t block) const {
    return block - block % (first_field_site_count / unit_site_count);
  }
  uint32_t get_group_count() const {
    return (sample_count + unit_sample_count - 1) / unit_sample_count;
  }

  /// A field's site columns are in extent `field_index`.
  size_t get_cell_extent(uint32_t group, size_t field_index) const {
    return (size_t{group} + is_sample_major()) * fields.size() + field_index -
           get_cell_stream(field_index);
  }
  size_t get_extent_count() const {
    return (size_t{get_group_count()} + is_sample_major()) * fields.size();
  }
  /// The index of a field's cells among the streams that their extent has for one block.
  uint32_t get_cell_stream(size_t field_index) const;
  /// 0 for the extent of a field whose cells are in another's.
  uint32_t get_block_stream_count(size_t extent) const;
  uint32_t get_record_block_count(size_t extent) const {
    const ChunkField& field = fields[extent % fields.size()];
    return extent < fields.size() ? field.site_record_block_count : field.cell_record_block_count;
  }
};

}  // namespace fidelis::codec
