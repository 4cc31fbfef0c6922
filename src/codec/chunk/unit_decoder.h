#pragma once

#include "codec/chunk/chunk_index.h"
#include "codec/field/block_codec.h"

namespace fidelis::codec {

/// The bytes of a chunk that have been read, and what describes them.
struct ChunkSource {
  const ChunkIndex& index;
  const ChunkFragments& fragments;
  std::span<const FieldRole> roles;
};

/// Sample groups that are decoded together, as the columns of one grid.
struct SampleBatch {
  std::vector<uint32_t> groups;
  uint32_t sample_count = 0;
};

/// The start of a stream of the first field, which may span several blocks.
struct StreamStart {
  /// Errors: kCorruption.
  static Result<StreamStart> read_start(const ChunkSource& source, uint32_t first_site);

  uint32_t first_site;
  uint32_t site_count;
  /// By site.
  Plane<int32_t> allele_counts;
  /// Continues after the allele counts.
  BitReader reader;
};

/// Decodes fields for one batch of samples: the first field from `start`, or the others of one
/// block within it. All arguments must outlive it.
class UnitDecoder {
 public:
  /// For the first field.
  UnitDecoder(const ChunkSource& source, const SampleBatch& batch, const StreamStart& start);
  /// For the other fields of the block that begins at `first_site`. They are decoded in order, and
  /// after the first field if that predicts them.
  UnitDecoder(const UnitDecoder& first_decoder, uint32_t first_site);

  const Grid& get_grid() const { return grid_; }
  const SiteOrder& get_order() const { return order_; }
  /// By row.
  const int32_t* get_allele_counts() const { return order_.allele_counts.data(); }
  /// Returns the row of each of `sites`, which are indexes in the tile.
  Plane<uint32_t> find_rows(std::span<const uint32_t> sites) const;

  /// Keeps every result of decode_field() valid as long as the decoder.
  void keep_fields() { keeps_fields_ = true; }
  /// The result is valid until the next call. Errors: kCorruption.
  Result<const FieldPlanes*> decode_field(size_t field_index);
  /// As decode_field(), for only the shapes. Reads no cell stream.
  Result<const FieldPlanes*> decode_shapes(size_t field_index);

 private:
  Result<BitReader> open_site_stream(size_t field_index) const;
  /// Returns one stream per group. Fields that share an extent reuse its verified records.
  Result<std::vector<BitReader>> open_cell_streams(size_t field_index);
  Error make_record_error(size_t field_index) const;

  const ChunkSource& source_;
  const ChunkHeader& header_;
  const SampleBatch& batch_;
  const StreamStart& start_;
  uint32_t first_site_;
  uint32_t block_;
  Grid grid_;
  SiteOrder order_;
  BlockCodec codec_;
  std::optional<size_t> last_field_index_;
  bool keeps_fields_ = false;
  /// One per group, from the extents that correspond to `records_extent_` of group 0.
  std::vector<ChunkIndex::Record> records_;
  std::optional<size_t> records_extent_;
};

}  // namespace fidelis::codec
