#pragma once

#include <vector>

#include "codec/entropy/symbol_model.h"
#include "codec/field/field_role.h"
#include "codec/tile_reader.h"

namespace fidelis::codec {

constexpr uint32_t kMaxTileSampleCount = 32768;
constexpr uint32_t kMaxUnitSiteCount = 4096;
constexpr uint32_t kMaxCellSize = 1U << 28;

struct ChunkField {
  FieldId id = 0;
  FieldRole role = FieldRole::kGeneric;
  bool is_position_major = true;
  /// Of any site of the tile; bounds what a damaged record can make a decoder allocate.
  uint32_t max_cell_size = 0;
  FieldModel model;
};

/// Describes a chunk, and numbers its records in the order in which they are stored.
///
/// The tile is cut into blocks of `unit_site_count` sites. A unit is one block of one sample group.
/// Both layouts begin with each block's allele counts. A position-major chunk has one sample group,
/// and a record per field and block. A sample-major chunk has a record of site columns per field
/// and block, and then a record of cells per sample group, field and block.
struct ChunkHeader {
  Layout layout = Layout::kSampleMajor;
  uint32_t site_count = 0;
  uint32_t sample_count = 0;
  uint32_t unit_site_count = 0;
  uint32_t unit_sample_count = 0;
  /// False in a position-major chunk that omits a field.
  bool has_all_fields = true;
  /// Ascending by role, then by id.
  std::vector<ChunkField> fields;

  /// Sets the unit size from the other members.
  void choose_unit_size();

  static Result<ChunkHeader> parse_header(ByteReader& reader);
  void append_header(Bytes& output) const;

  std::vector<FieldRole> get_roles() const;
  bool is_sample_major() const { return layout == Layout::kSampleMajor; }
  uint64_t get_block_count() const {
    return (uint64_t{site_count} + unit_site_count - 1) / unit_site_count;
  }
  uint32_t get_block_site_count(uint32_t block) const {
    return std::min(unit_site_count, site_count - block * unit_site_count);
  }
  uint32_t get_group_count() const {
    return (sample_count + unit_sample_count - 1) / unit_sample_count;
  }

  uint64_t get_site_record(size_t field_index, uint64_t block) const {
    return (1 + field_index) * get_block_count() + block;
  }
  uint64_t get_cell_record(uint32_t group, size_t field_index, uint64_t block) const {
    return get_index_record_count() + (group * fields.size() + field_index) * get_block_count() +
           block;
  }
  /// The records that are part of the index.
  uint64_t get_index_record_count() const {
    return get_site_record(is_sample_major() ? fields.size() : 0, 0);
  }
  uint64_t get_record_count() const { return get_cell_record(get_group_count(), 0, 0); }
};

}  // namespace fidelis::codec
